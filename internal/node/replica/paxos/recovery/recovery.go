// Package recovery settles pending records whose writer or origin has stopped. A voter runs both phases itself, and keeps the value and the owner.
//
// For example, A appends 4.2 for zone-1, B pulls it as pending, and A dies. After the recovery delay, B prepares generation 5
// with C, finds 4.2 as the newest record, and saves a copy of it in generation 5.
package recovery

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/staging"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/transaction"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// MaxConcurrentRecoveries limits the keys that a node settles at once.
	MaxConcurrentRecoveries = 256
	maxRecoveryBackoffShift = 3
)

// Config holds the modules that a Recoverer uses, and its tuning. See replica.Config.
type Config struct {
	Node          *role.Node
	Channels      *exchange.Set
	Registers     *register.Store
	Stager        *staging.Stager
	Proposer      *proposer.Proposer
	Timeouts      *timeouts.Estimator
	BatchKeyCount int
	RecoveryDelay time.Duration
}

// Stats is the recoverer's part of paxos.Stats.
type Stats struct {
	transaction.Stats
	Recoveries uint64
}

// Recoverer holds a node's running recoveries, for all its ranges.
type Recoverer struct {
	config       Config
	node         *role.Node
	loop         eventloop.Loop
	store        *storage.Store
	proposer     *proposer.Proposer
	timeouts     *timeouts.Estimator
	transactions *transaction.Recoverer

	ranges         []*rangeState
	recoveringKeys map[string]bool
	recoveryCount  uint64
}

// rangeState is the recoverer's state for one range epoch.
type rangeState struct {
	*proposer.Range
	// recoveryBackoffs has only keys that had a pending record, an open promise or another voter's recovery, at the last tick.
	recoveryBackoffs map[string]recoveryBackoff
}

// recoveryBackoff delays the recovery of a key whose attempts keep failing. Without it, two voters can
// preempt each other for ever, and one that always fails after its promise would shut out the others.
type recoveryBackoff struct {
	failureCount int
	// yieldedUntil ends the wait for another voter's recovery, and until that after a failure.
	yieldedUntil, until time.Duration
}

// New returns a Recoverer with no range.
func New(config Config) *Recoverer {
	node := config.Node
	return &Recoverer{
		config: config, node: node, loop: node.Loop, store: node.Store, proposer: config.Proposer, timeouts: config.Timeouts, recoveringKeys: map[string]bool{},
		transactions: transaction.NewRecoverer(transaction.Config{Store: node.Store, Registers: config.Registers, Stager: config.Stager, Proposer: config.Proposer}),
	}
}

// GetStats returns the current counters.
func (r *Recoverer) GetStats() Stats { return Stats{r.transactions.GetStats(), r.recoveryCount} }

// HandleRanges adopts the ranges of the node, which the proposer has adopted.
func (r *Recoverer) HandleRanges() {
	role.UpdateStates(&r.ranges, r.node.Ranges, func(current *role.Range) *rangeState {
		return &rangeState{Range: r.proposer.FindEpoch(current.Epoch), recoveryBackoffs: map[string]recoveryBackoff{}}
	})
}

// RecoverRecords starts the recoveries of a range's overdue records. The
// delay is drawn anew at each tick, so that two voters rarely preempt each other.
func (r *Recoverer) RecoverRecords(current *proposer.Range, now time.Duration) {
	state := role.FindEpoch(r.ranges, current.Epoch)
	maps.DeleteFunc(state.recoveryBackoffs, func(key string, backoff recoveryBackoff) bool {
		held, exists := r.store.Get(key)
		return (!exists || !register.IsUnsettled(held)) && now >= backoff.yieldedUntil
	})
	if !state.Barriers.HasUnsettled() || r.proposer.CheckOrigin(current) != wire.StatusOK {
		return
	}
	delay := r.timeouts.GetRecoveryDelay(now)
	if state.Barriers.HasWaiters() && state.HasSuspectedVoter() && !r.areDisksSlow(now) {
		// A view is failing over, and the origin is probably gone. Less than the time of a proposal would preempt live writers.
		delay = max(delay/8, r.timeouts.GetStepTime(now))
	}
	delay = r.StaggerDelay(current, delay)
	delay = eventloop.DrawDuration(r.loop, delay, delay*3/2)
	state.Barriers.ScanOverdue(now, delay, 4*r.config.BatchKeyCount, func(key string) bool { return r.TryRecovery(current, key, now) })
}

// areDisksSlow reports whether recent syncs of this node and of every neighbor took over RecoveryDelay.
// A healthy origin is then silent for long enough to be suspected.
func (r *Recoverer) areDisksSlow(now time.Duration) bool {
	return min(r.node.Disk.GetFinishedSyncTime(now), r.config.Channels.GetNeighborSyncTime()) > r.config.RecoveryDelay
}

// StaggerDelay makes the voters of state take turns, in the order of the voter list. For example, 100 ms becomes 100, 150 and 200 ms.
func (r *Recoverer) StaggerDelay(state *proposer.Range, delay time.Duration) time.Duration {
	return delay + delay*time.Duration(slices.Index(state.Voters, r.node.ID))/2
}

// TryRecovery starts a recovery of key, unless one is under way or must wait, and reports whether it did.
func (r *Recoverer) TryRecovery(current *proposer.Range, key string, now time.Duration) bool {
	state := role.FindEpoch(r.ranges, current.Epoch)
	if r.IsRecovering(current, key) || len(r.recoveringKeys) >= MaxConcurrentRecoveries || now < state.recoveryBackoffs[key].until {
		return false
	}
	r.recoverKey(state, key)
	return true
}

// YieldRecovery gives another voter's recovery of key, for which this voter has just promised, the time for both phases.
func (r *Recoverer) YieldRecovery(current *role.Range, key string) {
	state, now := role.FindEpoch(r.ranges, current.Epoch), r.loop.Now()
	backoff := state.recoveryBackoffs[key]
	backoff.yieldedUntil = now + 2*r.timeouts.GetRecoveryDelay(now)
	state.recoveryBackoffs[key] = backoff
}

// IsRecoveringLocally reports whether this voter is settling key.
func (r *Recoverer) IsRecoveringLocally(key string) bool { return r.recoveringKeys[key] }

// IsRecovering reports whether this voter or another is settling the pending record of key.
func (r *Recoverer) IsRecovering(current *proposer.Range, key string) bool {
	return r.recoveringKeys[key] || r.loop.Now() < role.FindEpoch(r.ranges, current.Epoch).recoveryBackoffs[key].yieldedUntil
}

// recoverKey runs both phases for key, keeping the value and owner that phase 1 returns. If that returns no record, it saves a tombstone.
func (r *Recoverer) recoverKey(state *rangeState, key string) {
	invariant.Check(!r.recoveringKeys[key], "key %q has two recoveries", key)
	r.recoveryCount++
	if held, _ := r.store.Get(key); held.GetNewest().IsIntent() {
		r.transactions.RecoverCommit(state.Range, key, commitObserver{r, state})
		return
	}
	r.recoveringKeys[key] = true
	r.proposer.ProposePromise(state.Range, key, record.Writer{}, true, func(result proposer.PrepareResult) {
		if result.Status != wire.StatusOK || result.Newest.IsIntent() {
			r.endRecovery(state, key, result.Status)
			return
		}
		rewritten := result.Newest
		rewritten.Version = result.Newest.GetRecoveredVersion(result.Generation)
		if result.Newest.Version.IsZero() {
			rewritten.Header = record.Header{Version: record.Version{Generation: result.Generation, Counter: 1}, Deleted: true}
		}
		r.proposer.ProposeOwnRecord(state.Range, rewritten, func(status wire.Status) { r.endRecovery(state, key, status) })
	})
}

// endRecovery backs off after a failure. For example, with a recovery delay of 100 ms, the third failure waits for up to 400 ms.
func (r *Recoverer) endRecovery(state *rangeState, key string, status wire.Status) {
	delete(r.recoveringKeys, key)
	if held, _ := r.store.Get(key); status == wire.StatusOK || !register.IsUnsettled(held) {
		return
	}
	backoff := state.recoveryBackoffs[key]
	delay := eventloop.DrawDuration(r.loop, 0, r.timeouts.GetRecoveryDelay(r.loop.Now())<<min(backoff.failureCount, maxRecoveryBackoffShift))
	backoff.failureCount, backoff.until = backoff.failureCount+1, r.loop.Now()+delay
	state.recoveryBackoffs[key] = backoff
}

// commitObserver counts the members of a commit as recovering. It implements transaction.Observer.
type commitObserver struct {
	recoverer *Recoverer
	state     *rangeState
}

func (o commitObserver) HandleStart(key string) { o.recoverer.recoveringKeys[key] = true }

func (o commitObserver) HandleEnd(key string, status wire.Status) {
	o.recoverer.endRecovery(o.state, key, status)
}
