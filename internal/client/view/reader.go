// Package view is a client's side of the read path: plain reads, and in-memory
// views that nodes keep up to date.
//
// A client reads each range from one voter, its source, which package router chooses. Whenever a node may be
// behind something that the client has seen, the request asks for a barrier first.
// Reads therefore never go back, although the client keeps no state for keys that
// it does not watch.
//
// A change arrives in a batch from the source (source.go), goes to the view's partition
// of its range (partition.go), and is applied (apply.go) to the table (table.go) that
// [View.Get] reads. A new source first catches the view up (reconcile.go).
// Plain reads (get.go, scan.go) are made of calls (call.go).
//
// It is a deterministic state machine: call every method on the loop, except
// where [View] says otherwise.
package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// DefaultStepKeys takes about a millisecond.
const DefaultStepKeys = 2048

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

// ownWriteBucketCount trades memory against barriers for keys that only share a
// bucket with a written key.
const ownWriteBucketCount = 1 << 13

// Reader is the whole read side of one client.
type Reader struct {
	config  Config
	loop    eventloop.Loop
	session *session.Session
	router  *router.Router
	stats   Stats
	// standbyLag is set by SetStandbyLag.
	standbyLag *standbylag.History

	// routes is sorted, and covers every slot. Before the first ring it has one route with no voter.
	routes      []*route
	incarnation uint64
	// incarnationTime is when the incarnation last changed, or zero.
	incarnationTime time.Duration

	// clock orders what the client has sent and seen. It is a counter, not a time.
	clock uint64
	// ownWriteClocks holds the clock of the last own write to each bucket of slots.
	ownWriteClocks []uint64

	views []*View
	// orderedView is set by View.OrderPlainReads.
	orderedView        *View
	partitionsByStream map[uint64]*partition
	sourcesByID        map[ring.NodeID]*source
	lagReporter        *lagReporter
	// backgroundValueCount counts the values that are being decoded off the loop.
	backgroundValueCount int
	// batchTime is the arrival of the batch that is being applied, or zero. group is scratch space for its records.
	batchTime time.Duration
	group     recordGroup
	// batchCount includes that batch.
	batchCount uint64

	calls    map[uint64]*call
	attempts map[uint64]*attempt
	isClosed bool
}

// NewReader returns a Reader that listens to config.Session.
func NewReader(config Config) *Reader {
	config.ReadTimeout = cmp.Or(config.ReadTimeout, 5*time.Second)
	config.TombstoneRetention = cmp.Or(config.TombstoneRetention, 10*time.Second)
	config.BackgroundValueBytes = cmp.Or(config.BackgroundValueBytes, 256<<10)
	config.StepKeys = cmp.Or(config.StepKeys, DefaultStepKeys)
	r := &Reader{
		config: config, loop: config.Loop, session: config.Session, router: config.Router,
		partitionsByStream: map[uint64]*partition{},
		sourcesByID:        map[ring.NodeID]*source{},
		calls:              map[uint64]*call{}, attempts: map[uint64]*attempt{},
	}
	for _, placement := range r.router.ListRanges() {
		r.routes = append(r.routes, newRoute(placement))
	}
	r.lagReporter = newLagReporter(r)
	r.session.AddListener(r)
	r.router.SetStreams(routedStreams{r})
	if current := r.session.GetRing(); current != nil {
		r.HandleRing(nil, current)
	}
	return r
}

// GetChangeTime returns the loop time as of which the lag holds in a current call of Options.OnChange.
func (r *Reader) GetChangeTime() time.Duration {
	if r.batchTime != 0 {
		return r.batchTime
	}
	return r.loop.Now()
}

// GetStats returns the current counters.
func (r *Reader) GetStats() Stats {
	stats := r.stats
	stats.Stats = r.router.GetStats()
	return stats
}

var errReaderClosed = fmt.Errorf("client is %w", session.ErrClosed)

// Close fails every read and watch in progress. Views keep their contents, with growing lag.
func (r *Reader) Close() {
	r.isClosed = true
	for _, v := range slices.Clone(r.views) {
		v.stop()
	}
	for _, open := range listInOrder(r.calls) {
		open.fail(errReaderClosed)
	}
	r.router.SetStreams(nil)
	r.lagReporter.task.Stop()
}

// HandleOwnWrite makes the client's reads and views reflect saved, a write of its
// own that was first sent at the loop time startTime, and then calls done.
//
// That is before HandleOwnWrite returns, unless a view learned that the key was absent while the
// write was in flight, or may lack a commit before it. The key may then have been deleted and
// purged after the write, or before it, and done waits for the view's stream.
func (r *Reader) HandleOwnWrite(saved record.Record, startTime time.Duration, done func()) {
	if slices.ContainsFunc(r.views, func(v *View) bool { return v.mayFollowCommit(&saved) && v.isCovering(saved.Key) }) {
		r.HandleOwnCommit([]record.Record{saved}, startTime, done)
		return
	}
	r.recordOwnWrite(saved.Key)
	var undecided []*View
	for _, v := range r.views {
		if !v.applyOverlay(&saved, startTime) {
			undecided = append(undecided, v)
		}
	}
	if len(undecided) == 0 {
		done()
		return
	}
	remainingCount := len(undecided)
	for _, v := range undecided {
		v.refreshKey(saved.Key, func() {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		})
	}
}

// recordOwnWrite makes later reads of the slot of key ask for a barrier.
func (r *Reader) recordOwnWrite(key string) {
	if r.ownWriteClocks == nil {
		r.ownWriteClocks = make([]uint64, ownWriteBucketCount)
	}
	slot, clock := ring.HashKey(key), r.advanceClock()
	r.ownWriteClocks[getOwnWriteBucket(slot)], r.findRoute(slot).ownWriteClock = clock, clock
}

func getOwnWriteBucket(slot ring.Slot) int { return int(slot) / (ring.SlotCount / ownWriteBucketCount) }

// getOwnWriteClock returns a clock that is no earlier than the last own write to key.
func (r *Reader) getOwnWriteClock(key string) uint64 {
	if r.ownWriteClocks == nil {
		return 0
	}
	return r.ownWriteClocks[getOwnWriteBucket(ring.HashKey(key))]
}

func (r *Reader) advanceClock() uint64 {
	r.clock++
	return r.clock
}

// HandleMessage implements session.Listener.
func (r *Reader) HandleMessage(id ring.NodeID, message wire.Message) bool {
	switch message := message.(type) {
	case *wire.FeedBatch:
		r.handleBatch(id, message)
	case *wire.FeedValue:
		r.handleValue(id, message)
	case *wire.WatchLimit:
		r.handleWatchLimit(id, message)
	case *wire.ReadReply:
		r.handleReadReply(id, message)
	default:
		return false
	}
	return true
}

// HandleDisconnect implements session.Listener.
func (r *Reader) HandleDisconnect(id ring.NodeID) {
	for _, current := range r.routes {
		current.forgetConnection(id)
	}
	if lost := r.sourcesByID[id]; lost != nil {
		r.leaveSource(lost)
	}
	for _, open := range listInOrder(r.attempts) {
		if open.node == id && r.attempts[open.requestID] != nil {
			open.call.handleFailure(open, fmt.Errorf("node %d %w", id, errDisconnected))
		}
	}
}

// HandleSuspicion implements session.Listener.
func (r *Reader) HandleSuspicion(id ring.NodeID) {
	for _, open := range listInOrder(r.attempts) {
		if open.node == id {
			open.call.task.Defer()
		}
	}
}

// HandleRing implements session.Listener.
func (r *Reader) HandleRing(previous, current *ring.Ring) {
	isNewIncarnation := previous != nil && current.Incarnation != r.incarnation
	r.incarnation = current.Incarnation
	if r.updateRoutes() {
		for _, v := range r.views {
			v.repartition()
		}
	}
	if isNewIncarnation {
		r.incarnationTime = r.loop.Now()
		for _, changed := range r.routes {
			changed.otherSourceClock = r.advanceClock()
		}
		for _, v := range r.views {
			v.discardVersions()
		}
	}
	for _, open := range listInOrder(r.calls) {
		if open.route.IsReplaced() || isNewIncarnation {
			open.restart()
		}
	}
}

// listInOrder returns the values of a map in key order.
func listInOrder[T any](values map[uint64]T) []T {
	ordered := make([]T, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		ordered = append(ordered, values[key])
	}
	return ordered
}
