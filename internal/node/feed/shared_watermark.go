package feed

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A relay's client has a stream for each range of the ring. So a flush visits only the active streams, and one
// wire.FeedBatch.SharedWatermark stands for the watermarks of the others. See journal/decisions/shared-watermark.md.

// SharedBarrier is a barrier that the ranges of the Replica have completed. The zero SharedBarrier is none.
type SharedBarrier struct {
	Start time.Duration
	// HasExceptions says that some range has not completed it.
	HasExceptions bool
}

// SetSharedBarrier lets heartbeats omit the streams that have reached barrier. All clients must have format version 5.
func (f *Feed) SetSharedBarrier(barrier SharedBarrier) { f.sharedBarrier = barrier }

// activate precedes the queueing of a change or a group in s.
func (s *stream) activate() {
	if !s.isActive {
		s.isActive, s.client.activeStreams = true, append(s.client.activeStreams, s)
	}
}

// hasBacklog reports whether s has queued anything that may limit its watermark.
func (s *stream) hasBacklog() bool {
	return s.hasDroppedChanges || len(s.changes)+len(s.groups.waiting)+len(s.groups.reading)+len(s.diskReads)+s.largeValues.Len() > 0
}

// deactivateStreams removes the streams without a backlog from activeStreams.
func (c *client) deactivateStreams() {
	c.activeStreams = slices.DeleteFunc(c.activeStreams, func(s *stream) bool {
		s.isActive = s.hasBacklog()
		return !s.isActive
	})
}

// listFlushedStreams returns the streams of c that a flush may have to list.
func (f *Feed) listFlushedStreams(c *client, needsProgress bool) []*stream {
	if needsProgress && (f.sharedBarrier.Start == 0 || f.sharedBarrier.HasExceptions) {
		return c.streams
	}
	return c.activeStreams
}

// isShared reports whether the shared watermark holds for s, whose barrier has been refreshed.
func (f *Feed) isShared(s *stream) bool {
	return f.sharedBarrier.Start != 0 && !s.hasDroppedChanges && s.getWatermark() >= f.sharedBarrier.Start
}

// addSharedWatermark follows the updates of all streams of c that are not shared.
func (f *Feed) addSharedWatermark(c *client) {
	if f.sharedBarrier.Start == 0 || len(c.streams) == 0 {
		return
	}
	f.batch.SharedWatermark, f.batch.HasSharedWatermark = c.convertTime(f.sharedBarrier.Start), true
	for index := 0; invariant.IsEnabled && index < len(c.streams); index++ {
		s := c.streams[index]
		start, _ := f.getStreamBarrierStart(s)
		invariant.Check(s.isActive || s.getWatermark() == s.barrierStart, "stream %d has a backlog, and is not active", s.id)
		invariant.Check(start >= f.sharedBarrier.Start || f.sharedBarrier.HasExceptions, "stream %d has not reached the shared barrier", s.id)
	}
}
