package view

import (
	"context"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A load takes as long as its data needs, so only a time without progress ends it. If 400 clients share a link
// and each gave up after 10 s, all would start again. See journal/decisions/load-progress.md.

// loadProgress is how a partition's requests have advanced, over all of its streams.
type loadProgress struct {
	// advancedAt is when a stream last got further than every refused one.
	advancedAt time.Duration
	// minRecordCount exceeds the loadedRecordCount of each stream that a source has refused since the partition last had no request.
	// For example, if no voter can read the 900th value, the first 899 are progress only once.
	minRecordCount int
	// hasCompleted is set once the partition has had no request, so that the application may be reading its keys.
	hasCompleted bool
}

// isLoading reports whether the stream waits for the answer to a request, or for a value.
func (s *stream) isLoading() bool { return s.requests.HasSent() || !s.values.isEmpty() }

// recordLoadProgress follows a record or a completed request of the partition's stream.
func (p *partition) recordLoadProgress(recordCount int) {
	if !p.isLoading() {
		return
	}
	if p.loadedRecordCount += recordCount; p.loadedRecordCount >= p.load.minRecordCount {
		p.load.advancedAt = p.view.reader.GetChangeTime()
		p.source.loadAdvancedAt = p.load.advancedAt
	}
}

// recordLoadRefusal precedes the end of a stream that its source has failed.
func (p *partition) recordLoadRefusal() {
	p.load.minRecordCount = max(p.load.minRecordCount, p.loadedRecordCount+1)
}

// recordLoadCompletion follows each update that leaves no request.
func (p *partition) recordLoadCompletion() {
	p.load.minRecordCount, p.load.hasCompleted, p.loadedRecordCount = 0, true, 0
}

// getLoadProgressTime returns when the partition's requests last advanced, or were behind others that did on the same connection.
func (p *partition) getLoadProgressTime() time.Duration {
	if p.source == nil || p.loadedRecordCount < p.load.minRecordCount {
		return p.load.advancedAt
	}
	return max(p.load.advancedAt, p.source.loadAdvancedAt, p.view.reader.session.GetBacklogTime(p.source.id))
}

// limitStall fails waiting once none of the partitions that it needs has advanced for timeout, unless that is zero.
func limitStall(v *View, waiting *waiter.Waiter, timeout time.Duration, listPartitions func() []*partition) {
	if timeout == 0 {
		return
	}
	waiting.StallTimer = eventloop.AfterStall(v.loop, timeout, func() (latest time.Duration) {
		partitions := listPartitions()
		if len(partitions) == 0 {
			// The last records arrived in this batch of events, and checkWaiters has yet to run.
			return v.loop.Now()
		}
		for _, p := range partitions {
			latest = max(latest, p.getLoadProgressTime())
		}
		return latest
	}, func() {
		v.waiters.Complete(waiting, v.reader.session.Explain(fmt.Errorf("%w: no progress within %v: %w", session.ErrUnavailable, timeout, context.DeadlineExceeded)))
	})
}
