package values

import (
	"bytes"
	"slices"
	"strings"
	"sync"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A put whose value resembles the key's anchor, the last value that was put in full, becomes a delta record (record.Anchor).
// The caller's goroutine encodes it, as it compresses other values. journal/decisions/deltas.md has the reasons for these numbers.
const (
	// A smaller value is small beside its record's fixed costs. A larger one would take a view's loop too long.
	minDeltaValueBytes, maxDeltaValueBytes = 256, 1 << maxDeltaValueBits
	maxDeltaValueBits                      = 20
	// anchorOverheadBytes is the memory of a cachedAnchor beside its key and its stored bytes.
	anchorOverheadBytes = 224
	// After the nth anchor in a row that served no delta, 4^n puts of the key keep none, up to this n.
	maxAnchorFailureCount = 4
)

// anchor is the last value that a writer has put in full. Its stored bytes are immutable.
type anchor struct {
	state        *anchorState
	stored       []byte
	isCompressed bool
	valueLength  int
	// The anchor and its deltas have cost sentBytes in putCount puts.
	sentBytes, putCount int
}

// cachedAnchor is the element of one key in an AnchorCache. It has no anchor while remainingSkipCount is positive.
type cachedAnchor struct {
	link intrusive.Link[cachedAnchor]
	key  string
	anchor
	failureCount, remainingSkipCount int
	// hasServedDelta says that this or an earlier anchor of the key has.
	hasServedDelta bool
}

// AnchorCache holds the anchors of the most recently written keys. The zero AnchorCache is empty. It is safe for concurrent use.
// Concurrent puts of one key may choose their anchors in another order than their records are sent in, which only costs bytes.
type AnchorCache struct {
	sampler anchorSampler
	limits  deltaLimits

	mutex sync.Mutex
	byKey map[string]*cachedAnchor
	// recent has the least recently used first.
	recent    intrusive.List[cachedAnchor]
	usedBytes int64
}

// deltaEncoder is the reusable memory of anchor.encodeDelta.
type deltaEncoder struct {
	delta.Encoder
	encoded, decoded []byte
}

var deltaEncoders = sync.Pool{New: func() any { return new(deltaEncoder) }}

// EncodeValue is CopyValue with compression, which makes the value of a put of key a delta if that pays.
func (c *AnchorCache) EncodeValue(key string, value []byte, isPut bool) Stored {
	if !isPut || len(value) < minDeltaValueBytes || len(value) > maxDeltaValueBytes {
		c.dropAnchor(key)
		return CopyValue(value, true)
	}
	previous, isSkipped, limits := anchor{}, true, c.limits.getLimits()
	if c.sampler.isSampled(key, len(value)) {
		previous, isSkipped = c.findAnchor(key, limits)
	}
	if previous.state != nil {
		if stored, isEncoded := previous.encodeDelta(value, limits); isEncoded {
			c.sampler.countDelta(len(value))
			c.countDelta(key, len(stored.Bytes)-len(previous.stored))
			return stored
		}
	}
	stored := CopyValue(value, true)
	if !isSkipped {
		c.replaceAnchor(key, &stored, len(value))
	}
	return stored
}

// getMaxDeltaBytes returns the size above which a new anchor lowers the mean cost of a put. For example, after an
// anchor of 1,000 bytes and deltas of 100, 200 and 300, that is 400. A delta never has more than half of its anchor's size.
func (a *anchor) getMaxDeltaBytes(limits record.DeltaLimits) int {
	divisor := 2
	if limits&record.NoLargeDeltas != 0 {
		divisor = record.LargeDeltaDivisor
	}
	return min(len(a.stored)/divisor, a.sentBytes/a.putCount)
}

// encodeDelta returns the stored bytes of a delta record for value, and reports whether it has one.
func (a *anchor) encodeDelta(value []byte, limits record.DeltaLimits) (_ Stored, isEncoded bool) {
	// The record keeps the whole anchor, which must not be much more than the value needs.
	if len(value) < a.valueLength-a.valueLength/4 {
		return Stored{}, false
	}
	e := deltaEncoders.Get().(*deltaEncoder)
	defer deltaEncoders.Put(e)
	err := record.WithValue(record.Header{Compressed: a.isCompressed}, a.stored, func(anchorValue []byte) error {
		if e.encoded, isEncoded = e.AppendDelta(e.encoded[:0], anchorValue, value, a.getMaxDeltaBytes(limits)); !isEncoded {
			return nil
		}
		// No node decodes a delta, so this is the last check before it counts as saved.
		e.decoded = slices.Grow(e.decoded[:0], len(value))[:len(value)]
		return delta.Apply(e.decoded, anchorValue, e.encoded)
	})
	if err != nil || !isEncoded {
		return Stored{}, false
	}
	buffer := takeBuffer(len(a.stored) + len(e.encoded))
	return Stored{append(append(buffer.data[:0], a.stored...), e.encoded...), a.isCompressed, buffer, AnchorReference{a.state, uint32(len(a.stored))}}, true
}

func (c *cachedAnchor) getBytes() int64 {
	return int64(anchorOverheadBytes + len(c.key) + cap(c.stored))
}

// findAnchor returns the anchor of key, or the zero anchor. isSkipped says that this put is not to become one.
func (c *AnchorCache) findAnchor(key string, limits record.DeltaLimits) (found anchor, isSkipped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.byKey[key]
	if limits&record.NoDeltas != 0 || limits&record.NoFirstDeltas != 0 && (cached == nil || !cached.hasServedDelta) {
		if cached != nil {
			c.removeKey(cached)
		}
		return anchor{}, true
	}
	if cached == nil {
		return anchor{}, false
	}
	c.recent.PushBack(&cached.link, cached)
	if isSkipped = cached.remainingSkipCount > 0; isSkipped {
		cached.remainingSkipCount--
	}
	return cached.anchor, isSkipped
}

func (c *AnchorCache) dropAnchor(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.byKey[key]; cached != nil {
		c.removeKey(cached)
	}
}

func (c *AnchorCache) countDelta(key string, deltaBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.byKey[key]; cached != nil {
		cached.sentBytes, cached.putCount, cached.failureCount = cached.sentBytes+deltaBytes, cached.putCount+1, 0
		cached.hasServedDelta = true
	}
}

// replaceAnchor makes stored the anchor of key, unless the last one has served no delta.
func (c *AnchorCache) replaceAnchor(key string, stored *Stored, valueLength int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.byKey[key]
	if cached == nil {
		if c.byKey == nil {
			c.byKey = map[string]*cachedAnchor{}
		}
		cached = &cachedAnchor{key: strings.Clone(key)}
		c.byKey[cached.key] = cached
		c.recent.PushBack(&cached.link, cached)
	} else {
		c.usedBytes -= cached.getBytes()
	}
	if cached.state != nil && cached.putCount == 1 {
		c.sampler.countFailure(valueLength)
		cached.failureCount = min(cached.failureCount+1, maxAnchorFailureCount)
		cached.anchor, cached.remainingSkipCount = anchor{}, 1<<(2*cached.failureCount)-1
	} else {
		stored.Anchor.state = new(anchorState)
		cached.anchor = anchor{stored.Anchor.state, bytes.Clone(stored.Bytes), stored.IsCompressed, valueLength, len(stored.Bytes), 1}
	}
	c.usedBytes += cached.getBytes()
}

// EvictAnchors frees the least recently used anchors until the rest fit in capacityBytes.
func (c *AnchorCache) EvictAnchors(capacityBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.usedBytes > capacityBytes {
		c.removeKey(c.recent.GetFirst())
	}
}

func (c *AnchorCache) removeKey(cached *cachedAnchor) {
	cached.link.Unlink()
	delete(c.byKey, cached.key)
	c.usedBytes -= cached.getBytes()
	invariant.Check((c.usedBytes == 0) == (len(c.byKey) == 0) && c.usedBytes >= 0, "the usedBytes of an AnchorCache disagrees with its keys")
}

// ClearAnchors frees all anchors.
func (c *AnchorCache) ClearAnchors() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byKey, c.recent, c.usedBytes = nil, intrusive.List[cachedAnchor]{}, 0
}
