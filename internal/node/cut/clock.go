package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The age of a copy is the clock by which the TTLs that it has stored run down. It follows the monotonic clocks of a few nodes.
// Those also run the TTLs of every range whose voters list its changes, since these have been running all along. Any other range is read again.
//
// A reference is the reading that a node's clock had, or would have had, at age zero. It is never adjusted, so errors do not add up.
// For example, A reads 700 s at a cut of age 100 s, so its reference is 600 s. When it reads 730 s the age is 130 s, whoever asks.

const (
	// A copy has references to minAnsweringClocks nodes that answer, if there are as many, and keeps silent ones up to maxClocks.
	minAnsweringClocks, maxClocks = 5, 8
	// maxClockError is the distance from the other clocks at which a reference is replaced.
	maxClockError = 500 * time.Millisecond
	// minTTLMargin covers the error of the age, and the 250 ms by which the deadlines of two voters may differ.
	minTTLMargin = 300 * time.Millisecond
	// maxTTLExtension bounds what an archived TTL gains over its voter's. It exceeds the margin of a round whose errors are within maxOffsetError.
	maxTTLExtension = 600 * time.Millisecond
	// A resync keeps a TTL that is up to maxTTLShortfall shorter, or up to maxTTLExcess longer, than a new copy of it.
	maxTTLShortfall, maxTTLExcess = 40 * time.Millisecond, 300 * time.Millisecond
)

func findClock(clocks []wire.NodeClock, other wire.NodeClock) int {
	return slices.IndexFunc(clocks, func(clock wire.NodeClock) bool { return clock.Node == other.Node && clock.ID == other.ID })
}

// measureAge returns the lower median of the ages that readings give by references, unless no process is in both.
func measureAge(references, readings []wire.NodeClock) (age time.Duration, isKnown bool) {
	var ages []time.Duration
	for _, reference := range references {
		if index := findClock(readings, reference); index >= 0 {
			ages = append(ages, readings[index].Time-reference.Time)
		}
	}
	if len(ages) == 0 {
		return 0, false
	}
	slices.Sort(ages)
	return ages[(len(ages)-1)/2], true
}

// updateReferences returns the references after a cut of age, with readings. Those that answered come first.
func updateReferences(references, readings []wire.NodeClock, age time.Duration) (updated []wire.NodeClock) {
	var silent []wire.NodeClock
	for _, reference := range references {
		if index := findClock(readings, reference); index < 0 {
			silent = append(silent, reference)
		} else if (readings[index].Time - reference.Time - age).Abs() <= maxClockError {
			updated = append(updated, reference)
		}
	}
	for _, reading := range readings {
		if len(updated) < minAnsweringClocks && findClock(references, reading) < 0 {
			reading.Time -= age
			updated = append(updated, reading)
		}
	}
	updated = append(updated, silent...)
	return updated[:min(len(updated), maxClocks)]
}
