// Package paxos is the write path. Each key is a Paxos register whose leader is the key's owner.
//
// A write enters at an origin, which appends and proposes it. One Exchange for each batch takes it to the other voters.
// It is saved once any two voters hold it durably. A Voter only joins the modules, each of which imports only later rows:
//
//	origin       checks the requests of writers, and answers them
//	listing      lists a writer's keys, and settles open promises
//	expiry       deletes the keys that are due
//	recovery     settles overdue pending records
//	transaction  completes or aborts interrupted commits
//	proposer     runs both phases, and counts the votes
//	acceptor     votes, and learns which accepted records are saved
//	staging      sends large values ahead of their proposals
//	reservation  keeps rival writers from starving each other
//	register     appends records, and marks them saved
//	exchange     batches the messages to each neighbor, within its credit
//	fence        holds the lowest accepted epoch of each writer name
//	timeouts     adapts the timeouts to the disks and links
package paxos

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/acceptor"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/expiry"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/listing"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/origin"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/recovery"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/reservation"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// Config holds a Voter's environment and tuning. See replica.Config.
type Config struct {
	Node   *role.Node
	Fences *fence.Table
	// RunBarrier is replica.Replica.RunBarrier.
	RunBarrier func(slot ring.Slot, done func(isCompleted bool))

	// PromiseTimeout is the least age at which an open promise is settled without a listing.
	PromiseTimeout time.Duration

	RequestTimeout, RecoveryDelay          time.Duration
	BatchKeyCount, CreditBytes, StageBytes int
}

// Stats holds counters since the start of the process, and two gauges.
type Stats struct {
	// WritesSaved and Prepares count the proposals that this node originated and completed.
	WritesSaved, Prepares uint64
	// SaveLatency holds the time from append to saved of WritesSaved.
	SaveLatency latency.Histogram
	// WritesRefused counts the writes that this node did not append.
	WritesRefused uint64
	// Recoveries counts the pending records and open promises that this node began to settle.
	Recoveries uint64
	// Expiries counts the keys that this node deleted for their TTL or their ephemeral owner.
	Expiries uint64
	// CommitsCompleted and CommitsAborted count the interrupted commits whose outcome this node began to write.
	CommitsCompleted, CommitsAborted uint64
	// OpenProposals is the number of proposals that wait for a quorum.
	OpenProposals int
	// OverdueKeys is the number of keys, in the ranges in which this node votes, that were due to expire expiry.OverdueDelay ago.
	OverdueKeys int
}

// Voter is a node's proposer and acceptor, for all its ranges.
type Voter struct {
	node         *role.Node
	timeouts     *timeouts.Estimator
	channels     *exchange.Set
	registers    *register.Store
	reservations *reservation.Table
	stager       *staging.Stager
	acceptor     *acceptor.Acceptor
	proposer     *proposer.Proposer
	recoverer    *recovery.Recoverer
	expirer      *expiry.Expirer
	lister       *listing.Lister
	origin       *origin.Origin

	// syncs holds each Sync that has not ended.
	syncs        deque.Deque[syncPoint]
	syncCallback func()
}

// New returns a Voter with no range.
func New(config Config) *Voter {
	node := config.Node
	v := &Voter{node: node, timeouts: timeouts.New(node, config.RequestTimeout, config.RecoveryDelay)}
	v.syncCallback = v.handleSync
	v.channels = exchange.New(exchange.Config{
		Node: node, CreditBytes: config.CreditBytes, OnFlush: v.flushBatch, GetDurableID: func() uint64 { return v.proposer.GetDurableID() },
	})
	v.registers = register.New(node, config.RunBarrier)
	v.reservations = reservation.New(node.Loop, v.registers, v.timeouts)
	v.stager = staging.New(node, staging.Config{StageBytes: config.StageBytes, CreditBytes: config.CreditBytes, RecoveryDelay: config.RecoveryDelay})
	v.acceptor = acceptor.New(acceptor.Config{
		Node: node, Channels: v.channels, Registers: v.registers, Fences: config.Fences, Reservations: v.reservations, Stager: v.stager,
		RequestTimeout: config.RequestTimeout, OnRecoveryPromise: func(state *role.Range, key string) { v.recoverer.YieldRecovery(state, key) },
	})
	v.proposer = proposer.New(proposer.Config{
		Node: node, Channels: v.channels, Registers: v.registers, Reservations: v.reservations, Stager: v.stager, Timeouts: v.timeouts,
	})
	v.recoverer = recovery.New(recovery.Config{
		Node: node, Channels: v.channels, Registers: v.registers, Stager: v.stager, Proposer: v.proposer, Timeouts: v.timeouts,
		BatchKeyCount: config.BatchKeyCount, RecoveryDelay: config.RecoveryDelay,
	})
	v.expirer = expiry.New(expiry.Config{
		Node: node, Channels: v.channels, Fences: config.Fences, Proposer: v.proposer, Recoverer: v.recoverer, Timeouts: v.timeouts,
		RecoveryDelay: config.RecoveryDelay,
	})
	v.lister = listing.New(listing.Config{
		Node: node, Fences: config.Fences, Reservations: v.reservations, Proposer: v.proposer, Recoverer: v.recoverer, Timeouts: v.timeouts,
		BatchKeyCount: config.BatchKeyCount, PromiseTimeout: config.PromiseTimeout,
	})
	v.origin = origin.New(origin.Config{
		Node: node, Registers: v.registers, Fences: config.Fences, Reservations: v.reservations, Stager: v.stager, Proposer: v.proposer,
		Recoverer: v.recoverer, RunBarrier: config.RunBarrier,
	})
	return v
}

// GetStats returns the current counters.
func (v *Voter) GetStats() Stats {
	proposals, recoveries, expiries := v.proposer.GetStats(), v.recoverer.GetStats(), v.expirer.GetStats()
	return Stats{
		WritesSaved: proposals.WritesSaved, Prepares: proposals.Prepares, SaveLatency: proposals.SaveLatency, OpenProposals: proposals.OpenProposals,
		WritesRefused: v.origin.GetRefusedCount(), Expiries: expiries.Expiries, OverdueKeys: expiries.OverdueKeys,
		Recoveries: recoveries.Recoveries, CommitsCompleted: recoveries.CommitsCompleted, CommitsAborted: recoveries.CommitsAborted,
	}
}

// HandleForceAcquire runs both phases for a writer.
func (v *Voter) HandleForceAcquire(connection eventloop.Connection, request *wire.ForceAcquire) {
	v.origin.HandleForceAcquire(connection, request)
}

// HandleFence makes the node refuse the lower epochs of a writer's name.
func (v *Voter) HandleFence(connection eventloop.Connection, request *wire.Fence) {
	v.lister.HandleFence(connection, request)
}

// HandleOpenFences is HandleFence for the writers of one round of the controller leader.
func (v *Voter) HandleOpenFences(connection eventloop.Connection, request *wire.OpenFences) {
	v.lister.HandleOpenFences(connection, request)
}

// AddRoutes makes router pass the writers' reads to the voter. They need no admission.
func (v *Voter) AddRoutes(router *eventloop.Router) {
	eventloop.AddRoute(router, v.lister.HandleListOwned)
	eventloop.AddRoute(router, v.origin.HandleReadHeaders)
}

// GetRequestTimeout returns the time after which a proposal or a barrier has no quorum.
func (v *Voter) GetRequestTimeout() time.Duration { return v.timeouts.GetRequestTimeout() }

// GetNeighborSyncTime returns the longest recent sync of the neighbor whose disk is the fastest.
func (v *Voter) GetNeighborSyncTime() time.Duration { return v.channels.GetNeighborSyncTime() }

// HandleRanges adopts the ranges of the node.
func (v *Voter) HandleRanges() {
	v.registers.HandleRanges()
	v.acceptor.HandleRanges()
	v.proposer.HandleRanges()
	v.recoverer.HandleRanges()
	v.expirer.HandleRanges()
	v.lister.HandleRanges()
	// The end of a proposal may call any module, so all of them have the new ranges first.
	v.proposer.RestartProposals()
}

// HandleTick runs the timeouts of proposals and pending records. wasPaused says that the process has not run for a while.
func (v *Voter) HandleTick(now time.Duration, wasPaused bool) {
	v.registers.HandleTick(now)
	if wasPaused {
		// The samples measure the pause, not the disk or the network.
		v.timeouts.ResetProposalTime()
	}
	v.stager.AdvanceStages()
	v.acceptor.HandleTick(now)
	v.proposer.ExpireProposals(now)
	v.reservations.RemoveExpired(now)
	for _, state := range v.proposer.ListRanges() {
		v.recoverer.RecoverRecords(state, now)
		v.lister.SettlePromises(state, now)
	}
	v.expirer.ExpireKeys(now)
}
