// Package view is a client's side of the read path: plain reads, and in-memory views that nodes keep up to date.
//
// A client reads each range from one voter, its source, which package router chooses. Whenever a node may be
// behind something that the client has seen, the request asks for a barrier first.
// Reads therefore never go back, although the client keeps no state for keys that it does not watch.
//
// This package has the streams and the watches of views. Its sub-packages know nothing of either:
//
//   - contents is what a view holds and an application reads. It consists of table, prefix, lag and changes.
//   - plain does the plain reads, and barrier decides which requests need a barrier.
//   - request, commit and waiter are the queues of a view: of requests, of unpublished commits, and of incomplete calls.
//
// A change arrives in a batch from the source (sourceSet), and goes to the view's partition of its range. There it may wait for its
// value (valueQueue) or for the rest of its commit (publisher), before the applier stores it. A new stream first catches the partition
// up (reconciler). Records from outside a stream are overlays. A watch changes the subscriptions, within the memoryLimit and the watchLimit.
//
// It is a deterministic state machine: call every method on the loop, except where [View] says otherwise.
package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/plain"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/query"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// DefaultStepKeys is the default of Config.StepKeys.
const DefaultStepKeys = query.DefaultStepKeys

type (
	// Item is the result of reading one key.
	Item = query.Item
	// ScanOptions selects a part of the keys under a prefix, and their order.
	ScanOptions = query.ScanOptions
	// Scanner is a plain read of a prefix.
	Scanner = plain.Scanner
)

// Config configures a Reader. A zero duration selects its default.
type Config struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	// Process is wire.LagReport.Process.
	Process string

	// ReadTimeout (5 s) ends a request of a plain read that no voter answers, unless its reply may be in a backlog.
	ReadTimeout time.Duration
	// TombstoneRetention (10 s) is how long a view keeps the version of a deleted
	// key that only a prefix covers.
	TombstoneRetention time.Duration
	// BackgroundValueBytes (256 KiB) is the size from which a value is decompressed or copied off the loop.
	BackgroundValueBytes int
	// StepKeys (DefaultStepKeys) is about how many keys a large watch, unwatch or failover handles before other events get a turn.
	StepKeys int
}

// Stats is a snapshot of a Reader's counters.
type Stats struct {
	router.Stats
	// Reconciles counts the streams that were opened for keys already loaded.
	Reconciles uint64
	// Comparisons counts those that had to compare every key, for want of a cursor in the source's history.
	Comparisons uint64
	HedgedReads uint64
	// Refreshes counts the own writes that waited for a barrier.
	Refreshes uint64
}

// Reader is the whole read side of one client.
type Reader struct {
	*plain.Reader

	config  Config
	loop    eventloop.Loop
	session *session.Session
	router  *router.Router
	stats   Stats

	routes      *barrier.Tracker
	calls       *plain.Calls
	sources     *sourceSet
	lagReporter *lag.Reporter

	views []*View
	// orderedView is set by View.OrderPlainReads.
	orderedView *View
	// standbyLag is set by SetStandbyLag.
	standbyLag *standbylag.History
	isClosed   bool
}

// NewReader returns a Reader that listens to config.Session.
func NewReader(config Config) *Reader {
	config.ReadTimeout = cmp.Or(config.ReadTimeout, 5*time.Second)
	config.TombstoneRetention = cmp.Or(config.TombstoneRetention, 10*time.Second)
	config.BackgroundValueBytes = cmp.Or(config.BackgroundValueBytes, 256<<10)
	config.StepKeys = cmp.Or(config.StepKeys, DefaultStepKeys)
	r := &Reader{config: config, loop: config.Loop, session: config.Session, router: config.Router}
	r.routes, r.sources = barrier.NewTracker(r.loop, r.router), newSourceSet(r)
	r.calls = plain.NewCalls(plain.Config{Loop: r.loop, Session: r.session, Router: r.router, Routes: r.routes, Timeout: config.ReadTimeout})
	r.Reader = plain.NewReader(r.calls, readViews{r})
	r.lagReporter = lag.NewReporter(lag.ReporterConfig{
		Loop: r.loop, Session: r.session, Router: r.router, Process: config.Process, GetOldestWatermark: r.getOldestWatermark,
	})
	r.session.AddListener(r)
	r.router.SetStreams(routedStreams{r})
	if current := r.session.GetRing(); current != nil {
		r.HandleRing(nil, current)
	}
	return r
}

// GetChangeTime returns the loop time as of which the lag holds in a current call of Options.OnChange.
func (r *Reader) GetChangeTime() time.Duration {
	if r.sources.batchTime != 0 {
		return r.sources.batchTime
	}
	return r.loop.Now()
}

// GetStats returns the current counters.
func (r *Reader) GetStats() Stats {
	stats := r.stats
	stats.Stats, stats.HedgedReads = r.router.GetStats(), r.calls.GetHedgeCount()
	return stats
}

func (r *Reader) getOldestWatermark() (oldest time.Duration, hasViews bool) {
	oldest = lag.NoWatermark
	for _, v := range r.views {
		oldest = min(oldest, v.watermarks.GetOldest())
	}
	return oldest, len(r.views) > 0
}

// SetStandbyLag makes every reported lag count from the primary of a standby, until the reader has passed its promotion. Watermarks, by which
// the client chooses its sources and orders its reads, stay this cluster's.
func (r *Reader) SetStandbyLag(history *standbylag.History) {
	r.standbyLag = history
	for _, v := range r.views {
		v.editor.SetStandbyLag(history)
	}
}

// ListLargePrefixes returns up to wire.MaxPreloadedPrefixes loaded prefixes of the views that have over Config.StepKeys keys, largest first.
func (r *Reader) ListLargePrefixes() (names []string) {
	for _, watch := range r.listLargeWatches() {
		names = append(names, watch.Prefix)
	}
	return names
}

// CountReloadKeys returns the number of keys in the views, less those under the result of ListLargePrefixes.
func (r *Reader) CountReloadKeys() (keyCount int) {
	for _, current := range r.router.ListRanges() {
		keyCount += routedStreams{r}.CountKeys(current)
	}
	for _, watch := range r.listLargeWatches() {
		keyCount -= watch.GetMemberCount()
	}
	return max(keyCount, 0)
}

// IsAwaitingFirstData reports whether a view watches anything, and the client has yet to read or write.
func (r *Reader) IsAwaitingFirstData() bool {
	return !r.routes.HasObservations() && slices.ContainsFunc(r.views, func(v *View) bool {
		return slices.ContainsFunc(v.partitions, func(p *partition) bool { return !p.isEmpty() })
	})
}

func (r *Reader) listLargeWatches() (large []*prefix.Watch) {
	for _, v := range r.views {
		for _, watch := range v.prefixes.ListByID() {
			if watch != nil && watch.References.IsWatched() && watch.IsListed() && watch.GetMemberCount() > r.config.StepKeys {
				large = append(large, watch)
			}
		}
	}
	slices.SortStableFunc(large, func(left, right *prefix.Watch) int { return right.GetMemberCount() - left.GetMemberCount() })
	return large[:min(len(large), wire.MaxPreloadedPrefixes)]
}

// Close fails every read and watch in progress. Views keep their contents, with growing lag.
func (r *Reader) Close() {
	r.isClosed = true
	for _, v := range slices.Clone(r.views) {
		v.stop()
	}
	r.calls.Close()
	r.router.SetStreams(nil)
	r.lagReporter.Stop()
}

// HandleMessage implements session.Listener.
func (r *Reader) HandleMessage(id ring.NodeID, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.FeedBatch:
		r.sources.handleBatch(id, message)
	case *wire.FeedValue:
		r.sources.handleValue(id, message)
	case *wire.WatchLimit:
		r.sources.handleWatchLimit(id, message)
	case *wire.ReadReply:
		r.calls.HandleReply(id, message)
	default:
		return false
	}
	return true
}

// HandleDisconnect implements session.Listener.
func (r *Reader) HandleDisconnect(id ring.NodeID) {
	r.routes.HandleDisconnect(id)
	r.sources.handleDisconnect(id)
	r.calls.HandleDisconnect(id)
}

// HandleSuspicion implements session.Listener.
func (r *Reader) HandleSuspicion(id ring.NodeID) {
	r.calls.HandleSuspicion(id)
	if len(r.sources.splitStreamsByID) > 0 {
		for _, v := range r.views {
			v.sendTask.Defer()
		}
	}
}

// HandleRing implements session.Listener.
func (r *Reader) HandleRing(previous, current *ring.Ring) {
	isRepartitioned, isNewIncarnation := r.routes.HandleRing(previous, current)
	if isRepartitioned {
		for _, v := range r.views {
			v.repartition()
		}
	}
	if isNewIncarnation {
		for _, v := range r.views {
			v.discardVersions()
		}
	}
	r.calls.HandleRing(isNewIncarnation)
}
