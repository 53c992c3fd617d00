// Package expiry deletes the keys that are due, by an ordinary delete that a voter proposes itself. Phase 1 shows that no newer write precedes it.
// Each voter's deadline is an upper bound, so any voter may act on its own.
//
// For example, the TTL of 3.7 has passed at A, which prepares generation 4. If 3.7 is still the newest record, A saves a tombstone.
// If B returns the renewal 3.8, A does nothing. journal/decisions/expiry.md has the reasons.
package expiry

import (
	"math"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/exchange"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/proposer"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/recovery"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/register"
	"github.com/helmsgate/ringkv/internal/node/replica/paxos/timeouts"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

const (
	// maxOpenExpiries exceeds the requests that admission keeps open. Each expired key cost its writer
	// as many syncs as its expiry takes, so expiries keep up however long a sync is.
	maxOpenExpiries = 1 << 14
	// backlogExpiriesPerSecond is a voter's rate beside one expiry for each TTL that begins: three voters delete a million keys in 9 s.
	// A step starts from minBacklogStep to maxBacklogStep of those.
	backlogExpiriesPerSecond, minBacklogStep, maxBacklogStep = 40_000, 16, 256
	// minBacklogWindow covers the cycles that the two phases spend in busy loops.
	minBacklogWindow = 512
	// maxClaimedKeys outlasts a pass at the highest rate. Ephemeral keys may take as much again.
	maxClaimedKeys = 1 << 16
	// A step examines an eightieth of all timers, or at least minStepTimers.
	stepsPerPass, minStepTimers = 80, 8192
	// smallBacklog is a number of late keys that cannot be what keeps another voter busy.
	smallBacklog = 1000
	// OverdueDelay is the time after its deadline, or after the fence of its owner, at which a key that still exists is overdue.
	OverdueDelay = 2 * time.Second
)

// Config holds the modules that an Expirer uses, and its tuning. See replica.Config.
type Config struct {
	Node          *role.Node
	Channels      *exchange.Set
	Fences        *fence.Table
	Proposer      *proposer.Proposer
	Recoverer     *recovery.Recoverer
	Timeouts      *timeouts.Estimator
	RecoveryDelay time.Duration
}

// Stats is the expirer's part of paxos.Stats.
type Stats struct {
	Expiries    uint64
	OverdueKeys int
}

// Expirer passes over the store's timers again and again. A pass never waits for the keys that it has claimed.
type Expirer struct {
	config   Config
	node     *role.Node
	loop     eventloop.Loop
	store    *storage.Store
	fences   *fence.Table
	proposer *proposer.Proposer
	timeouts *timeouts.Estimator
	ranges   []*rangeState
	stats    Stats

	// end is the position at which the pass continues, or zero between passes.
	end      int
	nextPass time.Duration
	// needsOnlyEphemeral marks a pass that began with enough keys claimed. It does not count the overdue ones.
	needsOnlyEphemeral bool
	// claimed holds keys that were due when a pass saw them, the ephemeral ones first.
	claimed deque.Deque[storage.Handle]
	// claimedTombstones holds the tombstones whose retention has passed. They take only the rate that claimed leaves.
	claimedTombstones deque.Deque[storage.Handle]
	openCount         int
	// lastStep is the time of the last tick, and startedTimerCount the store's counter then.
	lastStep          time.Duration
	startedTimerCount int
	// overdueCount counts this pass's part of Stats.OverdueKeys.
	overdueCount int
	// lateCount counts the late keys of the other voters in this pass, and lastLateCount at the last takeover.
	lateCount, lastLateCount int
	// takeoverLimit is how many of these late keys this pass claims too. It is small unless their voters make no progress.
	takeoverLimit int
	nextTakeover  time.Duration
	// requestTimeout is the request timeout at the start of the pass.
	requestTimeout time.Duration
}

// rangeState is the expirer's state for one range epoch.
type rangeState struct {
	*proposer.Range
	// This node was number rank of reachableCount voters at the last step.
	reachableCount, rank uint32
	// expiries collects the next batch, during one step.
	expiries expiryBatch
}

// New returns an Expirer with no range.
func New(config Config) *Expirer {
	node := config.Node
	return &Expirer{config: config, node: node, loop: node.Loop, store: node.Store, fences: config.Fences, proposer: config.Proposer, timeouts: config.Timeouts}
}

// GetStats returns the current counters.
func (x *Expirer) GetStats() Stats { return x.stats }

// HandleRanges adopts the ranges of the node, which the proposer has adopted.
func (x *Expirer) HandleRanges() {
	role.UpdateStates(&x.ranges, x.node.Ranges, func(current *role.Range) *rangeState { return &rangeState{Range: x.proposer.FindEpoch(current.Epoch)} })
}

// ExpireKeys takes one step of a pass, and starts a batch of expiries.
func (x *Expirer) ExpireKeys(now time.Duration) {
	invariant.Check(x.openCount >= 0 && x.openCount <= maxOpenExpiries, "%d expiries are open, with a limit of %d", x.openCount, maxOpenExpiries)
	timerCount := x.store.GetTimerCount()
	if timerCount > 0 {
		x.store.SaveUptime()
	}
	if x.end == 0 && now >= x.nextPass {
		x.startPass(now)
	}
	if x.end > 0 {
		for _, state := range x.ranges {
			x.rankVoter(state)
		}
		// The delay covers the time from a voter's save to the writer's acknowledgement.
		x.end = x.store.ScanDueKeys(x.end, max(minStepTimers, timerCount/stepsPerPass), x.config.RecoveryDelay/2, x.needsOnlyEphemeral, x.fences.IsFullyFenced, x.claimKey)
	}
	if x.end == 0 && !x.needsOnlyEphemeral {
		x.stats.OverdueKeys = x.overdueCount
	}
	startedCount := x.store.GetStartedTimerCount()
	x.startExpiries(x.countBacklogExpiries(now-x.lastStep) + startedCount - x.startedTimerCount)
	if x.lastStep, x.startedTimerCount = now, startedCount; x.end > 0 || x.claimed.Len()+x.claimedTombstones.Len() > 0 {
		x.node.MarkActive()
	}
}

// countBacklogExpiries returns the share of the rate for elapsed. It is less while any voter has more expiries open than
// its disk and its link explain, so that expiries form no queue in front of clients' writes.
func (x *Expirer) countBacklogExpiries(elapsed time.Duration) int {
	openCount, roundTrip := x.openCount, time.Duration(0)
	for _, c := range x.config.Channels.List() {
		if !c.Peer.IsSuspected() {
			openCount, roundTrip = max(openCount, c.CountOpenExpiries()), max(roundTrip, c.Link.ShortestRoundTrip)
		}
	}
	// Each phase waits for the running sync, and for its own.
	window := minBacklogWindow + int(2*(2*x.node.Disk.GetLatency()+roundTrip).Seconds()*backlogExpiriesPerSecond)
	return max(minBacklogStep, min(int(elapsed.Seconds()*backlogExpiriesPerSecond), maxBacklogStep, window-openCount))
}

func (x *Expirer) startPass(now time.Duration) {
	if x.takeoverLimit = 0; x.lateCount == 0 {
		x.lastLateCount = 0
	} else if now >= x.nextTakeover && x.claimed.Len() == 0 {
		if x.takeoverLimit = smallBacklog; x.lateCount >= x.lastLateCount && x.lastLateCount > smallBacklog {
			x.takeoverLimit = math.MaxInt
		}
		// Voters whose takeovers coincide would otherwise preempt each other forever.
		delay := x.timeouts.GetRecoveryDelay(now)
		x.lastLateCount, x.nextTakeover = x.lateCount, now+eventloop.DrawDuration(x.loop, delay/2, 3*delay)
	}
	x.end, x.nextPass, x.lateCount, x.overdueCount = x.store.GetTimerCount(), now+x.config.RecoveryDelay, 0, 0
	x.requestTimeout, x.needsOnlyEphemeral = x.timeouts.GetRequestTimeout(), x.claimed.Len() > maxClaimedKeys/2
}

// claimKey counts a due key, and queues it if this voter is to expire it.
func (x *Expirer) claimKey(due storage.DueKey) bool {
	state := role.FindSlot(x.ranges, due.Slot)
	if state == nil || !state.CanVote() {
		return false
	}
	if due.IsRetained {
		return x.claimTombstone(state, due)
	}
	// A standby's deadline does not stop with its primary's, and a renewal may be under way. The primary's expiry arrives as a delete.
	if x.node.Ring.Standby.IsFollowing {
		return false
	}
	if due.Lateness >= OverdueDelay {
		x.overdueCount++
	}
	switch {
	case due.IsClaimed || !x.isOwnExpiry(state, due):
		return false
	case due.IsEphemeral && x.claimed.Len() < 2*maxClaimedKeys:
		x.claimed.PushFront(due.Handle)
	case x.claimed.Len() < maxClaimedKeys:
		x.claimed.PushBack(due.Handle)
	default:
		return false
	}
	return true
}

// claimTombstone is claimKey for a retained tombstone. Its end is never urgent, so it is not overdue, and no other voter takes over.
func (x *Expirer) claimTombstone(state *rangeState, due storage.DueKey) bool {
	if due.IsClaimed || !x.isAssigned(state, due) || state.reachableCount < ring.QuorumSize || x.claimedTombstones.Len() >= maxClaimedKeys {
		return false
	}
	x.claimedTombstones.PushBack(due.Handle)
	return true
}

// isAssigned reports whether rankVoter has assigned due to this voter. The keys of one tag are divided too,
// since one voter has only a third of the range's rate. A node of release 0.5 divides by slot, and all voters must agree.
func (x *Expirer) isAssigned(state *rangeState, due storage.DueKey) bool {
	hash := due.Slot
	if x.node.Ring.FormatVersion >= wire.FormatVersion6 {
		hash = due.KeyHash
	}
	return uint32(hash)%state.reachableCount == state.rank
}

// rankVoter divides the keys of state among its reachable voters, so that they rarely preempt each other.
// For example, the second of three voters expires the keys with the hashes 1, 4, 7 and so on.
func (x *Expirer) rankVoter(state *rangeState) {
	state.reachableCount, state.rank = 1, 0
	for _, neighbor := range state.OtherVoters {
		if neighbor.IsReachable() {
			if state.reachableCount++; neighbor.ID < x.node.ID {
				state.rank++
			}
		}
	}
}

// isOwnExpiry reports whether this voter expires due: a key that is assigned to it, or a late key of another voter within takeoverLimit.
func (x *Expirer) isOwnExpiry(state *rangeState, due storage.DueKey) bool {
	if x.isAssigned(state, due) {
		return state.reachableCount >= ring.QuorumSize
	}
	// The voter of the key may have a later deadline, after a restart or a copy.
	if due.Lateness < x.requestTimeout/2+time.Duration(state.rank)*x.requestTimeout/4 {
		return false
	}
	x.lateCount++
	return x.lateCount <= x.takeoverLimit
}

// hasExpired reports whether newest, a record of key, is past its deadline or has lost its ephemeral owner.
func (x *Expirer) hasExpired(handle storage.Handle, key string, newest record.Header) bool {
	if newest.IsRetained() {
		return x.store.HasRetentionPassed(handle, key, newest.Version)
	}
	return newest.IsEphemeral && x.fences.IsFullyFenced(newest.Owner) || newest.Expiry.TTL > 0 && x.store.GetRemainingTTLAt(handle, key, newest.Expiry) == 1
}

// startExpiries starts up to maxCount expiries, whose phases then share their syncs and messages.
func (x *Expirer) startExpiries(maxCount int) {
	maxCount = min(maxCount, maxOpenExpiries-x.openCount)
	for _, claimed := range [...]*deque.Deque[storage.Handle]{&x.claimed, &x.claimedTombstones} {
		count := min(maxCount, claimed.Len())
		x.collectExpiries(claimed, count)
		maxCount -= count
	}
	for _, state := range x.ranges {
		x.prepareExpiries(state)
	}
}

// collectExpiries takes count keys from claimed, and adds each to the batch of its range or expires it by itself.
func (x *Expirer) collectExpiries(claimed *deque.Deque[storage.Handle], count int) {
	x.store.PrefetchHandles(count, claimed.At)
	for range count {
		handle := claimed.PopFront()
		key := x.store.GetKeyAt(handle)
		state := role.FindSlot(x.ranges, ring.HashKey(key))
		switch _, held := x.store.FindAt(handle, key); {
		// A pending record may replace the expired one, and phase 1 would preempt its writer.
		case len(held.Pending) > 0 || x.config.Recoverer.IsRecoveringLocally(key) || !x.hasExpired(handle, key, held.Saved) ||
			state == nil || x.proposer.CheckChange(state.Range, key, 0) != wire.StatusOK:
			x.store.ReleaseClaim(handle)
		case !x.canBatch(state, key, &held):
			x.expireKey(state, key, handle)
		default:
			state.expiries.addKey(newExpiringKey(key, x.proposer.GetNextGeneration(held), &held.Saved), handle)
			if len(state.expiries.keys) == maxExpiryBatchKeys {
				x.prepareExpiries(state)
			}
		}
	}
}

// expireKey runs both phases for one key, and leaves a failure to the next pass.
func (x *Expirer) expireKey(state *rangeState, key string, handle storage.Handle) {
	x.openCount++
	onEnd := func(status wire.Status) {
		if status == wire.StatusOK {
			x.stats.Expiries++
		}
		x.openCount--
		x.store.ReleaseClaim(handle)
	}
	x.proposer.AcquireGeneration(state.Range, key, record.Writer{}, false, false, func(result proposer.PrepareResult) {
		if result.Status != wire.StatusOK || !x.hasExpired(handle, key, result.Newest.Header) {
			onEnd(wire.StatusPreempted)
			return
		}
		tombstone := register.NewTombstone(new(newExpiringKey(key, result.Generation, &result.Newest.Header)), result.Newest.GetOriginalGeneration())
		x.proposer.ProposeOwnRecord(state.Range, record.Record{Key: key, Header: tombstone}, onEnd)
	})
}
