package wal

import (
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/prefetch"
)

const (
	entriesPerPage = 4096
	// entryOverheadBytes is what an entry counts toward retention beside its key and value.
	entryOverheadBytes = 64
	maxEpochCount      = 4096
	maxSparePages      = 4
)

var (
	// ErrTruncated reports that the entries after a position are not all retained.
	ErrTruncated = errors.New("log is truncated")
	// ErrUnknownPosition reports a position that this log never reached.
	ErrUnknownPosition = record.ErrUnknownPosition
)

// LogEpoch is one run of the process. It wrote the entries after StartHead.
type LogEpoch struct {
	ID, StartHead uint64
}

type retainedEntry struct {
	keyOffset, size uint32
	keyLength       uint16
	slot            ring.Slot
}

func (e *retainedEntry) getMemoryBytes() int64 { return int64(unsafe.Sizeof(*e)) + int64(e.keyLength) }

// entryPage holds consecutive entries. It has no pointer for each key, which the
// garbage collector would have to follow.
type entryPage struct {
	entries []retainedEntry
	keys    []byte
}

func (p *entryPage) getKey(entry *retainedEntry) string {
	return unsafe.String(unsafe.SliceData(p.keys[entry.keyOffset:]), entry.keyLength)
}

// History holds the log epochs, and the keys of the entries from truncated+1 to head.
type History struct {
	epochs          []LogEpoch
	head, truncated uint64
	// pages starts with the entry after pageBase.
	pages    []entryPage
	pageBase uint64
	// sparePages holds the memory of the last pages that were truncated.
	sparePages    []entryPage
	retainedBytes int64
	maxBytes      int64
	maxCount      int
	// memoryBytes counts the retained entries and their keys.
	memoryBytes, maxMemoryBytes int64
}

// NewHistory returns an empty history that retains up to maxCount entries with maxBytes of keys and values,
// in up to maxMemoryBytes.
func NewHistory(maxBytes int64, maxCount int, maxMemoryBytes int64) History {
	return History{maxBytes: maxBytes, maxCount: maxCount, maxMemoryBytes: maxMemoryBytes}
}

// GetHead returns the number of the last entry.
func (h *History) GetHead() uint64 { return h.head }

// GetTruncated returns the number of the last entry that is not retained.
func (h *History) GetTruncated() uint64 { return h.truncated }

// GetRetainedBytes returns the size of the retained entries, with their values.
func (h *History) GetRetainedBytes() int64 { return h.retainedBytes }

// GetMemoryBytes returns the memory of the retained entries.
func (h *History) GetMemoryBytes() int64 { return h.memoryBytes }

// GetEpochs returns the known log epochs, oldest first. The caller must not change them.
func (h *History) GetEpochs() []LogEpoch { return h.epochs }

// ForgetEpochs makes every earlier position unknown.
func (h *History) ForgetEpochs() { h.epochs = nil }

// AddEpoch appends epoch, unless it is known.
func (h *History) AddEpoch(epoch LogEpoch) {
	if !slices.Contains(h.epochs, epoch) {
		h.epochs = append(h.epochs[max(0, len(h.epochs)+1-maxEpochCount):], epoch)
	}
}

// ResetEntries leaves no retained entry.
func (h *History) ResetEntries(head uint64) {
	h.head, h.truncated, h.pageBase, h.pages, h.retainedBytes, h.memoryBytes = head, head, head, nil, 0, 0
}

func (h *History) getEntry(number uint64) (*entryPage, *retainedEntry) {
	position := number - h.pageBase - 1
	page := &h.pages[position/entriesPerPage]
	return page, &page.entries[position%entriesPerPage]
}

// AppendEntry adds an operation that is an entry. A gap in the numbers, which only recovery
// produces, ends the retention of all earlier entries.
func (h *History) AppendEntry(change *Operation, slot ring.Slot) {
	if change.Number != h.head+1 {
		h.ResetEntries(change.Number - 1)
	}
	if last := len(h.pages) - 1; last < 0 {
		h.pages = append(h.pages, entryPage{})
	} else if full := h.pages[last]; len(full.entries) == entriesPerPage {
		h.pages = append(h.pages, h.takePage(len(full.keys)))
	}
	page := &h.pages[len(h.pages)-1]
	entry := retainedEntry{
		keyOffset: uint32(len(page.keys)), keyLength: uint16(len(change.Name)), slot: slot,
		size: uint32(entryOverheadBytes+len(change.Name)) + uint32(change.Extra),
	}
	page.entries, page.keys = append(page.entries, entry), append(page.keys, change.Name...)
	prefetch.LoadAhead(&page.entries[len(page.entries)-1])
	prefetch.LoadAhead(unsafe.SliceData(page.keys[entry.keyOffset:]))
	h.head++
	h.retainedBytes += int64(entry.size)
	h.memoryBytes += entry.getMemoryBytes()
	for h.truncated+1 < h.head && (h.retainedBytes > h.maxBytes || h.memoryBytes > h.maxMemoryBytes || h.head-h.truncated > uint64(h.maxCount)) {
		h.TruncateThrough(h.truncated + 1)
	}
}

// takePage returns an empty page for about keyBytes.
func (h *History) takePage(keyBytes int) entryPage {
	var spare entryPage
	if last := len(h.sparePages) - 1; last >= 0 {
		spare = h.sparePages[last]
		h.sparePages = slices.Delete(h.sparePages, last, last+1)
	}
	if cap(spare.keys) < keyBytes || cap(spare.keys) > 2*keyBytes {
		spare.keys = make([]byte, 0, keyBytes*9/8)
	}
	return entryPage{slices.Grow(spare.entries[:0], entriesPerPage), spare.keys[:0]}
}

func (h *History) TruncateThrough(number uint64) {
	for h.truncated < min(number, h.head) {
		h.truncated++
		page, entry := h.getEntry(h.truncated)
		prefetch.LoadAhead(entry)
		h.retainedBytes -= int64(entry.size)
		h.memoryBytes -= entry.getMemoryBytes()
		if h.truncated-h.pageBase == entriesPerPage {
			if len(h.sparePages) < maxSparePages {
				h.sparePages = append(h.sparePages, *page)
			}
			if invariant.IsEnabled {
				invariant.Overwrite(page.keys)
			}
			h.pages, h.pageBase = slices.Delete(h.pages, 0, 1), h.truncated
		}
	}
}

// CheckPosition returns [ErrUnknownPosition] if this log never reached position,
// and otherwise [ErrTruncated] unless all entries after it are retained. The zero
// Position is the start of the log.
func (h *History) CheckPosition(position record.Position) error {
	if position != (record.Position{}) {
		end, isKnown := h.findEpochEnd(position.LogEpoch)
		if !isKnown {
			return fmt.Errorf("%w: no log epoch %016x", ErrUnknownPosition, position.LogEpoch)
		}
		if position.Entry > end {
			return fmt.Errorf("%w: entry %d is past entry %d, the end of log epoch %016x",
				ErrUnknownPosition, position.Entry, end, position.LogEpoch)
		}
	}
	if position.Entry < h.truncated {
		return fmt.Errorf("%w: cursor %d precedes first retained entry %d", ErrTruncated, position.Entry, h.truncated+1)
	}
	return nil
}

func (h *History) findEpochEnd(id uint64) (end uint64, isKnown bool) {
	end = h.head
	for _, epoch := range slices.Backward(h.epochs) {
		if epoch.ID == id {
			return end, true
		}
		end = epoch.StartHead
	}
	return 0, false
}

// ScanEntries visits the retained entries from after+1 to through whose keys are
// in span, until visit returns false. A key may have changed or be absent by now. Its string is valid until the next mutation.
func (h *History) ScanEntries(after, through uint64, span ring.Span, visit func(entry uint64, key string) bool) {
	through = min(through, h.head)
	for number := max(after, h.truncated); number < through; number = max(number+1, h.truncated) {
		if page, entry := h.getEntry(number + 1); span.Contains(entry.slot) && !visit(number+1, page.getKey(entry)) {
			return
		}
	}
}
