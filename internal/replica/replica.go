// Package replica keeps a node's ranges identical to its neighbors' copies.
//
// Each key is a Paxos register whose leader is the key's owner. A write enters at
// an origin (writer_requests.go, proposal.go), is sent (exchange.go) to a second
// voter (vote.go), and is saved (append.go) once both hold it durably.
//
// Independently, each replica pulls its neighbors' change logs (stream.go,
// source.go, merge.go), which repairs whatever the write path missed and gives the
// barriers (barrier.go) that reads rely on.
//
// A Replica is a deterministic state machine; all calls run on its loop.
package replica

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/latency"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/storage"
	"github.com/helmsgate/ringkv/internal/wire"
)

// Host is the rest of the node.
type Host interface {
	// AdoptRing receives a ring from a neighbor.
	AdoptRing(received *ring.Ring)
	// InvalidateDisk receives evidence that the disk was rolled back.
	InvalidateDisk(cause error)
	// HandleSaved reports a new saved record in a range where this node votes.
	HandleSaved(slot ring.Slot, key string)
	// HandleSuspicion reports a voter that has stopped answering, or this node if it is cut off or its disk stalls.
	HandleSuspicion(suspect ring.NodeID)
	// HandleProgress reports that a range has caught up in its epoch.
	HandleProgress()
}

// Config holds a replica's environment and tuning. A zero tuning field takes its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	Store   *storage.Store
	Host    Host
	Logger  *slog.Logger

	// TickInterval is the resolution of all timeouts while the log changes.
	TickInterval time.Duration
	// ActivePullInterval and IdlePullInterval separate pulls, and so barriers.
	ActivePullInterval, IdlePullInterval time.Duration
	// SuspicionTimeout is the least silence after which a neighbor is suspected.
	SuspicionTimeout time.Duration
	// RequestTimeout ends a proposal or a barrier that has no quorum.
	RequestTimeout time.Duration
	// RecoveryDelay is the least age at which a voter settles a pending record itself.
	RecoveryDelay time.Duration
	// PurgeDelay is the least age of a tombstone that is purged.
	PurgeDelay time.Duration
	// ComparisonInterval separates background digest comparisons of a range.
	ComparisonInterval time.Duration
	// BatchKeyCount limits the keys of one pull reply or resync page.
	BatchKeyCount int
	// CreditBytes limits the proposals that a neighbor has not stored yet.
	CreditBytes int
}

func (c *Config) applyDefaults() {
	c.TickInterval = cmp.Or(c.TickInterval, 5*time.Millisecond)
	c.ActivePullInterval = cmp.Or(c.ActivePullInterval, 20*time.Millisecond)
	c.IdlePullInterval = cmp.Or(c.IdlePullInterval, 200*time.Millisecond)
	c.SuspicionTimeout = cmp.Or(c.SuspicionTimeout, 15*time.Millisecond)
	c.RequestTimeout = cmp.Or(c.RequestTimeout, time.Second)
	c.RecoveryDelay = cmp.Or(c.RecoveryDelay, 100*time.Millisecond)
	c.PurgeDelay = cmp.Or(c.PurgeDelay, 10*time.Second)
	c.ComparisonInterval = cmp.Or(c.ComparisonInterval, 10*time.Minute)
	c.BatchKeyCount = cmp.Or(c.BatchKeyCount, 1024)
	c.CreditBytes = cmp.Or(c.CreditBytes, 8<<20)
}

// Stats holds counters since the start of the process, and two gauges.
type Stats struct {
	// WritesSaved and Prepares count the proposals that this node originated and completed.
	WritesSaved, Prepares uint64
	// SaveLatency holds the time from append to saved of WritesSaved.
	SaveLatency latency.Histogram
	// WritesRefused counts the writes that this node did not append.
	WritesRefused uint64
	// Recoveries counts the pending records that this node began to settle.
	Recoveries uint64
	// Resyncs counts the resyncs begun because a cursor was missing or lost.
	Resyncs uint64
	// ResyncedBytes and FetchedBytes count the value bytes fetched by resyncs and after pulls.
	ResyncedBytes, FetchedBytes uint64
	// DroppedKeys counts the keys that one-way resyncs removed.
	DroppedKeys uint64
	Purges      uint64
	// RepairedValues counts the corrupt values replaced from a neighbor.
	RepairedValues uint64
	// TranslatedCursors counts the cursors adopted from a copy's source.
	TranslatedCursors uint64
	// Suspicions counts the times that a neighbor fell silent.
	Suspicions uint64
	// OpenProposals is the number of proposals that wait for a quorum.
	OpenProposals int
	// MaxCursorDistance is the most entries by which a cursor trails a neighbor's log.
	MaxCursorDistance uint64
}

// Replica is the replication state of one node.
type Replica struct {
	config Config
	loop   eventloop.Loop
	store  *storage.Store
	host   Host
	stats  Stats
	// startTime is the loop time of New.
	startTime time.Duration

	ring   *ring.Ring
	self   ring.NodeID
	diskID uint64
	// ranges holds the ranges in which this node votes or learns, in slot order.
	ranges []*rangeState
	// retainedSpans covers every slot of which the store may hold keys.
	retainedSpans []ring.Span

	peers             []*peer
	peersByConnection map[eventloop.Connection]*peer
	verification      verification
	diskWait          diskWait
	writerEpochs      map[string]uint64

	// proposals holds the proposal with ID firstProposalID+i at index i, or nil
	// once that proposal has ended.
	proposals       deque.Deque[*proposal]
	firstProposalID uint64
	// Proposals up to syncingID are covered by a Sync, and those up to durableID are durable.
	syncingID, durableID uint64
	openProposalBytes    int
	isFlushScheduled     bool
	flushCallback        func()
	holders              holderTable
	recoveringKeys       map[string]bool
	corruptValues        []corruptValue

	// sequence is a logical clock that orders events of equal time, and numbers requests.
	sequence uint64
	// savedProgress is the encoding last stored by saveProgress.
	savedProgress []byte

	timer eventloop.Timer
	// isTickFast says that timer runs at TickInterval, until activeUntil.
	isTickFast                                     bool
	activeUntil, lastTick, nextPull, nextSlowCheck time.Duration
	// lastClientWrite is the time of the tick before the last write that this node saved, or zero.
	lastClientWrite time.Duration
	lastHead        record.Position
}

// New returns a replica with no ring.
func New(config Config) *Replica {
	config.applyDefaults()
	r := &Replica{
		config: config, loop: config.Loop, store: config.Store, host: config.Host,
		retainedSpans:     []ring.Span{allSlots},
		peersByConnection: map[eventloop.Connection]*peer{},
		recoveringKeys:    map[string]bool{},
		firstProposalID:   1,
		startTime:         config.Loop.Now(),
		lastTick:          config.Loop.Now(),
	}
	r.flushCallback = r.flush
	r.loadWriterEpochs()
	r.timer = r.loop.After(config.IdlePullInterval, r.tick)
	return r
}

// Close ends all activity.
func (r *Replica) Close() {
	r.timer.Stop()
	r.isTickFast = true // No later event restarts the timer.
	for _, state := range r.ranges {
		state.isClosed = true
	}
	r.ranges = nil
	for _, neighbor := range r.peers {
		r.disconnect(neighbor)
	}
	r.peers = nil
}

// GetRing returns the adopted ring, or nil.
func (r *Replica) GetRing() *ring.Ring { return r.ring }

// GetStats returns the current counters.
func (r *Replica) GetStats() Stats {
	stats := r.stats
	for _, state := range r.ranges {
		for _, s := range state.streams {
			if head := s.peer.witness.Position.Entry; head > s.cursor.Entry {
				stats.MaxCursorDistance = max(stats.MaxCursorDistance, head-s.cursor.Entry)
			}
		}
	}
	return stats
}

// HandleMessage handles a message from a neighbor, or a writer's request. It
// reports whether the message was one of those.
func (r *Replica) HandleMessage(connection eventloop.Connection, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Write:
		r.handleWrite(connection, m)
	case *wire.Prepare:
		r.handlePrepare(connection, m)
	case *wire.Fence:
		r.handleFence(connection, m)
	case *wire.ListOwned:
		r.handleListOwned(connection, m)
	case *wire.PeerHello:
		r.handlePeerHello(connection, m)
	default:
		neighbor := r.peersByConnection[connection]
		if neighbor == nil {
			return false
		}
		r.handlePeerMessage(neighbor, message)
	}
	return true
}

// HandleClose handles the end of any connection.
func (r *Replica) HandleClose(connection eventloop.Connection) {
	if neighbor := r.peersByConnection[connection]; neighbor != nil {
		r.disconnect(neighbor)
		r.markActive()
	}
}

func (r *Replica) takeSequence() uint64 {
	r.sequence++
	return r.sequence
}

// drawDuration returns a random duration from low up to high.
func (r *Replica) drawDuration(low, high time.Duration) time.Duration {
	return eventloop.DrawDuration(r.loop, low, high)
}

// markActive switches to the fast tick, which an idle node does without.
func (r *Replica) markActive() {
	now := r.loop.Now()
	r.activeUntil = now + 2*r.config.IdlePullInterval
	if !r.isTickFast {
		r.isTickFast, r.lastTick = true, now
		r.nextPull = min(r.nextPull, now+r.config.ActivePullInterval)
		r.timer.Stop()
		r.timer = r.loop.After(r.config.TickInterval, r.tick)
	}
}

// tick runs every timeout.
func (r *Replica) tick() {
	now := r.loop.Now()
	expectedInterval := r.config.IdlePullInterval
	if r.isTickFast {
		expectedInterval = r.config.TickInterval
	}
	lateness := max(0, now-r.lastTick-expectedInterval)
	if head := r.store.GetHead(); head != r.lastHead {
		r.lastHead, r.activeUntil = head, now+2*r.config.IdlePullInterval
	}
	tickInterval, pullInterval := r.config.IdlePullInterval, r.config.IdlePullInterval
	if r.isTickFast = now < r.activeUntil; r.isTickFast {
		tickInterval, pullInterval = r.config.TickInterval, r.config.ActivePullInterval
	}
	r.lastTick, r.timer = now, r.loop.After(tickInterval, r.tick)
	if r.ring == nil {
		return
	}

	r.checkPeers(now, lateness)
	r.checkDisk(now, lateness)
	r.checkVerification()
	r.expireProposals(now)
	isPullDue := now >= r.nextPull
	if isPullDue {
		r.nextPull = now + pullInterval - r.config.TickInterval/2
	}
	for _, state := range r.ranges {
		r.replaceSilentSource(state, now)
		for _, s := range state.streams {
			s.isPullDue = s.isPullDue || isPullDue
			r.advanceStream(s)
		}
		r.advanceBarriers(state)
		r.recoverRecords(state, now)
		r.purgeTombstones(state, now)
	}
	if now >= r.nextSlowCheck {
		r.nextSlowCheck = now + r.config.IdlePullInterval - r.config.TickInterval/2
		r.saveProgress()
		r.repairValues()
		r.startDueComparisons(now)
	}
}
