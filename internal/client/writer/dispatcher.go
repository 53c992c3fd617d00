// Package writer is the client's write side: ownership, versions, coalescing,
// retries and hedging.
//
// An Operation enters at [Writer.Submit] and joins its key's queue (queue.go). If the key has no generation (keys.go), the
// queue runs phase 1 (prepare.go). It then forms one record for its leading operations (batch.go), and sends that (attempt.go) to
// the voter that package router chooses. The reply completes them (acknowledgement.go). A commit spans several queues (commit.go).
//
// The queues use these modules, of which none imports this package:
//
//   - ownership: whether a write may replace the newest record, and what became of one without a reply
//   - retry: hedges, retries, and the backoff among rivals
//   - flow: outstanding requests, the nodes' windows, and waiting keys
//   - epoch: the open, lease, fences and close of a name
//   - adoption and listing: the names that a writer has adopted, and the keys that it may own
//   - values: copies, compression and deltas, on the caller's goroutine
//   - pending: the memory of incomplete operations, and flushes
//   - outcome: the errors
//
// It is a deterministic state machine. Call every method on the loop, except
// [Writer.Reserve].
package writer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer/epoch"
	"github.com/helmsgate/ringkv/internal/client/writer/flow"
	"github.com/helmsgate/ringkv/internal/client/writer/listing"
	"github.com/helmsgate/ringkv/internal/client/writer/values"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/bufferpool"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Config configures a Dispatcher. A zero limit or duration selects its default.
type Config struct {
	Loop    eventloop.Loop
	Session *session.Session
	Router  *router.Router
	// Control opens, renews and closes the epochs of the writers.
	Control *control.Client
	// OnSaved, if set, receives each saved record and the time at which its version
	// was first sent. The operations complete when it calls done. It must not retain the value.
	OnSaved func(saved record.Record, startTime time.Duration, done func())
	// OnCommitted takes its place for the records of a commit.
	OnCommitted func(records []record.Record, startTime time.Duration, done func())
	// ObserveRefusal, if set, sees each refusal that tells a call that began at startTime whether key has a value. Unless it returns nil, the answer waits for hasReached.
	ObserveRefusal func(key string, newest *record.Header, startTime time.Duration) (hasReached func() bool)

	// RequestTimeout (10 s) is the least age at which a request that a live node ignores counts as lost.
	RequestTimeout time.Duration
	// FenceTimeout (1 s) bounds the wait of OpenWriter for the nodes that it does not need, and separates two checks of a writer's epoch.
	FenceTimeout time.Duration
	// MaxOwnFences (8) is the number of nodes past which OpenWriter leaves its fences to the controller's leader.
	MaxOwnFences int
	// MaxCreateAge (30 minutes) is the age from which a call without IfAbsent creates no key. It is at most half of the nodes' tombstone retention.
	MaxCreateAge time.Duration
	// MaxWindow (16 MiB) bounds the window that a node grants for one lane.
	MaxWindow int
	// MinOmittedAnchorBytes is by default record.MinOmittedAnchorBytes.
	MinOmittedAnchorBytes int
}

// Stats is a snapshot of a Dispatcher's counters.
type Stats struct {
	// SavedWrites and FailedWrites count operations. CoalescedWrites is the part of
	// SavedWrites for which a later operation's record was sent.
	SavedWrites, FailedWrites, CoalescedWrites uint64
	// SaveLatency holds the time from Submit to the result of SavedWrites.
	SaveLatency latency.Histogram
	// Prepares counts phase 1 requests.
	Prepares uint64
	// Hedges counts requests sent while an earlier attempt was outstanding.
	Hedges uint64
	// Retries counts attempts that were refused or lost.
	Retries uint64
	// SentValueBytes counts the values in all attempts: compressed, without omitted anchors, and with the keys of a commit's further members.
	SentValueBytes      uint64
	OutstandingRequests int
	PendingBytes        int64
	HedgeDelay          time.Duration
}

// Dispatcher sends the requests of all Writers of one Session. They share its
// knowledge of the nodes and its limits.
type Dispatcher struct {
	config  Config
	loop    eventloop.Loop
	session *session.Session
	router  *router.Router
	writers []*Writer
	// nameless runs each Proposal. It has no epoch to check or announce, and is not in writers.
	nameless    *Writer
	requests    *flow.Table
	epochs      *epoch.Registry
	listBackoff listing.Backoff
	// supersededBytes is the size of the values that superseded operations keep.
	supersededBytes int64
	// sharedAnchors serves the writers with Options.SharesCachedKeys.
	sharedAnchors values.AnchorCache
	// idledKeyCount counts the keys that have become idle since the last limitSharedKeys.
	idledKeyCount int
	stats         Stats

	// These save allocations on the write path.
	freeQueues          bufferpool.FreeList[keyQueue]
	freeAcknowledgement *acknowledgement
	write               wire.Write
}

// maxFreeQueues bounds the free list of queues.
const maxFreeQueues = 4096

// NewDispatcher returns a Dispatcher that listens to config.Session.
func NewDispatcher(config Config) *Dispatcher {
	config.RequestTimeout = cmp.Or(config.RequestTimeout, 10*time.Second)
	config.FenceTimeout = cmp.Or(config.FenceTimeout, time.Second)
	config.MaxOwnFences = cmp.Or(config.MaxOwnFences, 8)
	config.MaxCreateAge = cmp.Or(config.MaxCreateAge, record.MinTombstoneRetention/2)
	config.MinOmittedAnchorBytes = cmp.Or(config.MinOmittedAnchorBytes, record.MinOmittedAnchorBytes)
	config.MaxWindow = cmp.Or(config.MaxWindow, 16<<20)
	d := &Dispatcher{config: config, loop: config.Loop, session: config.Session, router: config.Router}
	d.requests = flow.NewTable(flow.Config{
		Loop: d.loop, Session: d.session, Router: d.router, RequestTimeout: config.RequestTimeout, MaxWindow: config.MaxWindow,
		OnLost: func(attempt *flow.Request) { passReply(attempt, nil) }, IsAwaited: isAwaited,
	})
	d.epochs = epoch.NewRegistry(epoch.Config{Loop: d.loop, Session: d.session, Control: config.Control, Requests: d.requests, FenceTimeout: config.FenceTimeout, MaxOwnFences: config.MaxOwnFences})
	d.router.SetOrigins(d.requests)
	d.nameless = newWriter(d, d.epochs.NewNameless(), nil, Options{})
	d.session.AddListener(d)
	return d
}

// OpenWriter returns a Writer with a new epoch of name, as [epoch.Registry.Open] describes. The Session must have a ring.
func (d *Dispatcher) OpenWriter(name string, options Options, done func(*Writer, error)) (cancel func(cause error)) {
	return d.epochs.Open(name, options.getEpochOptions(), func(opened *epoch.Epoch, adoptions record.Adoptions, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		d.writers = append(d.writers, newWriter(d, opened, adoptions, options))
		done(d.writers[len(d.writers)-1], nil)
	})
}

// CountFailure follows a call that has ended with err. An unmet condition is an answer, and no failure.
func (d *Dispatcher) CountFailure(err error) {
	if !errors.Is(err, ErrExists) && !errors.Is(err, ErrNotFound) {
		d.stats.FailedWrites++
	}
}

// GetStats returns the current counters.
func (d *Dispatcher) GetStats() Stats {
	stats := d.stats
	stats.OutstandingRequests, stats.HedgeDelay = d.requests.GetRequestCount(), d.router.GetWriteHedgeDelay()
	for _, writer := range d.writers {
		stats.PendingBytes += writer.memory.GetUsedBytes()
	}
	return stats
}

// Close closes every Writer.
func (d *Dispatcher) Close() {
	d.requests.Close()
	d.closeWriters()
	// An open that awaits its confirmation succeeds here, with a closed epoch.
	d.epochs.Close()
	d.closeWriters()
	d.nameless.Stop(fmt.Errorf("client is %w", session.ErrClosed))
	d.nameless.failOperations()
}

func (d *Dispatcher) closeWriters() {
	for len(d.writers) > 0 {
		d.writers[0].Close()
	}
}

// HandleMessage implements session.Listener.
func (d *Dispatcher) HandleMessage(id ring.NodeID, message wire.Message) bool {
	var requestID uint64
	switch message := message.(type) {
	case *wire.WriteReply:
		requestID = message.RequestID
	case *wire.PrepareReply:
		requestID = message.RequestID
	case *wire.FenceReply:
		requestID = message.RequestID
	case *wire.ForceAcquireReply:
		requestID = message.RequestID
	case *wire.ReadHeadersReply:
		requestID = message.RequestID
	case *wire.ListOwnedReply:
		requestID = message.RequestID
	case *wire.ExtendedListOwnedReply:
		requestID = message.RequestID
	case *wire.OpenWriterReply:
		requestID = message.RequestID
	case *wire.WindowGrant:
		d.requests.HandleGrant(id, message)
		return true
	default:
		return false
	}
	if attempt := d.requests.HandleReply(id, requestID, message); attempt != nil {
		passReply(attempt, message)
		d.requests.FreeRequest(attempt)
	}
	return true
}

// passReply passes reply, or nil if attempt was lost, to the queue of its key.
func passReply(attempt *flow.Request, reply wire.Message) {
	if queue := attempt.Key.(*keyState).queue; queue != nil {
		queue.handleReply(attempt, reply)
	}
}

// HandleDisconnect implements session.Listener.
func (d *Dispatcher) HandleDisconnect(id ring.NodeID) {
	d.epochs.ScheduleAnnouncement(id)
	d.requests.HandleDisconnect(id)
}

// HandleSuspicion implements session.Listener.
func (d *Dispatcher) HandleSuspicion(ring.NodeID) {}

// HandleRing implements session.Listener. The keys of unchanged ranges keep their backoffs, and their turns for a window.
func (d *Dispatcher) HandleRing(previous, current *ring.Ring) {
	d.requests.PruneOrigins(current)
	d.listBackoff.PruneNodes(current)
	d.epochs.HandleRing(current)
	isChanged := current.ListChangedRanges(previous)
	if !slices.Contains(isChanged, true) {
		return
	}
	for _, writer := range append(slices.Clip(d.writers), d.nameless) {
		for _, queue := range writer.activeQueues.ListElements() {
			switch slot := queue.key.slot; {
			case !isChanged[current.FindRangeIndex(slot)]:
			case !queue.attempts.IsOutstanding():
				queue.Advance()
			case previous != nil && !slices.Equal(previous.FindRange(slot).Voters, current.FindRange(slot).Voters):
				// An attempt at a dead voter has backed off its hedges, and the range may just have regained its quorum.
				queue.attempts.RestartHedges(d.router, queue.getPhase(), d.loop.Now())
				queue.scheduleAttempt()
			}
		}
	}
}
