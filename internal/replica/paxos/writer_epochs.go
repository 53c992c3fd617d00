package paxos

import "github.com/zeebo/xxh3"

const (
	// MaxWriterTableBytes limits a node's table of writer names. An entry is never dropped, since the process
	// that it fences may still run, so a new name is refused instead. The table fits a neighbor's send queue.
	MaxWriterTableBytes = 16 << 20
	// writerEntryBytes is what an entry counts beside its name.
	writerEntryBytes = 16
)

// writerSummary describes a table of writer epochs.
type writerSummary struct {
	byteCount int
	// digest is equal for equal tables, which then need not be sent.
	digest uint64
}

// raiseEpoch accounts for a change of the epoch of name. previous is zero for a new name.
func (s *writerSummary) raiseEpoch(name string, previous, epoch uint64) {
	if previous == 0 {
		s.byteCount += len(name) + writerEntryBytes
	} else {
		s.digest -= xxh3.HashStringSeed(name, previous)
	}
	s.digest += xxh3.HashStringSeed(name, epoch)
}

// GetWriterDigest returns the digest of the table of writer epochs, for a wire.PeerHello.
func (v *Voter) GetWriterDigest() uint64 { return v.writerSummary.digest }
