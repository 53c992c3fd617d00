package view

import (
	"math"

	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// maxUncheckedExpansion is the ratio of a value's size to its compressed size up to which a source's credit bounds a view's growth.
	maxUncheckedExpansion = 16
	// maxUncheckedBytes is the growth between two checks of the limit, each of which visits every partition.
	maxUncheckedBytes = 64 << 10
)

// expansionLimit bounds the growth that Options.OnChange reports too late: one update can hold gigabytes
// of highly compressed values, and the records of commits are reported only once all are published.
type expansionLimit struct {
	view *View
	// maxBytes is zero in a view without a limit.
	maxBytes  int64
	onRefusal func(stagedBytes map[string]int64)
	// decodingBytes is the size of the values that are being decoded off the loop.
	decodingBytes  int64
	uncheckedBytes int
	// refusedBytes is the size at which a stream failed for this limit, until View.checkWaiters has seen it.
	refusedBytes int64
}

// SetExpansionLimit makes a stream fail, and start again later, instead of adding such values to a view that holds
// over maxBytes. onRefusal then gets the sizes of the stream's unpublished records, and must have some keys unwatched.
// The view no longer evicts watches by itself.
func (v *View) SetExpansionLimit(maxBytes int64, onRefusal func(stagedBytes map[string]int64)) {
	v.expansion.maxBytes, v.expansion.onRefusal = maxBytes, onRefusal
	v.eviction.setMaxBytes(math.MaxInt64)
}

func isHighlyCompressed(saved *record.Record) bool {
	// A malformed value is reported when it is decoded.
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	return len(saved.Value) > 0 && length > maxUncheckedExpansion*len(saved.Value)
}

func (e *expansionLimit) forgetRefusal() { e.refusedBytes = 0 }

func (e *expansionLimit) addDecodingBytes(byteCount int) {
	e.decodingBytes += int64(byteCount)
	invariant.Check(e.decodingBytes >= 0, "%d bytes are being decoded", e.decodingBytes)
}

// allowsDecoding reports whether another value may be decoded off the loop.
func (e *expansionLimit) allowsDecoding() bool { return e.findExcessBytes(e.decodingBytes) == 0 }

// findExcessBytes returns the size of the view with its staged records and addedBytes, if that is over the limit, or else zero.
func (e *expansionLimit) findExcessBytes(addedBytes int64) int64 {
	if e.maxBytes == 0 {
		return 0
	}
	size := e.view.GetBytes() + addedBytes
	for _, p := range e.view.partitions {
		size += p.publisher.stage.GetSize().MemoryBytes
	}
	if size <= e.maxBytes {
		return 0
	}
	return size
}

// refusesRecord reports whether the stream of p must fail instead of decoding saved.
func (e *expansionLimit) refusesRecord(p *partition, saved *record.Record) bool {
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	if e.uncheckedBytes += table.EntryOverheadBytes + len(saved.Key) + length; e.uncheckedBytes < maxUncheckedBytes {
		return false
	}
	size := e.findExcessBytes(0)
	if size == 0 {
		e.uncheckedBytes = 0
		return false
	}
	e.refusedBytes = size
	e.onRefusal(p.publisher.stage.ListSizes())
	return true
}
