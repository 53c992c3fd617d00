// Package replica is a node's part in the ranges of the ring. It adopts rings (ranges.go),
// decides whether the disk may vote (verification.go), and joins four parts:
//
//   - paxos saves writes on a quorum.
//   - antientropy pulls the neighbors' change logs, which repairs whatever paxos missed.
//   - barrier tells reads how recent the exposed records are.
//   - peer holds the connections to the neighbors.
//
// They share the state in package role. A Replica is a deterministic state machine; all calls run on its loop.
package replica

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/node/replica/antientropy"
	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/disk"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Host is the rest of the node.
type Host interface {
	// AdoptRing receives a ring from a neighbor.
	AdoptRing(received *ring.Ring)
	// InvalidateDisk receives evidence that the disk was rolled back.
	InvalidateDisk(cause error)
	// HandleSaved reports a new saved record in a range where this node votes. handle may be zero.
	HandleSaved(slot ring.Slot, key string, handle storage.Handle)
	// HandleTransactionalSaved takes its place for a transactional record.
	HandleTransactionalSaved(slot ring.Slot, key string)
	// HandleSuspicion reports a voter that has stopped answering, or this node if it is cut off or its disk stalls.
	HandleSuspicion(suspect ring.NodeID)
	// HandleProgress reports that a range has caught up in its epoch.
	HandleProgress()
	// IsFullyFenced reports whether no range can save a write of owner. isFenced says whether this node refuses them.
	IsFullyFenced(owner record.Writer, isFenced bool) bool
	// ResolveAddress returns the address of a member, which may be newer than that in the ring.
	ResolveAddress(id ring.NodeID) string
}

// Config holds a replica's environment and tuning. A zero tuning field takes its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	Store   *storage.Store
	Host    Host
	Logger  *slog.Logger
	// OnReply, unless nil, sees the connection of each reply to a writer.
	OnReply func(eventloop.Connection)
	// ExchangeWatchRoom, unless nil, is feed.Feed.ExchangeWatchRoom.
	ExchangeWatchRoom func(neighborRoom int) (ownRoom int)
	// Address is the advertised address.
	Address string

	// TickInterval is the resolution of all timeouts while the log changes.
	TickInterval time.Duration
	// ActivePullInterval and IdlePullInterval separate pulls, and so barriers.
	ActivePullInterval, IdlePullInterval time.Duration
	// SuspicionTimeout is the least silence after which a neighbor is suspected.
	SuspicionTimeout time.Duration
	// RequestTimeout is the least time after which a proposal or a barrier has no quorum.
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
	// Admission limits the requests of writers.
	Admission admission.Limits
	// StageBytes is the size above which a value reaches the other voters before it is proposed.
	StageBytes int
}

// promiseTimeoutMultiple times PurgeDelay is paxos.Config.PromiseTimeout. It bounds the time between the two phases of a slow writer.
const promiseTimeoutMultiple = 3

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
	c.StageBytes = cmp.Or(c.StageBytes, wire.BulkValueBytes)
}

type (
	writeStats       = paxos.Stats
	admissionStats   = admission.Stats
	antiEntropyStats = antientropy.Stats
)

// Stats holds the counters and gauges of a replica's parts.
type Stats struct {
	writeStats
	admissionStats
	antiEntropyStats
	// Suspicions counts the times that a neighbor stopped answering.
	Suspicions uint64
}

// Replica is the replication state of one node.
type Replica struct {
	config    Config
	node      role.Node
	fences    *fence.Table
	voter     *paxos.Voter
	admission *admission.Controller
	engine    *antientropy.Engine
	// startTime is the loop time of New.
	startTime time.Duration
	diskID    uint64
	// retainedSpans covers every slot of which the store may hold keys.
	retainedSpans []ring.Span
	verification  verification
	ticker        ticker
}

// New returns a replica with no ring.
func New(config Config) *Replica {
	config.applyDefaults()
	r := &Replica{config: config, retainedSpans: []ring.Span{allSlots}, startTime: config.Loop.Now()}
	r.node = role.Node{
		Loop: config.Loop, Store: config.Store, Clock: barrier.Clock{Loop: config.Loop},
		OnSaved: config.Host.HandleSaved, OnTransactionalSaved: config.Host.HandleTransactionalSaved, MarkActive: r.markActive,
		Disk: disk.NewMonitor(disk.Config{
			Loop: config.Loop, Store: config.Store, RequestTimeout: config.RequestTimeout, MinOverdueWait: config.SuspicionTimeout + 2*config.TickInterval,
		}),
		Peers: peer.NewSet(peer.Config{
			Loop: config.Loop, Network: config.Network, Logger: config.Logger, Handler: peerHandler{r},
			Address: config.Address, ResolveAddress: config.Host.ResolveAddress,
			SuspicionTimeout: config.SuspicionTimeout, RequestTimeout: config.RequestTimeout, RetryInterval: config.IdlePullInterval,
		}),
	}
	r.fences = fence.Load(fence.Config{Node: &r.node, IsFullyFenced: config.Host.IsFullyFenced, BatchKeyCount: config.BatchKeyCount})
	r.voter = paxos.New(paxos.Config{
		Node: &r.node, Fences: r.fences, RunBarrier: r.RunBarrier,
		RequestTimeout: config.RequestTimeout, RecoveryDelay: config.RecoveryDelay, PromiseTimeout: promiseTimeoutMultiple * config.PurgeDelay,
		BatchKeyCount: config.BatchKeyCount, CreditBytes: config.CreditBytes, StageBytes: config.StageBytes,
	})
	r.admission = admission.New(config.Loop, r.voter, config.Admission)
	r.admission.OnReply = config.OnReply
	r.engine = antientropy.New(antientropy.Config{
		Node: &r.node, WritePath: r.voter, Logger: config.Logger, OnCaughtUp: config.Host.HandleProgress, OnSourceChange: r.updateRelations,
		OnRestored:   r.checkVerification,
		TickInterval: config.TickInterval, ActivePullInterval: config.ActivePullInterval, IdlePullInterval: config.IdlePullInterval,
		RequestTimeout: config.RequestTimeout, PurgeDelay: config.PurgeDelay, ComparisonInterval: config.ComparisonInterval,
		BatchKeyCount: config.BatchKeyCount,
	})
	r.startTicker()
	return r
}

// Close ends all activity.
func (r *Replica) Close() {
	r.stopTicker()
	for _, state := range r.node.Ranges {
		state.IsClosed = true
		state.Barriers.TakeWaiters()
	}
	r.node.Ranges = nil
	r.node.Peers.SetRelations(func(*peer.Peer) peer.Relation { return peer.RelationNone })
}

// GetRing returns the adopted ring, or nil.
func (r *Replica) GetRing() *ring.Ring { return r.node.Ring }

// GetStats returns the current counters.
func (r *Replica) GetStats() Stats {
	return Stats{r.voter.GetStats(), r.admission.GetStats(), r.engine.GetStats(), r.node.Peers.GetSuspicionCount()}
}

// AddRoutes makes router pass writers' requests and neighbors' messages to the replica.
func (r *Replica) AddRoutes(router *eventloop.Router) {
	r.voter.AddRoutes(router)
	router.AddRoutes(wire.Kind.IsReplication, r.node.Peers.HandleMessage)
	router.AddRouteForAll(r.node.Peers.HandleMessage, new(wire.RingUpdate), new(wire.Refusal))
}

// HandleWrite runs phase 2 for a writer, once admission lets it.
func (r *Replica) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	r.admission.HandleWrite(connection, request)
}

// HandlePrepare runs phase 1 for a writer, once admission lets it.
func (r *Replica) HandlePrepare(connection eventloop.Connection, request *wire.Prepare) {
	r.admission.HandlePrepare(connection, request)
}

// HandleWindowRequest is [admission.Controller.HandleWindowRequest].
func (r *Replica) HandleWindowRequest(connection eventloop.Connection, request *wire.WindowRequest) {
	r.admission.HandleWindowRequest(connection, request)
}

// GetIdleWindow is [admission.Controller.GetIdleWindow].
func (r *Replica) GetIdleWindow(clientCount int) int { return r.admission.GetIdleWindow(clientCount) }

// HandleForceAcquire runs both phases for a writer. The voter bounds such requests itself, so they bypass admission.
func (r *Replica) HandleForceAcquire(connection eventloop.Connection, request *wire.ForceAcquire) {
	r.voter.HandleForceAcquire(connection, request)
}

// HandleFence makes the node refuse the lower epochs of a writer's name.
func (r *Replica) HandleFence(connection eventloop.Connection, request *wire.Fence) {
	r.voter.HandleFence(connection, request)
}

// HandleOpenFences is HandleFence for the writers of one round of the controller leader.
func (r *Replica) HandleOpenFences(connection eventloop.Connection, request *wire.OpenFences) {
	r.voter.HandleOpenFences(connection, request)
}

// HandleClose handles the end of any connection.
func (r *Replica) HandleClose(connection eventloop.Connection) {
	r.admission.HandleClose(connection)
	r.node.Peers.HandleClose(connection, nil)
}

// FenceWriters makes this node, and through its neighbors every node, refuse each name of fences below the epoch that is listed with it.
func (r *Replica) FenceWriters(fences []record.Writer) { r.fences.FenceWriters(fences) }

// ForgetWriters is [fence.Table.ForgetWriters].
func (r *Replica) ForgetWriters(maxEpoch uint64, isForgettable func(record.Writer) bool, listOpen func(firstEpoch, lastEpoch uint64) []record.Writer) bool {
	return r.fences.ForgetWriters(maxEpoch, isForgettable, listOpen)
}

// GetWriterFence returns the lowest epoch of name that this node accepts, or zero if it has no entry, and the start of its last barrier.
// The node knows every fence that a quorum of every range had stored by then.
func (r *Replica) GetWriterFence(name string) (epoch uint64, completeAt time.Duration) {
	for _, state := range r.node.Ranges {
		start, _ := r.GetBarrierStart(state.First)
		completeAt = max(completeAt, start)
	}
	return r.fences.GetEntry(name), completeAt
}

// HandleCorruptValue replaces the stored values of key with a neighbor's.
func (r *Replica) HandleCorruptValue(key string) { r.engine.HandleCorruptValue(key) }

// ListUnreadableKeys returns the keys whose values keep a range from getting a second voter.
func (r *Replica) ListUnreadableKeys() []string { return r.engine.ListUnreadableKeys() }

// DeleteUnreadableKeys deletes and returns the subset of keys that ListUnreadableKeys would return, where this node is the sole voter.
func (r *Replica) DeleteUnreadableKeys(keys []string) []string {
	return r.engine.DeleteUnreadableKeys(keys)
}

// PaceExportRead is antientropy.Engine.PaceExportRead.
func (r *Replica) PaceExportRead(start func(done func()) (keyCount, valueBytes int)) {
	r.engine.PaceExportRead(start)
}

// StartRepair compares the ranges that overlap span with their other voters, and merges what differs.
func (r *Replica) StartRepair(span ring.Span) { r.engine.StartRepair(span) }

// GetBarrierStart returns the loop time before which every saved write of slot is
// exposed. isServing is false if this node must not answer reads of slot.
func (r *Replica) GetBarrierStart(slot ring.Slot) (start time.Duration, isServing bool) {
	state := role.FindSlot(r.node.Ranges, slot)
	if state == nil || !state.CanVote() {
		return 0, false
	}
	start = state.Barriers.GetStart().Time
	return start, start != 0
}

// RunBarrier calls done(true) once this node exposes every write to slot that was
// saved before the call, or done(false) if it is no voter or has no quorum.
func (r *Replica) RunBarrier(slot ring.Slot, done func(isCompleted bool)) {
	r.addWaiter(barrier.Waiter{Slot: slot, Deadline: r.node.Loop.Now() + r.voter.GetRequestTimeout(), Done: done})
}

func (r *Replica) addWaiter(waiter barrier.Waiter) {
	state := role.FindSlot(r.node.Ranges, waiter.Slot)
	if state == nil || !state.IsVoter || !state.Barriers.AddWaiter(waiter) {
		r.node.Loop.Defer(func() { waiter.Done(false) })
		return
	}
	r.markActive()
	r.node.Loop.Defer(func() { r.engine.HandleWaiter(state) })
}
