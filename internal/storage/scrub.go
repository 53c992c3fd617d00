package storage

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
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
		store: s, remaining: allSlots, stepDelay: backgroundScrubStepDelay,
		done: func([]string) { s.scheduleBackgroundScrub() },
	}
	s.scrubTimer = s.runAfter(s.config.ScrubInterval, pass.runStep)
}

func (c *scrubber) runStep() {
	s := c.store
	reads, isLast := c.collectReads()
	s.readFromDisk(reads, 4, func() {
		c.corruptKeys = append(c.corruptKeys, s.reportCorruptValues(reads)...)
		if !isLast {
			s.runAfter(c.stepDelay, c.runStep)
			return
		}
		slices.Sort(c.corruptKeys)
		c.done(slices.Compact(c.corruptKeys))
	})
}

func (c *scrubber) collectReads() (reads []valueRead, isLast bool) {
	s := c.store
	var state keyState
	var totalBytes int64
	keyCount := 0
	isLast = s.index.slots.scanSlots(c.remaining, func(number ring.Slot, slot *slotState) bool {
		if number != c.remaining.First {
			c.remaining.First, c.nextKey = number, ""
		}
		return slot.keys.scanCells(&s.index.cells, c.nextKey, func(id cellID) bool {
			c.nextKey = s.index.getKey(id)
			if keyCount++; keyCount > maxScrubStepKeys || totalBytes >= s.getStepBytes() {
				return false
			}
			s.index.loadState(id, &state)
			for index := range state.getRecordCount() {
				header, source := state.getHeader(index), state.getLocation(index)
				if item := s.cache.findItem(state.getValue(index), header.Checksum); source != 0 && (item == nil || item.sequence <= s.log.durableSequence) {
					reads = append(reads, valueRead{key: c.nextKey, header: *header, location: source})
					totalBytes += int64(header.ValueLength)
				}
			}
			return true
		})
	})
	return reads, isLast
}
