package record

// DeltaLimits is a set of the kinds of deltas that a node asks its writers to omit, because it is short of space.
type DeltaLimits uint8

const (
	// NoFirstDeltas excludes the keys that have had no delta, since that enlarges an index entry.
	NoFirstDeltas DeltaLimits = 1 << iota
	// NoLargeDeltas excludes a delta of over 1/LargeDeltaDivisor of its anchor, since the disk holds both.
	NoLargeDeltas
	// NoDeltas excludes all.
	NoDeltas
)

// LargeDeltaDivisor keeps the deltas within a twentieth of a disk that has twice the size of the values.
const LargeDeltaDivisor = 10
