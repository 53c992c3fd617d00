package paxos

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/replica/role"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// A key expires by an ordinary delete that a voter proposes itself. Phase 1 shows that no newer write precedes it.
// Each voter's deadline is an upper bound, so any voter may act on its own. journal/expiry.md has the reasons.

const (
	// maxConcurrentExpiries keeps a mass expiry from delaying clients: each one waits for two commits.
	maxConcurrentExpiries = 16
	// A step examines up to maxStepDueKeys keys that are due, and an eightieth of all timers or at least minStepTimers.
	maxStepDueKeys, stepsPerPass, minStepTimers = 256, 80, 8192
	// smallBacklog is a number of overdue keys that cannot be what keeps another voter busy.
	smallBacklog = 1000
)

// expirer passes over the store's timers again and again.
type expirer struct {
	// end is the position at which the pass continues, or zero between passes.
	end      int
	nextPass time.Duration
	// due holds keys that were due when the pass saw them.
	due       deque.Deque[string]
	openCount int
	// overdueCount counts the other voters' overdue keys in this pass, and lastOverdueCount in the last one.
	overdueCount, lastOverdueCount int
	// takeoverLimit is how many of those this pass expires too. It is small unless their voters make no progress.
	takeoverLimit int
}

// scanTimers takes one step of a pass.
func (v *Voter) scanTimers(now time.Duration) {
	x, timerCount := &v.expirer, v.store.GetTimerCount()
	if timerCount == 0 {
		return
	}
	v.store.SaveUptime()
	if x.end == 0 && now >= x.nextPass {
		switch {
		case v.loop.Random().IntN(2) == 0:
			x.takeoverLimit = 0 // Voters whose passes coincide would otherwise preempt each other forever.
		case x.overdueCount >= x.lastOverdueCount && x.lastOverdueCount > smallBacklog:
			x.takeoverLimit = timerCount
		default:
			x.takeoverLimit = smallBacklog
		}
		x.end, x.nextPass, x.lastOverdueCount, x.overdueCount = timerCount, now+v.config.RecoveryDelay, x.overdueCount, 0
	}
	if x.end > 0 && x.due.Len() < maxStepDueKeys {
		budget := maxStepDueKeys
		// The delay covers the time from a voter's save to the writer's acknowledgement.
		x.end = v.store.ScanDueKeys(x.end, max(minStepTimers, timerCount/stepsPerPass), v.config.RecoveryDelay/2, v.isFullyFenced,
			func(key string, slot ring.Slot, lateness time.Duration) bool {
				if budget--; budget >= 0 && v.isOwnExpiry(slot, lateness) {
					x.due.PushBack(key)
				}
				return budget >= 0
			})
	}
	if x.end > 0 {
		v.node.MarkActive()
	}
	v.startExpiries()
}

// isOwnExpiry divides the slots among the reachable voters, so that they rarely preempt each other.
func (v *Voter) isOwnExpiry(slot ring.Slot, lateness time.Duration) bool {
	state := role.FindSlot(v.ranges, slot)
	if !state.canVote() {
		return false
	}
	voterCount, rank := 1, 0
	for _, neighbor := range state.OtherVoters {
		if neighbor.IsReachable() {
			if voterCount++; neighbor.ID < v.node.ID {
				rank++
			}
		}
	}
	if int(slot)%voterCount == rank {
		return true
	}
	// The voter of the slot may have a later deadline, after a restart or a copy.
	if lateness < v.config.RequestTimeout/2+time.Duration(rank)*v.config.RequestTimeout/4 {
		return false
	}
	v.expirer.overdueCount++
	return v.expirer.overdueCount <= v.expirer.takeoverLimit
}

// hasExpired reports whether newest, a record of key, is past its deadline or has lost its ephemeral owner.
func (v *Voter) hasExpired(key string, newest record.Header) bool {
	return newest.IsEphemeral && v.isFullyFenced(newest.Owner) || newest.Expiry.TTL > 0 && v.store.GetRemainingTTL(key, newest.Expiry) == 1
}

func (v *Voter) startExpiries() {
	for x := &v.expirer; x.due.Len() > 0 && x.openCount < maxConcurrentExpiries; {
		key := x.due.PopFront()
		state := role.FindSlot(v.ranges, ring.HashKey(key))
		// A pending record may replace the expired one, and phase 1 would preempt its writer.
		if held, _ := v.store.Get(key); len(held.Pending) == 0 && !v.recoveringKeys[key] && v.hasExpired(key, held.Saved) && v.checkChange(state, key, 0) == wire.StatusOK {
			v.expireKey(state, key)
		}
	}
}

// expireKey leaves a failure to the next pass.
func (v *Voter) expireKey(state *rangeState, key string) {
	v.expirer.openCount++
	v.recoveringKeys[key] = true
	onEnd := func(status wire.Status) {
		if status == wire.StatusOK {
			v.stats.Expiries++
		}
		v.expirer.openCount--
		delete(v.recoveringKeys, key)
		v.loop.Defer(v.startExpiries)
	}
	v.acquireGeneration(state, key, record.Writer{}, false, false, func(result prepareResult) {
		if result.status != wire.StatusOK || !v.hasExpired(key, result.newest.Header) {
			onEnd(wire.StatusPreempted)
			return
		}
		// The ID tells a writer whose put this preempts that the put was not saved.
		tombstone := record.Header{
			Version: record.Version{Generation: result.generation, Counter: 1}, Deleted: true, Expiry: record.Expiry{ID: result.newest.Expiry.ID},
			Grouped: result.newest.Grouped,
		}
		v.proposeOwnRecord(state, record.Record{Key: key, Header: tombstone}, nil, onEnd)
	})
}
