package cut

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The age of a copy is the clock by which the TTLs that it has stored run down. It follows the monotonic clocks of a few nodes.
// Those also run the TTLs of every range whose voters list its changes, since these have been running all along. Any other range is read again.
//
// A reference is the reading that a node's clock had, or would have had, at age zero. A precise one is never adjusted, so errors do not add up.
// For example, A reads 700 s at a cut of age 100 s, so its reference is 600 s. When it reads 730 s the age is 130 s, whoever asks.
// A clock behind slow round trips gets a reference by which it is never ahead, which counts only if no precise one answers. So it adds nothing to the margin.

const (
	// A copy has references to minAnsweringClocks nodes that answer, if there are as many, and keeps silent ones up to maxClocks.
	minAnsweringClocks, maxClocks = 5, 8
	// maxClockError is the distance from the other clocks at which a reference is replaced.
	maxClockError = 500 * time.Millisecond
	// minTTLMargin covers the error of the age, and the 250 ms by which the deadlines of two voters may differ.
	minTTLMargin = 300 * time.Millisecond
	// maxTTLExtension bounds what an archived TTL gains over its voter's. It exceeds the margin of a round whose readings are precise.
	maxTTLExtension = 600 * time.Millisecond
	// A resync keeps a TTL that is up to maxTTLShortfall shorter, or up to maxTTLExcess longer, than a new copy of it.
	maxTTLShortfall, maxTTLExcess = 40 * time.Millisecond, 300 * time.Millisecond
)

// clockReading is the earliest Time that a clock can have at the instant of a cut. The true one is up to maxError later.
type clockReading struct {
	wire.NodeClock
	maxError time.Duration
}

func (r clockReading) isPrecise() bool { return r.maxError <= maxOffsetError }

func (r clockReading) isOf(reference wire.NodeClock) bool {
	return r.Node == reference.Node && r.ID == reference.ID
}

// readAge returns the age that readings give by reference, as the Time of a reading, unless its process has not answered.
func readAge(reference wire.NodeClock, readings []clockReading) (age clockReading, isKnown bool) {
	index := slices.IndexFunc(readings, func(reading clockReading) bool { return reading.isOf(reference) })
	if index < 0 {
		return age, false
	}
	age = readings[index]
	age.Time -= reference.Time
	return age, true
}

// measureAge returns the lower median of the ages that readings give by references, of the precise ones if there are any. It is unknown if no process is in both.
func measureAge(references []wire.NodeClock, readings []clockReading) (age time.Duration, isKnown bool) {
	var ages, preciseAges []time.Duration
	for _, reference := range references {
		if measured, isKnown := readAge(reference, readings); isKnown && measured.isPrecise() && !reference.IsImprecise {
			preciseAges = append(preciseAges, measured.Time)
		} else if isKnown {
			ages = append(ages, measured.Time)
		}
	}
	if len(preciseAges) > 0 {
		ages = preciseAges
	}
	if len(ages) == 0 {
		return 0, false
	}
	slices.Sort(ages)
	return ages[(len(ages)-1)/2], true
}

// getAgeError returns how far the errors of readings can hide that one of references is ahead of age. A later cut may show that.
func getAgeError(references []wire.NodeClock, readings []clockReading, age time.Duration) (ageError time.Duration) {
	for _, reference := range references {
		if measured, isKnown := readAge(reference, readings); isKnown {
			ageError = max(ageError, measured.maxError-max(0, age-measured.Time))
		}
	}
	return ageError
}

// updateReferences returns the references after a cut of age, with readings. The precise ones come first, and the silent ones last.
func updateReferences(references []wire.NodeClock, readings []clockReading, age time.Duration) []wire.NodeClock {
	var precise, imprecise, silent []wire.NodeClock
	for _, reference := range references {
		switch measured, isKnown := readAge(reference, readings); {
		case !isKnown:
			silent = append(silent, reference)
		case measured.isPrecise() && reference.IsImprecise:
			reference.Time, reference.IsImprecise = reference.Time+measured.Time-age, false
			precise = append(precise, reference)
		case age < measured.Time-maxClockError || age > measured.Time+measured.maxError+maxClockError:
		case measured.isPrecise():
			precise = append(precise, reference)
		default:
			imprecise = append(imprecise, reference)
		}
	}
	for _, reading := range readings {
		added := wire.NodeClock{Node: reading.Node, ID: reading.ID, Time: reading.Time - age}
		switch {
		case slices.ContainsFunc(references, reading.isOf):
		case reading.isPrecise() && len(precise) < minAnsweringClocks:
			precise = append(precise, added)
		case !reading.isPrecise() && len(precise)+len(imprecise) < minAnsweringClocks:
			added.Time, added.IsImprecise = added.Time+reading.maxError, true
			imprecise = append(imprecise, added)
		}
	}
	updated := slices.Concat(precise, imprecise, silent)
	return updated[:min(len(updated), maxClocks)]
}
