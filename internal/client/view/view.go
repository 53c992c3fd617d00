package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/client/view/contents"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// UnwatchedLag is the lag of a key that is not watched.
const UnwatchedLag = query.UnwatchedLag

// Observer learns of every change to a view's table.
type Observer = contents.Observer

// Options configures a View.
type Options struct {
	// MaxBytes is the size past which a watch fails. Past twice that size, the view evicts watches. Zero means no limit.
	MaxBytes int64
	// OnChange, if set, runs on the loop right after a change becomes readable. Of
	// the View's methods it may call only those that are safe on any goroutine, except ReadItems and Changes.
	OnChange func(Item)
}

// View is an in-memory copy of the watched keys.
//
// Get, ReadItem, ReadItems, Scan, Changes, GetLag and GetBytes are safe on any
// goroutine, provided that the loop's Now is. The other methods may be called
// only on the loop.
type View struct {
	contents.Contents
	editor *contents.Editor
	// These are the parts of Contents that editor returns.
	table       *table.Table
	prefixes    *prefix.Set
	watermarks  *lag.Watermarks
	publishLock *commit.PublishLock

	loop    eventloop.Loop
	reader  *Reader
	options Options
	// mirror is nil except in the view of a Mirror. recordFlags are added to each entry of a record.
	mirror      *Mirror
	recordFlags table.Flags
	// partitions is parallel to the routes of reader.
	partitions    []*partition
	lastRequestID uint64
	// tickTime and tickInterval are the arguments of the last SetTick.
	tickTime, tickInterval time.Duration

	subscriptions subscriptions
	waiters       *waiter.Set
	overlays      overlays
	tombstones    tombstones
	watchLimit    watchLimit
	memory        memoryLimit
	expansion     expansionLimit
	eviction      eviction

	// sendTask sends queued requests, and completes waiters.
	sendTask *eventloop.Task
	// preventsParking says that the view is a waiter of the eventloop.TickSchedule.
	preventsParking bool
	isClosed        bool
}

// NewView returns a view that watches nothing.
func (r *Reader) NewView(options Options) *View {
	v := &View{loop: r.loop, reader: r, options: options, isClosed: r.isClosed}
	v.subscriptions.view, v.overlays.view, v.tombstones.view, v.watchLimit.view = v, v, v, v
	v.memory.view, v.expansion.view, v.eviction.view = v, v, v
	v.sendTask = eventloop.NewTask(r.loop, v.sendRequests)
	v.waiters = waiter.NewSet(r.loop, v.sendTask, v.memory.recordReleaseStart)
	v.editor = contents.Init(&v.Contents, contents.Config{
		Loop: r.loop, StepKeys: r.config.StepKeys, MaxBytes: options.MaxBytes, Waiters: v.waiters, Task: v.sendTask,
		OnChange: options.OnChange, GetChangeTime: r.GetChangeTime,
	})
	v.table, v.prefixes, v.watermarks, v.publishLock = v.editor.GetTable(), v.editor.GetPrefixes(), v.editor.GetWatermarks(), v.editor.GetPublishLock()
	v.editor.SetStandbyLag(r.standbyLag)
	v.eviction.start()
	v.reset()
	if !v.isClosed {
		r.views = append(r.views, v)
		r.lagReporter.ScheduleReport()
	}
	return v
}

func (v *View) reset() {
	var watermarks []lag.Partition
	v.partitions = nil
	for index, current := range v.reader.routes.ListRoutes() {
		v.partitions = append(v.partitions, newPartition(v, current, index))
		watermarks = append(watermarks, lag.Partition{LastSlot: current.Span.Last, Watermark: lag.NoWatermark})
	}
	v.editor.Reset(watermarks)
	v.tombstones = tombstones{view: v}
	v.eviction.reset()
}

// SetTick lets sources hold changes until just before the loop time tickTime plus a multiple
// of interval, and send them in one message. A zero interval asks for every change at once.
func (v *View) SetTick(tickTime, interval time.Duration) {
	v.tickTime, v.tickInterval = tickTime, interval
	for _, p := range v.partitions {
		if p.source != nil {
			p.sendTick()
		}
	}
}

// Close unwatches everything, and fails the watches in progress.
func (v *View) Close() {
	v.stop()
	v.reset()
	v.editor.ReportClose()
}

// stop ends the view's streams and waiters, and keeps its contents.
func (v *View) stop() {
	v.isClosed = true
	v.reader.views = slices.DeleteFunc(v.reader.views, func(other *View) bool { return other == v })
	for _, p := range v.partitions {
		p.closeStreams()
	}
	v.setPreventsParking(false)
	v.waiters.Close(errViewClosed)
}

// GetLag returns the highest lag of any loaded key, or zero if there is none. It is UnwatchedLag while the view HasEvictedWatches.
func (v *View) GetLag() time.Duration {
	if v.HasEvictedWatches() {
		return UnwatchedLag
	}
	return v.getLoadedLag()
}

func (v *View) getLoadedLag() time.Duration {
	now, oldest := v.loop.Now(), v.watermarks.GetOldest()
	if oldest == lag.NoWatermark {
		return 0
	}
	return lag.Compute(v.watermarks.GetStandby(), oldest, now)
}

func (v *View) findPartition(keyTag table.Tag) *partition {
	return v.partitions[v.watermarks.FindIndex(keyTag.GetSlot())]
}

func (v *View) listPartitions(span ring.Span) []*partition {
	return v.partitions[v.watermarks.FindIndex(span.First) : v.watermarks.FindIndex(span.Last)+1]
}

// sendRequests lets every partition open, close or feed its stream.
func (v *View) sendRequests() {
	if v.isClosed {
		return
	}
	v.ContinueUnwatching()
	v.waiters.ContinueSettling()
	remainingKeys, isReconciling := v.reader.config.StepKeys, false
	for _, p := range v.partitions {
		p.advanceStream(&remainingKeys)
		p.unblockSubscribers()
		isReconciling = isReconciling || p.source != nil && !p.reconciler.isDone()
	}
	v.setPreventsParking(isReconciling && !v.isClosed)
	if remainingKeys <= 0 {
		v.sendTask.Yield()
	}
	v.checkWaiters()
}

// setPreventsParking keeps a polled client running while a stream reconciles. That takes a round trip for each
// window of keys, and the view's lag and the client's own commits wait for it.
func (v *View) setPreventsParking(preventsParking bool) {
	switch schedule := v.reader.session.GetTickSchedule(); {
	case preventsParking && !v.preventsParking:
		schedule.AddWaiter()
	case !preventsParking && v.preventsParking:
		schedule.RemoveWaiter()
	}
	v.preventsParking = preventsParking
}

// checkWaiters completes the waiters that are ready, and fails the newest watches
// while the view is too large. They wait instead for a release that may make room.
func (v *View) checkWaiters() {
	v.memory.failNewestWatches()
	v.eviction.enforceLimit()
	v.expansion.forgetRefusal()
	v.waiters.Poll(v.memory.isReleasing() && v.memory.isOverLimit())
}
