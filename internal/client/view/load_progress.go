package view

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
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
func (s *stream) isLoading() bool { return s.sentCount > 0 || len(s.pendingValues) > 0 }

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

// getLoadProgressTime returns when the partition's requests last advanced, or were behind others that did on the same connection.
func (p *partition) getLoadProgressTime() time.Duration {
	if p.source == nil || p.loadedRecordCount < p.load.minRecordCount {
		return p.load.advancedAt
	}
	return max(p.load.advancedAt, p.source.loadAdvancedAt, p.view.reader.session.GetBacklogTime(p.source.id))
}

// limitStall fails waiting once none of the partitions that it needs has advanced for timeout, unless that is zero.
func (v *View) limitStall(waiting *waiter, timeout time.Duration, listPartitions func() []*partition) {
	if timeout == 0 {
		return
	}
	waiting.stallTimer = eventloop.AfterStall(v.loop, timeout, func() (latest time.Duration) {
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
		v.completeWaiter(waiting, v.reader.session.Explain(fmt.Errorf("%w: no progress within %v: %w", session.ErrUnavailable, timeout, context.DeadlineExceeded)))
	})
}

// listLoadingPartitions returns those of the keys that still load, among the first step of keys.
func (v *View) listLoadingPartitions(keys []string, awaitedID uint64) (partitions []*partition) {
	for _, key := range keys[:min(len(keys), v.reader.config.StepKeys)] {
		if found := v.table.lookUp(key); v.isLoading(&found, awaitedID) {
			partitions = append(partitions, v.findPartition(found.tag))
		}
	}
	return partitions
}

// listListingPartitions returns those that have yet to list the prefix of watch.
func (v *View) listListingPartitions(watch *prefixWatch) []*partition {
	return slices.DeleteFunc(slices.Clone(v.listPartitions(watch.span)), func(p *partition) bool {
		_, isOpen := p.listings[watch]
		return !isOpen
	})
}
