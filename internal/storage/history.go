package storage

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
)

const (
	entriesPerPage = 4096
	// entryOverheadBytes is what an entry counts toward retention beside its key and value.
	entryOverheadBytes = 64
	maxEpochCount      = 4096
)

// logEpoch is one run of the process. It wrote the entries after startHead.
type logEpoch struct {
	id, startHead uint64
}

type retainedEntry struct {
	keyOffset, size uint32
	keyLength       uint16
	slot            ring.Slot
}

// entryPage holds consecutive entries. It has no pointer for each key, which the
// garbage collector would have to follow. The bytes of keys never change.
type entryPage struct {
	entries []retainedEntry
	keys    []byte
}

func (p *entryPage) getKey(entry *retainedEntry) string {
	return unsafe.String(unsafe.SliceData(p.keys[entry.keyOffset:]), entry.keyLength)
}

// history holds the log epochs, and the keys of the entries from truncated+1 to head.
type history struct {
	epochs          []logEpoch
	head, truncated uint64
	// pages starts with the entry after pageBase.
	pages         []entryPage
	pageBase      uint64
	retainedBytes int64
	maxBytes      int64
	maxCount      int
}

func (h *history) addEpoch(epoch logEpoch) {
	if !slices.Contains(h.epochs, epoch) {
		h.epochs = append(h.epochs[max(0, len(h.epochs)+1-maxEpochCount):], epoch)
	}
}

// resetEntries leaves no retained entry.
func (h *history) resetEntries(head uint64) {
	h.head, h.truncated, h.pageBase, h.pages, h.retainedBytes = head, head, head, nil, 0
}

func (h *history) getEntry(number uint64) (*entryPage, *retainedEntry) {
	position := number - h.pageBase - 1
	page := &h.pages[position/entriesPerPage]
	return page, &page.entries[position%entriesPerPage]
}

// appendEntry adds an operationEntry. A gap in the numbers, which only recovery
// produces, ends the retention of all earlier entries.
func (h *history) appendEntry(change *operation, slot ring.Slot) {
	if change.number != h.head+1 {
		h.resetEntries(change.number - 1)
	}
	if last := len(h.pages) - 1; last < 0 {
		h.pages = append(h.pages, entryPage{})
	} else if full := h.pages[last]; len(full.entries) == entriesPerPage {
		h.pages = append(h.pages, entryPage{make([]retainedEntry, 0, entriesPerPage), make([]byte, 0, len(full.keys)*17/16)})
	}
	page := &h.pages[len(h.pages)-1]
	entry := retainedEntry{
		keyOffset: uint32(len(page.keys)), keyLength: uint16(len(change.name)), slot: slot,
		size: uint32(entryOverheadBytes+len(change.name)) + uint32(change.extra),
	}
	page.entries, page.keys = append(page.entries, entry), append(page.keys, change.name...)
	h.head++
	h.retainedBytes += int64(entry.size)
	for h.truncated+1 < h.head && (h.retainedBytes > h.maxBytes || h.head-h.truncated > uint64(h.maxCount)) {
		h.truncateThrough(h.truncated + 1)
	}
}

func (h *history) truncateThrough(number uint64) {
	for h.truncated < min(number, h.head) {
		h.truncated++
		_, entry := h.getEntry(h.truncated)
		h.retainedBytes -= int64(entry.size)
		if h.truncated-h.pageBase == entriesPerPage {
			h.pages, h.pageBase = slices.Delete(h.pages, 0, 1), h.truncated
		}
	}
}

// GetHead returns the position of the last entry.
func (s *Store) GetHead() record.Position {
	return record.Position{LogEpoch: s.history.epochs[len(s.history.epochs)-1].id, Entry: s.history.head}
}

// GetDurable returns the position of the last durable entry.
func (s *Store) GetDurable() record.Position {
	return record.Position{LogEpoch: s.GetHead().LogEpoch, Entry: s.log.durableEntry}
}

// CheckPosition returns [ErrUnknownPosition] if this log never reached position,
// and otherwise [ErrTruncated] unless all entries after it are retained. The zero
// Position is the start of the log.
func (s *Store) CheckPosition(position record.Position) error {
	if position != (record.Position{}) {
		end, isKnown := s.history.findEpochEnd(position.LogEpoch)
		if !isKnown {
			return fmt.Errorf("%w: no log epoch %016x", ErrUnknownPosition, position.LogEpoch)
		}
		if position.Entry > end {
			return fmt.Errorf("%w: entry %d is past entry %d, the end of log epoch %016x",
				ErrUnknownPosition, position.Entry, end, position.LogEpoch)
		}
	}
	if position.Entry < s.history.truncated {
		return fmt.Errorf("%w: cursor %d precedes first retained entry %d", ErrTruncated, position.Entry, s.history.truncated+1)
	}
	return nil
}

func (h *history) findEpochEnd(id uint64) (end uint64, isKnown bool) {
	end = h.head
	for _, epoch := range slices.Backward(h.epochs) {
		if epoch.id == id {
			return end, true
		}
		end = epoch.startHead
	}
	return 0, false
}

// ScanEntries visits the retained entries from after+1 to through whose keys are
// in span, until visit returns false. A key may have changed or be absent by now.
func (s *Store) ScanEntries(after, through uint64, span ring.Span, visit func(entry uint64, key string) bool) {
	through = min(through, s.history.head)
	for number := max(after, s.history.truncated); number < through; number = max(number+1, s.history.truncated) {
		if page, entry := s.history.getEntry(number + 1); span.Contains(entry.slot) && !visit(number+1, page.getKey(entry)) {
			return
		}
	}
}
