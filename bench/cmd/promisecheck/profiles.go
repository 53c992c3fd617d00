package main

import (
	"math"
	"math/rand/v2"
	"time"
)

// profile shapes the load.
type profile struct {
	// sizeLimits holds equally likely upper bounds of a value's size.
	sizeLimits []int
	// skew is the exponent of the key distribution. 1 is uniform.
	skew float64
	// extraDeleteFraction is the share of puts that become deletes.
	extraDeleteFraction float64
	// batchSize is the number of cold keys, and of transient keys, written at each tick.
	batchSize int
	// largeWriteGap is the longest wait between two writes of up to 4 MiB.
	largeWriteGap time.Duration
	// hasEditedValues replaces each value by one of encodeEditedValue, whose size depends on its key.
	hasEditedValues bool
}

var mixedSizeLimits = []int{16, 200, 200, 2000, 10000}

var profiles = map[string]profile{
	"mixed":   {mixedSizeLimits, 4, 0, 1, 1500 * time.Millisecond, false},
	"deletes": {[]int{16, 200}, 2, 0.5, 8, 5 * time.Second, false},
	"large":   {[]int{200, 10000, 10000, 100000}, 4, 0, 1, 100 * time.Millisecond, false},
	"hot":     {[]int{16, 300}, 30, 0, 1, 5 * time.Second, false},
	"edits":   {mixedSizeLimits, 8, 0, 1, 100 * time.Millisecond, true},
}

// pickKey favors the first keys.
func (p *profile) pickKey(random *rand.Rand, keys []string) string {
	return keys[int(math.Pow(random.Float64(), p.skew)*float64(len(keys)))]
}

func (p *profile) pickSize(random *rand.Rand) int {
	return random.IntN(p.sizeLimits[random.IntN(len(p.sizeLimits))])
}

func (p *profile) pickKind(random *rand.Rand, kinds ...writeKind) writeKind {
	kind := kinds[random.IntN(len(kinds))]
	if kind == kindPut && random.Float64() < p.extraDeleteFraction {
		return kindDelete
	}
	return kind
}
