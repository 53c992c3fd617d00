package storage

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage/index"
	"github.com/helmsgate/ringkv/internal/storage/segment"
)

const (
	maxScrubStepKeys = 512
	// A requested scrub reads up to about 100 MB/s, and the background one 1 MB/s.
	scrubStepDelay           = time.Millisecond
	backgroundScrubStepDelay = 250 * time.Millisecond
)

// scrubber reads the values of the slots in remaining, from nextKey of the first one.
type scrubber struct {
	store       *Store
	remaining   ring.Span
	nextKey     string
	stepDelay   time.Duration
	corruptKeys []string
	done        func(corruptKeys []string)
}

// Scrub reads every durable value of span from the disk, paced, and then runs done
// with the keys that have an unreadable value. It also passes them to OnCorruptValue.
func (s *Store) Scrub(span ring.Span, done func(corruptKeys []string)) {
	(&scrubber{store: s, remaining: span, stepDelay: scrubStepDelay, done: done}).runStep()
}

func (s *Store) scheduleBackgroundScrub() {
	pass := &scrubber{
		store: s, remaining: index.AllSlots, stepDelay: backgroundScrubStepDelay,
		done: func([]string) { s.scheduleBackgroundScrub() },
	}
	s.scrubTimer = s.executor.RunAfter(s.config.ScrubInterval, pass.runStep)
}

func (c *scrubber) runStep() {
	s := c.store
	reads, isLast := c.collectReads()
	s.reader.ReadValues(reads, 4, func() {
		c.corruptKeys = append(c.corruptKeys, s.reportCorruptValues(reads)...)
		if !isLast {
			s.executor.RunAfter(c.stepDelay, c.runStep)
			return
		}
		slices.Sort(c.corruptKeys)
		c.done(slices.Compact(c.corruptKeys))
	})
}

func (c *scrubber) collectReads() (reads []segment.Read, isLast bool) {
	s := c.store
	var state index.State
	var totalBytes int64
	keyCount := 0
	isLast = s.index.ScanSlotSummaries(c.remaining, func(number ring.Slot, _ SlotSummary, _ uint64) bool {
		if number != c.remaining.First {
			c.remaining.First, c.nextKey = number, ""
		}
		return s.index.ScanSlot(number, c.nextKey, func(id index.CellID) bool {
			c.nextKey = s.index.GetKey(id)
			if keyCount++; keyCount > maxScrubStepKeys || totalBytes >= s.segments.GetStepBytes() {
				return false
			}
			s.index.LoadState(id, &state)
			for position := range state.GetRecordCount() {
				header, source := state.GetHeader(position), state.GetLocation(position)
				if source != 0 && s.cache.GetSequence(state.GetValue(position), header.Checksum) <= s.log.GetDurableSequence() {
					reads = append(reads, segment.Read{Key: c.nextKey, Header: *header, Location: source})
					totalBytes += int64(header.ValueLength)
				}
			}
			return true
		})
	})
	return reads, isLast
}
