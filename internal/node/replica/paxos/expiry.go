package paxos

import (
	"math"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A key expires by an ordinary delete that a voter proposes itself. Phase 1 shows that no newer write precedes it.
// Each voter's deadline is an upper bound, so any voter may act on its own. journal/decisions/expiry.md has the reasons.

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

// expirer passes over the store's timers again and again. A pass never waits for the keys that it has claimed.
type expirer struct {
	// end is the position at which the pass continues, or zero between passes.
	end      int
	nextPass time.Duration
	// needsOnlyEphemeral marks a pass that began with enough keys claimed. It does not count the overdue ones.
	needsOnlyEphemeral bool
	// claimed holds keys that were due when a pass saw them, the ephemeral ones first.
	claimed deque.Deque[storage.Handle]
	// claimedTombstones holds those whose retention has passed. They take only the rate that claimed leaves.
	claimedTombstones deque.Deque[storage.Handle]
	openCount         int
	// lastStep is the time of the last tick, and startedTimerCount the store's counter then.
	lastStep          time.Duration
	startedTimerCount int
	// overdueCount counts this pass's part of Stats.OverdueKeys.
	overdueCount int
	// lateCount counts the late keys of the other voters in this pass, and lastLateCount at the last takeover.
	lateCount, lastLateCount int
	// takeoverLimit is how many of those this pass claims too. It is small unless their voters make no progress.
	takeoverLimit int
	nextTakeover  time.Duration
	// requestTimeout is that of the start of the pass.
	requestTimeout time.Duration
}

// expireKeys takes one step of a pass, and starts a batch of expiries.
func (v *Voter) expireKeys(now time.Duration) {
	x, timerCount := &v.expirer, v.store.GetTimerCount()
	if timerCount > 0 {
		v.store.SaveUptime()
	}
	if x.end == 0 && now >= x.nextPass {
		v.startPass(now)
	}
	if x.end > 0 {
		for _, state := range v.ranges {
			v.rankVoter(state)
		}
		// The delay covers the time from a voter's save to the writer's acknowledgement.
		x.end = v.store.ScanDueKeys(x.end, max(minStepTimers, timerCount/stepsPerPass), v.config.RecoveryDelay/2, x.needsOnlyEphemeral, v.isFullyFenced, v.claimKey)
	}
	if x.end == 0 && !x.needsOnlyEphemeral {
		v.stats.OverdueKeys = x.overdueCount
	}
	startedCount := v.store.GetStartedTimerCount()
	v.startExpiries(v.countBacklogExpiries(now-x.lastStep) + startedCount - x.startedTimerCount)
	if x.lastStep, x.startedTimerCount = now, startedCount; x.end > 0 || x.claimed.Len()+x.claimedTombstones.Len() > 0 {
		v.node.MarkActive()
	}
}

// countBacklogExpiries returns the share of the rate for elapsed. It is less while any voter has more expiries open than
// its disk and its link explain, so that expiries form no queue in front of clients' writes.
func (v *Voter) countBacklogExpiries(elapsed time.Duration) int {
	openCount, roundTrip := v.expirer.openCount, time.Duration(0)
	for _, c := range v.channels {
		if !c.peer.IsSuspected() {
			sentCount := 0
			for sent := range c.sentExpiries.Iter() {
				sentCount += sent.keyCount
			}
			openCount, roundTrip = max(openCount, sentCount), max(roundTrip, c.link.ShortestRoundTrip)
		}
	}
	// Each phase waits for the running sync, and for its own.
	window := minBacklogWindow + int(2*(2*v.GetDiskLatency()+roundTrip).Seconds()*backlogExpiriesPerSecond)
	return max(minBacklogStep, min(int(elapsed.Seconds()*backlogExpiriesPerSecond), maxBacklogStep, window-openCount))
}

func (v *Voter) startPass(now time.Duration) {
	x := &v.expirer
	if x.takeoverLimit = 0; x.lateCount == 0 {
		x.lastLateCount = 0
	} else if now >= x.nextTakeover && x.claimed.Len() == 0 {
		if x.takeoverLimit = smallBacklog; x.lateCount >= x.lastLateCount && x.lastLateCount > smallBacklog {
			x.takeoverLimit = math.MaxInt
		}
		// Voters whose takeovers coincide would otherwise preempt each other forever.
		delay := v.getRecoveryDelay(now)
		x.lastLateCount, x.nextTakeover = x.lateCount, now+eventloop.DrawDuration(v.loop, delay/2, 3*delay)
	}
	x.end, x.nextPass, x.lateCount, x.overdueCount = v.store.GetTimerCount(), now+v.config.RecoveryDelay, 0, 0
	x.requestTimeout, x.needsOnlyEphemeral = v.GetRequestTimeout(), x.claimed.Len() > maxClaimedKeys/2
}

// claimKey counts a due key, and queues it if this voter is to expire it.
func (v *Voter) claimKey(due storage.DueKey) bool {
	x, state := &v.expirer, role.FindSlot(v.ranges, due.Slot)
	if !state.canVote() {
		return false
	}
	if due.IsRetained {
		return x.claimTombstone(state, due)
	}
	if due.Lateness >= OverdueDelay {
		x.overdueCount++
	}
	switch {
	case due.IsClaimed || !v.isOwnExpiry(state, due):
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
func (x *expirer) claimTombstone(state *rangeState, due storage.DueKey) bool {
	if due.IsClaimed || !state.isOwnSlot(due.Slot) || state.reachableCount < ring.QuorumSize || x.claimedTombstones.Len() >= maxClaimedKeys {
		return false
	}
	x.claimedTombstones.PushBack(due.Handle)
	return true
}

// isOwnSlot reports whether rankVoter has assigned slot to this voter.
func (state *rangeState) isOwnSlot(slot ring.Slot) bool {
	return uint32(slot)%state.reachableCount == state.rank
}

// rankVoter divides the slots of state among its reachable voters, so that they rarely preempt each other.
func (v *Voter) rankVoter(state *rangeState) {
	state.reachableCount, state.rank = 1, 0
	for _, neighbor := range state.OtherVoters {
		if neighbor.IsReachable() {
			if state.reachableCount++; neighbor.ID < v.node.ID {
				state.rank++
			}
		}
	}
}

func (v *Voter) isOwnExpiry(state *rangeState, due storage.DueKey) bool {
	if state.isOwnSlot(due.Slot) {
		return state.reachableCount >= ring.QuorumSize
	}
	// The voter of the slot may have a later deadline, after a restart or a copy.
	if due.Lateness < v.expirer.requestTimeout/2+time.Duration(state.rank)*v.expirer.requestTimeout/4 {
		return false
	}
	v.expirer.lateCount++
	return v.expirer.lateCount <= v.expirer.takeoverLimit
}

// hasExpired reports whether newest, a record of key, is past its deadline or has lost its ephemeral owner.
func (v *Voter) hasExpired(handle storage.Handle, key string, newest record.Header) bool {
	if newest.IsRetained() {
		return v.store.HasRetentionPassed(handle, key, newest.Version)
	}
	return newest.IsEphemeral && v.isFullyFenced(newest.Owner) || newest.Expiry.TTL > 0 && v.store.GetRemainingTTLAt(handle, key, newest.Expiry) == 1
}

// startExpiries starts up to maxCount expiries, whose phases then share their syncs and messages.
func (v *Voter) startExpiries(maxCount int) {
	x := &v.expirer
	maxCount = min(maxCount, maxOpenExpiries-x.openCount)
	for _, claimed := range [...]*deque.Deque[storage.Handle]{&x.claimed, &x.claimedTombstones} {
		count := min(maxCount, claimed.Len())
		v.collectExpiries(claimed, count)
		maxCount -= count
	}
	for _, state := range v.ranges {
		v.prepareExpiries(state)
	}
}

// collectExpiries takes count keys from claimed, and adds each to the batch of its range or expires it by itself.
func (v *Voter) collectExpiries(claimed *deque.Deque[storage.Handle], count int) {
	v.store.PrefetchHandles(count, claimed.At)
	for range count {
		handle := claimed.PopFront()
		key := v.store.GetKeyAt(handle)
		state := role.FindSlot(v.ranges, ring.HashKey(key))
		switch _, held := v.store.FindAt(handle, key); {
		// A pending record may replace the expired one, and phase 1 would preempt its writer.
		case len(held.Pending) > 0 || v.recoveringKeys[key] || !v.hasExpired(handle, key, held.Saved) || v.checkChange(state, key, 0) != wire.StatusOK:
			v.store.ReleaseClaim(handle)
		case held.Saved.Transactional || held.Promise != held.Saved.GetOriginalGeneration():
			v.expireKey(state, key, handle)
		default:
			state.expiries.addKey(wire.ExpiringKey{Key: key, Generation: held.Promise + 1, Version: held.Saved.Version, Ending: held.Saved.GetEnding()}, handle)
			if len(state.expiries.keys) == maxExpiryBatchKeys {
				v.prepareExpiries(state)
			}
		}
	}
}

// expireKey runs both phases for one key, and leaves a failure to the next pass.
func (v *Voter) expireKey(state *rangeState, key string, handle storage.Handle) {
	v.expirer.openCount++
	onEnd := func(status wire.Status) {
		if status == wire.StatusOK {
			v.stats.Expiries++
		}
		v.expirer.openCount--
		v.store.ReleaseClaim(handle)
	}
	v.acquireGeneration(state, key, record.Writer{}, false, false, func(result prepareResult) {
		if result.status != wire.StatusOK || !v.hasExpired(handle, key, result.newest.Header) {
			onEnd(wire.StatusPreempted)
			return
		}
		tombstone := record.NewExpiryTombstone(result.generation, result.newest.GetOriginalGeneration(), result.newest.GetEnding())
		tombstone.Transactional = result.newest.Transactional
		v.proposeOwnRecord(state, record.Record{Key: key, Header: tombstone}, nil, onEnd)
	})
}
