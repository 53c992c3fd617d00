package writer

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/protocol/delta"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/intrusive"
)

// A put whose value resembles the key's anchor, the last value that was put in full, becomes a delta record (record.Anchor).
// The caller's goroutine encodes it, as it compresses other values. journal/decisions/deltas.md has the reasons for these numbers.
const (
	// A smaller value is small beside its record's fixed costs. A larger one would take a view's loop too long.
	minDeltaValueBytes, maxDeltaValueBytes = 256, 1 << maxDeltaValueBits
	maxDeltaValueBits                      = 20
	// anchorShareDivisor gives the anchors their share of Options.MaxPendingBytes.
	anchorShareDivisor = 4
	// anchorOverheadBytes is the memory of a cachedAnchor beside its key and its stored bytes.
	anchorOverheadBytes = 224
	// After the nth anchor in a row that served no delta, 4^n puts of the key keep none, up to this n.
	maxAnchorFailureCount = 4
)

// anchorState is what the operations with one anchor share.
type anchorState struct {
	// version is the record.Anchor.Version of their records, or zero before the first. Only the loop uses it.
	version record.Version
	// isUnusable is set once the loop has found that the key cannot have delta records.
	isUnusable atomic.Bool
}

// anchor is the last value that a writer has put in full. Its stored bytes are immutable.
type anchor struct {
	state        *anchorState
	stored       []byte
	isCompressed bool
	valueLength  int
	// The anchor and its deltas have cost sentBytes in putCount puts.
	sentBytes, putCount int
}

// cachedAnchor is the element of one key in an anchorCache. It has no anchor while remainingSkipCount is positive.
type cachedAnchor struct {
	link intrusive.Link[cachedAnchor]
	key  string
	anchor
	failureCount, remainingSkipCount int
}

// anchorCache holds the anchors of the most recently written keys. The zero anchorCache is empty. It is safe for concurrent use.
// Concurrent puts of one key may choose their anchors in another order than that of their records, which only costs bytes.
type anchorCache struct {
	sampler anchorSampler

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

// EncodeValue is Operation.CopyValue with compression, which makes a put a delta if that pays.
// It may be called from any goroutine.
func (w *Writer) EncodeValue(operation *Operation) {
	defer w.limitAnchors()
	valueLength := len(operation.Value)
	if operation.Kind != KindPut || valueLength < minDeltaValueBytes || valueLength > maxDeltaValueBytes {
		w.anchors.dropAnchor(operation.Key)
		operation.CopyValue(true)
		return
	}
	previous, isSkipped := anchor{}, true
	if w.anchors.sampler.isSampled(operation.Key, valueLength) {
		previous, isSkipped = w.anchors.findAnchor(operation.Key)
	}
	if previous.state != nil && previous.encodeDelta(operation) {
		w.anchors.sampler.countDelta(valueLength)
		w.anchors.countDelta(operation.Key, len(operation.Value)-len(previous.stored))
		return
	}
	if operation.CopyValue(true); !isSkipped {
		w.anchors.replaceAnchor(operation, valueLength)
	}
}

// limitAnchors evicts anchors until they fit their share, and the memory that pending operations leave. So they make no operation fail.
func (w *Writer) limitAnchors() {
	w.anchors.evictAnchors(max(0, min(cmp.Or(w.options.MaxAnchorBytes, w.options.MaxPendingBytes/anchorShareDivisor), w.maxTotalBytes-w.pendingBytes.Load()-w.overheadBytes.Load())))
}

// getMaxDeltaBytes returns the size above which a new anchor lowers the mean cost of a put. For example, after an
// anchor of 1,000 bytes and deltas of 100, 200 and 300, that is 400. A delta never has more than half of its anchor's size.
func (a *anchor) getMaxDeltaBytes() int { return min(len(a.stored)/2, a.sentBytes/a.putCount) }

// encodeDelta replaces the Value of operation by the stored bytes of a delta record, and reports whether it did.
func (a *anchor) encodeDelta(operation *Operation) (isEncoded bool) {
	value := operation.Value
	// The record keeps the whole anchor, which must not be much more than the value needs.
	if a.state.isUnusable.Load() || len(value) < a.valueLength-a.valueLength/4 {
		return false
	}
	e := deltaEncoders.Get().(*deltaEncoder)
	defer deltaEncoders.Put(e)
	err := record.WithValue(record.Header{Compressed: a.isCompressed}, a.stored, func(anchorValue []byte) error {
		if e.encoded, isEncoded = e.AppendDelta(e.encoded[:0], anchorValue, value, a.getMaxDeltaBytes()); !isEncoded {
			return nil
		}
		// No node decodes a delta, so this is the last check before it counts as saved.
		e.decoded = slices.Grow(e.decoded[:0], len(value))[:len(value)]
		return delta.Apply(e.decoded, anchorValue, e.encoded)
	})
	if err != nil || !isEncoded {
		return false
	}
	operation.buffer = takeValueBuffer(len(a.stored) + len(e.encoded))
	operation.Value, operation.IsCompressed = append(append(operation.buffer.data[:0], a.stored...), e.encoded...), a.isCompressed
	operation.anchor, operation.anchorLength = a.state, uint32(len(a.stored))
	return true
}

func (c *cachedAnchor) getBytes() int64 {
	return int64(anchorOverheadBytes + len(c.key) + cap(c.stored))
}

// findAnchor returns the anchor of key, or the zero anchor. isSkipped says that this put is not to become one.
func (c *anchorCache) findAnchor(key string) (found anchor, isSkipped bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.byKey[key]
	if cached == nil {
		return anchor{}, false
	}
	c.recent.PushBack(&cached.link, cached)
	if isSkipped = cached.remainingSkipCount > 0; isSkipped {
		cached.remainingSkipCount--
	}
	return cached.anchor, isSkipped
}

func (c *anchorCache) dropAnchor(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.byKey[key]; cached != nil {
		c.removeKey(cached)
	}
}

func (c *anchorCache) countDelta(key string, deltaBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if cached := c.byKey[key]; cached != nil {
		cached.sentBytes, cached.putCount, cached.failureCount = cached.sentBytes+deltaBytes, cached.putCount+1, 0
	}
}

// replaceAnchor makes the stored bytes of operation the anchor of its key, unless the last one has served no delta.
func (c *anchorCache) replaceAnchor(operation *Operation, valueLength int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.byKey[operation.Key]
	if cached == nil {
		if c.byKey == nil {
			c.byKey = map[string]*cachedAnchor{}
		}
		cached = &cachedAnchor{key: strings.Clone(operation.Key)}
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
		operation.anchor = new(anchorState)
		cached.anchor = anchor{operation.anchor, bytes.Clone(operation.Value), operation.IsCompressed, valueLength, len(operation.Value), 1}
	}
	c.usedBytes += cached.getBytes()
}

func (c *anchorCache) evictAnchors(capacityBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.usedBytes > capacityBytes {
		c.removeKey(c.recent.GetFirst())
	}
}

func (c *anchorCache) removeKey(cached *cachedAnchor) {
	cached.link.Unlink()
	delete(c.byKey, cached.key)
	c.usedBytes -= cached.getBytes()
}

// clearAnchors frees all anchors.
func (c *anchorCache) clearAnchors() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.byKey, c.recent, c.usedBytes = nil, intrusive.List[cachedAnchor]{}, 0
}
