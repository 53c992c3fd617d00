package view

import (
	"math"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/protocol/record"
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
	// maxBytes is zero in a view without a limit.
	maxBytes  int64
	onRefusal func(stagedBytes map[string]int64)
	// decodingBytes is the size of the values that are being decoded off the loop.
	decodingBytes  int64
	uncheckedBytes int
}

// SetExpansionLimit makes a stream fail, and start again later, instead of adding such values to a view that holds
// over maxBytes. onRefusal then gets the sizes of the stream's unpublished records, and must have some keys unwatched.
// The view no longer evicts watches by itself.
func (v *View) SetExpansionLimit(maxBytes int64, onRefusal func(stagedBytes map[string]int64)) {
	v.expansion.maxBytes, v.expansion.onRefusal, v.eviction.maxBytes = maxBytes, onRefusal, math.MaxInt64
}

func isHighlyCompressed(saved *record.Record) bool {
	// A malformed value is reported when it is decoded.
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	return len(saved.Value) > 0 && length > maxUncheckedExpansion*len(saved.Value)
}

// findExcessBytes returns the size of the view with its staged records and addedBytes, if that is over the limit, or else zero.
func (v *View) findExcessBytes(addedBytes int64) int64 {
	if v.expansion.maxBytes == 0 {
		return 0
	}
	size := v.GetBytes() + addedBytes
	for _, p := range v.partitions {
		size += p.getStagedSize().memoryBytes
	}
	if size <= v.expansion.maxBytes {
		return 0
	}
	return size
}

// refusesExpansion reports whether the stream must fail instead of decoding saved.
func (p *partition) refusesExpansion(saved *record.Record) bool {
	length, _ := record.GetValueLength(saved.Header, saved.Value)
	if p.view.expansion.uncheckedBytes += entryOverheadBytes + len(saved.Key) + length; p.view.expansion.uncheckedBytes < maxUncheckedBytes {
		return false
	}
	size := p.view.findExcessBytes(0)
	if size == 0 {
		p.view.expansion.uncheckedBytes = 0
		return false
	}
	stagedBytes := map[string]int64{}
	for _, staged := range slices.Concat(p.stage.records, p.parts.records) {
		if staged.decoded != nil {
			stagedBytes[strings.Clone(staged.Key)] = staged.decoded.getBytes()
		}
	}
	p.view.refusedBytes = size
	p.view.expansion.onRefusal(stagedBytes)
	return true
}
