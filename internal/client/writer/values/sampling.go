package values

import (
	"math/bits"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// suspendingFailureCount anchors in a row that served no delta suspend their size class.
	suspendingFailureCount = 16
	// A suspended class still tries one key in sampleDivisor, and other ones after each samplePutCount puts.
	sampleDivisor, samplePutCount = 16, 4096
)

// anchorSampler spares a writer whose values never resemble each other the cost of the AnchorCache, which is a few cache
// misses for each put. It judges values by powers of two of their size. It is safe for concurrent use.
type anchorSampler struct {
	classes [maxDeltaValueBits + 2]struct{ failureCount, putCount atomic.Uint32 }
}

// isSampled counts a put, and reports whether it is to use the cache.
func (s *anchorSampler) isSampled(key string, valueLength int) bool {
	class := &s.classes[bits.Len(uint(valueLength))]
	return class.failureCount.Load() < suspendingFailureCount ||
		(xxh3.HashString(key)+uint64(class.putCount.Add(1)/samplePutCount))%sampleDivisor == 0
}

// countFailure follows an anchor that served no delta.
func (s *anchorSampler) countFailure(valueLength int) {
	s.classes[bits.Len(uint(valueLength))].failureCount.Add(1)
}

// countDelta ends the suspension of the class of valueLength.
func (s *anchorSampler) countDelta(valueLength int) {
	s.classes[bits.Len(uint(valueLength))].failureCount.Store(0)
}
