package storage

import (
	"bytes"
	"iter"
	"slices"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// An AnchorChecker reads from the disk the anchors that records omit, and then runs the task that appends those records.
// Only such a task can append a record on a durable anchor, so a new record is as intact as a value that was just written.
// A copy in memory shows nothing about the disk. See journal/bugs/storage/delta-on-corrupt-anchor.md.
//
// Tasks run in the order in which they were added, and their reads overlap.
type AnchorChecker struct {
	store *Store
	// decodesDeltas also applies each delta to its anchor. That runs off the loop, since a few bytes can stand for a large value.
	decodesDeltas bool
	tasks         deque.Deque[*anchorTask]
	reads         segment.ReadQueue
	isRunning     bool
}

type anchorTask struct {
	deltas []checkedDelta
	// decodings are those whose anchor is in memory. Only the first task runs them, so they occupy one worker.
	decodings []func()
	isBusy    bool
	// intactAnchors holds the locations that have passed their checksum.
	intactAnchors map[Location]bool
	run           func(isDecodable bool)
}

// checkedDelta is a delta record of a task.
type checkedDelta struct {
	*record.Record
	// checkedLocation is where its anchor was last read, or zero.
	checkedLocation Location
	isUndecodable   bool
}

func (d *checkedDelta) decode(storedAnchor []byte) {
	d.isUndecodable = !d.IsDecodableFrom(storedAnchor, d.GetDelta(d.Value))
}

// NewAnchorChecker returns a checker with no task. With decodesDeltas, it also tests whether each delta decodes.
func (s *Store) NewAnchorChecker(decodesDeltas bool) *AnchorChecker {
	return &AnchorChecker{store: s, decodesDeltas: decodesDeltas}
}

// IsIdle reports whether no task waits.
func (c *AnchorChecker) IsIdle() bool { return c.tasks.Len() == 0 }

// AddTask calls run, possibly at once, after it has read the anchors that records omit. They must stay unchanged until then.
// During run, [Store.CanAppend] accepts those whose anchor is held and intact. isDecodable is false if one has failed the test of decodesDeltas.
func (c *AnchorChecker) AddTask(records iter.Seq[*record.Record], run func(isDecodable bool)) {
	task := &anchorTask{intactAnchors: map[Location]bool{}, run: run}
	for listed := range records {
		if listed.OmitsAnchor(listed.Value) || c.decodesDeltas && listed.NeedsDecodingTest(listed.Value) {
			task.deltas = append(task.deltas, checkedDelta{Record: listed})
		}
	}
	for position := range task.deltas {
		if delta := &task.deltas[position]; delta.MatchesValueLength(delta.Value) {
			task.decodings = append(task.decodings, func() { delta.decode(delta.Value[:delta.Anchor.Length]) })
		}
	}
	c.tasks.PushBack(task)
	c.startReads(task)
	c.runTasks()
}

// startReads checks the anchors of task that it has not checked at their present location.
func (c *AnchorChecker) startReads(task *anchorTask) {
	s := c.store
	var reads []segment.Read
	var lookup index.Lookup
	s.PrefetchKeys(len(task.deltas), func(position int) string { return task.deltas[position].Key })
	for position := range task.deltas {
		delta := &task.deltas[position]
		s.index.FindKey(delta.Key, &lookup)
		anchor, isHeld := lookup.State.FindAnchor(&delta.Header)
		if !isHeld || !delta.OmitsAnchor(delta.Value) || anchor.Location == delta.checkedLocation {
			continue
		}
		switch read := (segment.Read{Key: delta.Key, Extent: anchor.Extent, OmitsValue: true}); {
		case s.log.IsDurable(anchor.Location):
			delta.checkedLocation = anchor.Location
			if c.decodesDeltas {
				read.Inspect = delta.decode
			}
			reads = append(reads, read)
		case c.decodesDeltas:
			// Its write follows the arrival of the delta, and so needs no read.
			delta.checkedLocation = anchor.Location
			stored := bytes.Clone(s.log.BorrowValue(anchor.Location, anchor.Length))
			task.decodings, task.intactAnchors[anchor.Location] = append(task.decodings, func() { delta.decode(stored) }), true
		}
	}
	if task.isBusy = len(reads) > 0; !task.isBusy {
		return
	}
	s.reader.QueueReads(&c.reads, reads, func() {
		for position := range reads {
			task.intactAnchors[reads[position].Location] = reads[position].Err == nil
		}
		s.reportCorruptValues(reads)
		task.isBusy = false
		c.runTasks()
	})
}

func (c *AnchorChecker) runTasks() {
	if c.isRunning {
		return
	}
	c.isRunning = true
	for c.tasks.Len() > 0 && !c.tasks.Front().isBusy {
		task := c.tasks.Front()
		// An earlier task may have appended an anchor, or the cleaner may have moved one.
		if c.startReads(task); task.isBusy {
			break
		}
		if len(task.decodings) > 0 {
			c.startDecodings(task)
			break
		}
		c.tasks.PopFront()
		outerAnchors := c.store.intactAnchors
		c.store.intactAnchors = task.intactAnchors
		task.run(!slices.ContainsFunc(task.deltas, func(delta checkedDelta) bool { return delta.isUndecodable }))
		c.store.intactAnchors = outerAnchors
	}
	c.isRunning = false
}

func (c *AnchorChecker) startDecodings(task *anchorTask) {
	decodings := task.decodings
	task.decodings, task.isBusy = nil, true
	c.store.config.Loop.RunBlocking(func() {
		for _, decode := range decodings {
			decode()
		}
	}, func() {
		if task.isBusy = false; !c.store.executor.IsClosed() {
			c.runTasks()
		}
	})
}
