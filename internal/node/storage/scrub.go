package storage

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// While the log is idle, a requested scrub keeps idleScrubSteps steps outstanding, each idleStepFactor times the usual size.
	idleScrubSteps, idleStepFactor = 16, 4
	maxScrubStepKeys               = 512
	// It starts a further step only while its values take under 1/scrubMemoryDivisor of Config.MemoryBytes. A read buffer takes as much again.
	scrubMemoryDivisor = 16
	// scrubIdleTime is how long after the last entry the log counts as idle.
	scrubIdleTime = time.Second
	// Otherwise a requested scrub reads up to about 150 MB/s, and the background one at least 1 MB/s.
	scrubStepDelay           = time.Millisecond
	backgroundScrubStepDelay = 250 * time.Millisecond
	// The background scrub reads faster if it would otherwise take more than scrubDurationFactor times Config.ScrubInterval.
	// With the default, two reads of a value are at most 11 + 1 + 11 hours apart.
	scrubDurationFactor = 11
	// backgroundPlanDivisor shrinks the plans of the background scrub, which holds one for hours. It also bounds their number.
	backgroundPlanDivisor = 64
)

// scrubber reads values in the order of the files.
type scrubber struct {
	store *Store
	order *fileOrder
	// stepPeriod is zero unless this is the background scrub, whose steps must start that often. The next one is due at nextStepTime.
	stepPeriod, nextStepTime time.Duration
	// isCanceled, unless nil, limits the scrub to the segments in which a read has failed, and ends it early.
	isCanceled func() bool
	// stepCount counts the steps that are reading or in their delay.
	stepCount  int
	isPlanning bool
	// readingBytes is the size of the values that are being read.
	readingBytes int64
	// lastHead has been the end of the log since lastHeadAt, which is zero if that is the start of the scrub.
	lastHead   uint64
	lastHeadAt time.Duration
	result     ScrubResult
	done       func(ScrubResult)
}

// ScrubResult lists what a scrub could not read back.
type ScrubResult struct {
	// CorruptKeys have an unreadable value, and were passed to OnCorruptValue.
	CorruptKeys []string
	// DamagedFiles have damage that a start would find. The store replaces them by itself.
	DamagedFiles []string
}

// Scrub reads from the disk all that a start would read, and every durable value of span. It runs done
// once the repairs so far are durable. It is paced while the log grows.
func (s *Store) Scrub(span ring.Span, done func(ScrubResult)) {
	s.requestedScrubCount++
	s.newScrubber(span, func(result ScrubResult) {
		s.requestedScrubCount--
		s.startSweep()
		s.Sync(func() { done(result) })
	}).startWithFiles()
}

// ReportCorruptValues passes to OnCorruptValue again each key that it has received and that is still corrupt, and then runs done.
// It reads only the segments in which a read has failed, and ends early once isCanceled returns true.
func (s *Store) ReportCorruptValues(isCanceled func() bool, done func()) {
	s.requestedScrubCount++
	pass := s.newScrubber(index.AllSlots, func(ScrubResult) {
		s.requestedScrubCount--
		s.startSweep()
		done()
	})
	pass.isCanceled = isCanceled
	pass.startSteps()
}

func (s *Store) newScrubber(span ring.Span, done func(ScrubResult)) *scrubber {
	order := s.newFileOrder(span, 0, FilePosition{})
	// A scrub that followed newer segments might never end.
	order.lastLogID, order.lastDataID = s.log.GetActive().ID, s.cleaner.nextID
	return &scrubber{store: s, order: order, lastHead: s.history.GetHead(), done: done}
}

func (s *Store) scheduleBackgroundScrub() {
	s.scrubTimer = s.executor.RunAfter(s.config.ScrubInterval, func() {
		pass := s.newScrubber(index.AllSlots, func(ScrubResult) { s.scheduleBackgroundScrub() })
		// The files hold every value and all that a start reads. A step ends at its limit of bytes or of keys, or with a plan.
		stats := s.GetStats()
		maxStepCount := stats.DiskBytes/s.segments.GetStepBytes() + int64(stats.KeyCount/maxScrubStepKeys) + 2*backgroundPlanDivisor
		pass.stepPeriod, pass.nextStepTime = max(1, scrubDurationFactor*s.config.ScrubInterval/time.Duration(maxStepCount)), s.config.Loop.Now()
		pass.order.maxCellCount = max(pass.order.maxCellCount, stats.KeyCount) / backgroundPlanDivisor
		pass.startWithFiles()
	})
}

func (c *scrubber) startWithFiles() {
	c.store.checkFiles(func(byteCount int64) time.Duration { return c.countSteps(byteCount / c.store.segments.GetStepBytes()) }, func(damagedNames []string) {
		c.result.DamagedFiles = damagedNames
		c.startSteps()
	})
}

// isUnpaced reports whether the scrub may run at full speed.
func (c *scrubber) isUnpaced() bool {
	now := c.store.config.Loop.Now()
	if head := c.store.history.GetHead(); head != c.lastHead {
		c.lastHead, c.lastHeadAt = head, now
	}
	return c.stepPeriod == 0 && c.isCanceled == nil && (c.lastHeadAt == 0 || now-c.lastHeadAt >= scrubIdleTime)
}

// countSteps records that stepCount steps have read their bytes, and returns the delay before the next one.
func (c *scrubber) countSteps(stepCount int64) time.Duration {
	count := time.Duration(stepCount)
	switch {
	case c.isUnpaced():
		return 0
	case c.stepPeriod == 0:
		return count * scrubStepDelay
	}
	c.nextStepTime += count * c.stepPeriod
	return min(max(c.nextStepTime-c.store.config.Loop.Now(), count*scrubStepDelay), count*backgroundScrubStepDelay)
}

func (c *scrubber) startSteps() {
	maxStepCount, sizeFactor := 1, 1
	if c.isUnpaced() {
		maxStepCount, sizeFactor = idleScrubSteps, idleStepFactor
	}
	for !c.isPlanning && c.stepCount < maxStepCount && c.readingBytes <= c.store.config.MemoryBytes/scrubMemoryDivisor && !c.order.isAtEnd() && (c.isCanceled == nil || !c.isCanceled()) {
		if c.isPlanning = c.order.needsPlan(); c.isPlanning {
			c.order.buildPlan(func() {
				c.isPlanning = false
				c.startSteps()
			})
			return
		}
		c.runStep(c.collectReads(sizeFactor))
	}
	if !c.isPlanning && c.stepCount == 0 {
		slices.Sort(c.result.CorruptKeys)
		c.result.CorruptKeys = slices.Compact(c.result.CorruptKeys)
		c.done(c.result)
	}
}

func (c *scrubber) runStep(reads []segment.Read) {
	s := c.store
	c.stepCount++
	buffer := segment.AssignBuffer(reads, s.takeBuffer(segment.CountValueBytes(reads)))
	c.readingBytes += int64(len(buffer))
	s.readInFileOrder(reads, func() {
		c.readingBytes -= int64(len(buffer))
		s.buffers.ReturnBuffer(buffer)
		c.result.CorruptKeys = append(c.result.CorruptKeys, s.reportCorruptValues(reads)...)
		s.executor.RunAfter(c.countSteps(1), func() {
			c.stepCount--
			c.startSteps()
		})
	})
}

func (c *scrubber) collectReads(sizeFactor int) []segment.Read {
	s := c.store
	reads := make([]segment.Read, 0, min(c.order.cellCount, sizeFactor*maxScrubStepKeys))
	remainingKeys, remainingBytes := sizeFactor*maxScrubStepKeys, int64(sizeFactor)*s.segments.GetStepBytes()
	c.order.takeCells(func(id index.CellID, state *index.State) bool {
		state.ScanExtents(nil, func(extent index.Extent) {
			if s.log.IsDurable(extent.Location) && (c.isCanceled == nil || s.segments.FindSegment(extent.Location.GetSegmentID()).HasUnreadableValue) {
				reads = append(reads, segment.Read{Key: s.index.GetKey(id), Extent: extent.Extent})
				remainingBytes -= int64(extent.Length)
			}
		})
		remainingKeys--
		return remainingKeys > 0 && remainingBytes > 0
	})
	return reads
}
