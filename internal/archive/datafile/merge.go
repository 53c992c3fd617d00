package datafile

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"iter"
	"sort"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// readAheadBytes is shared by the inputs of one merge, each of which gets at most maxReadBytes.
	readAheadBytes     = 64 << 20
	maxReadBytes       = 8 << 20
	maxConcurrentOpens = 64
)

// Input is a list of files with ascending entries.
type Input struct {
	Files []File
	// Age is subtracted from each TTL.
	Age time.Duration
	// TombstoneTTL is the TTL, before Age is subtracted, of each tombstone that stores none.
	TombstoneTTL time.Duration
}

// Selection limits a merge. Its zero value selects everything.
type Selection struct {
	// Interval is the whole ring if its End is zero.
	Interval wire.ScanInterval
	Prefix   string
	// OmitsValues leaves every Value nil, and reads none.
	OmitsValues bool
	// IsOwnerSelected, unless nil, is asked of the newest entry of each key, before its value is read.
	IsOwnerSelected func(record.Writer) bool
	// RequiresTTL selects only the keys whose newest entry is a value with a TTL.
	RequiresTTL bool
}

func (s Selection) hasEntry(entry *Entry) bool {
	return (s.IsOwnerSelected == nil || s.IsOwnerSelected(entry.Owner)) && (!s.RequiresTTL || entry.TTL > 0 && !entry.IsDeleted)
}

// getInterval narrows Interval to the slot of a prefix with a whole tag, since all of its keys have that tag.
func (s Selection) getInterval() wire.ScanInterval {
	interval := s.Interval
	interval.End = cmp.Or(interval.End, wire.ScanPosition{Slot: ring.SlotCount})
	if !ring.HasTag(s.Prefix) {
		return interval
	}
	start := wire.GetScanPosition(s.Prefix)
	if start.Compare(interval.Start) > 0 {
		interval.Start = start
	}
	// The prefix has a brace, which can be incremented.
	endKey := []byte(s.Prefix)
	for endKey[len(endKey)-1] == 0xff {
		endKey = endKey[:len(endKey)-1]
	}
	endKey[len(endKey)-1]++
	if end := (wire.ScanPosition{Slot: start.Slot, Key: string(endKey)}); end.Compare(interval.End) < 0 {
		interval.End = end
	}
	return interval
}

// inputCursor is at one entry of an Input.
type inputCursor struct {
	// Input has the files after the file that reader has open.
	Input
	rank     int
	template fileReader
	reader   *fileReader
	entry    Entry
	position wire.ScanPosition
}

// advance moves to the next entry in interval that has prefix.
func (c *inputCursor) advance(ctx context.Context, interval wire.ScanInterval, prefix string) (isFound bool, err error) {
	for {
		if c.reader == nil {
			if len(c.Files) == 0 || c.Files[0].GetFirstPosition().Compare(interval.End) >= 0 {
				return false, nil
			}
			c.reader = new(c.template)
			c.reader.file, c.Files = c.Files[0], c.Files[1:]
			if err := c.reader.open(ctx, interval); err != nil {
				return false, err
			}
		}
		if c.entry, isFound, err = c.reader.readEntry(ctx); err != nil {
			return false, err
		} else if !isFound {
			c.reader = nil
		} else if strings.HasPrefix(c.entry.Key, prefix) {
			if c.position = wire.GetScanPosition(c.entry.Key); c.position.Compare(interval.Start) >= 0 {
				return c.position.Compare(interval.End) < 0, nil
			}
		}
	}
}

// cursorHeap has the lowest position first, and among equal ones the lowest rank.
type cursorHeap []*inputCursor

func (h cursorHeap) Len() int      { return len(h) }
func (h cursorHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h cursorHeap) Less(a, b int) bool {
	return cmp.Or(h[a].position.Compare(h[b].position), h[a].rank-h[b].rank) < 0
}
func (h *cursorHeap) Push(cursor any) { *h = append(*h, cursor.(*inputCursor)) }
func (h *cursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// openCursors returns a cursor for each of inputs that has a selected entry.
func openCursors(ctx context.Context, source bucket.Bucket, inputs []Input, interval wire.ScanInterval, selection Selection) (cursors cursorHeap, err error) {
	template := fileReader{bucket: source, maxReadBytes: min(maxReadBytes, readAheadBytes/int64(max(len(inputs), 1)))}
	// Without a prefix or an owner nearly every block is needed.
	if template.firstReadBytes = template.maxReadBytes; selection.Prefix != "" || selection.IsOwnerSelected != nil {
		template.firstReadBytes = minReadBytes
	}
	opened := make([]*inputCursor, len(inputs))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentOpens)
	for rank, input := range inputs {
		files := input.Files
		input.Files = files[sort.Search(len(files), func(index int) bool { return files[index].GetLastPosition().Compare(interval.Start) >= 0 }):]
		group.Go(func() error {
			cursor := &inputCursor{Input: input, rank: rank, template: template}
			isFound, err := cursor.advance(ctx, interval, selection.Prefix)
			if isFound {
				opened[rank] = cursor
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, cursor := range opened {
		if cursor != nil {
			heap.Push(&cursors, cursor)
		}
	}
	return cursors, nil
}

// Merge yields each selected key once, in the order by slot, then key, with the entry of the first of inputs that has it.
// It compares no versions, which can go back after a recovery. Each Value belongs to the caller.
func Merge(ctx context.Context, source bucket.Bucket, inputs []Input, selection Selection) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		interval := selection.getInterval()
		if interval.Start.Compare(interval.End) >= 0 {
			return
		}
		cursors, err := openCursors(ctx, source, inputs, interval, selection)
		// No key has that slot, while "" is a key.
		for last := (wire.ScanPosition{Slot: ring.SlotCount}); err == nil && len(cursors) > 0; {
			cursor := cursors[0]
			if entry := cursor.entry; cursor.position != last && selection.hasEntry(&entry) {
				if entry.IsTombstone() && entry.TTL == 0 {
					entry.TTL = cursor.TombstoneTTL
				}
				entry.subtractAge(cursor.Age)
				if !selection.OmitsValues && !entry.IsDeleted {
					if entry.Value, err = cursor.reader.readValue(ctx); err != nil {
						break
					}
					// A caller that keeps one small value must not keep its page.
					entry.Value = bytes.Clone(entry.Value)
				}
				if !yield(entry, nil) {
					return
				}
			}
			last = cursor.position
			var isFound bool
			if isFound, err = cursor.advance(ctx, interval, selection.Prefix); isFound {
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
		if err != nil {
			yield(Entry{}, err)
		}
	}
}
