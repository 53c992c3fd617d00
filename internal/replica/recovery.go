package replica

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	maxConcurrentRecoveries = 256
	maxRecoveryBackoffShift = 5
)

// recoveryBackoff delays the recovery of a key that other voters keep preempting.
// Without it they can do so for ever, once an attempt takes about RecoveryDelay.
type recoveryBackoff struct {
	preemptionCount int
	until           time.Duration
}

// recoverRecords settles pending records whose writer or origin has stopped. The
// delay is drawn anew at each tick, so that two voters rarely preempt each other.
func (r *Replica) recoverRecords(state *rangeState, now time.Duration) {
	if state.unsettled.Len() == 0 || r.checkOrigin(state, 0) != wire.StatusOK {
		return
	}
	delay := r.config.RecoveryDelay
	if len(state.waiters) > 0 && state.hasSuspectedVoter() {
		delay /= 8 // A view is failing over, and the origin is probably gone.
	}
	// Voters take turns in the order of the voter list.
	delay += delay * time.Duration(slices.Index(state.Voters, r.self)) / 2
	delay = r.drawDuration(delay, delay*3/2)
	// A neighbor may know that the record is saved, so only an older one than the last drain qualifies.
	var lastDrain time.Duration
	for _, s := range state.streams {
		lastDrain = max(lastDrain, s.drained.time)
	}
	for index := range min(state.unsettled.Len(), 4*r.config.BatchKeyCount) {
		pending := state.unsettled.At(index)
		if pending.arrival+delay > now || pending.arrival+delay/2 > lastDrain || r.recoveringKeys[pending.key] ||
			len(r.recoveringKeys) >= maxConcurrentRecoveries || now < state.recoveryBackoffs[pending.key].until || r.isSettled(&pending) {
			continue
		}
		pending.arrival = now
		state.unsettled.Set(index, pending)
		r.recoverKey(state, pending.key)
	}
}

// recoverKey runs both phases for key, keeping the value and owner that phase 1 returns.
func (r *Replica) recoverKey(state *rangeState, key string) {
	r.stats.Recoveries++
	r.recoveringKeys[key] = true
	r.proposePromise(state, key, record.Writer{}, true, func(result prepareResult) {
		held, _ := r.store.Get(key)
		rewritten := result.newest
		rewritten.Version = record.Version{Generation: result.generation, Counter: 1}
		if result.status != wire.StatusOK || result.newest.Version.IsZero() || !r.canVote(state) || isSuperseded(held, rewritten.Version) {
			r.endRecovery(state, key, result.status)
			return
		}
		r.proposeRecord(state, &proposal{
			Proposal: wire.Proposal{Record: rewritten}, slot: ring.HashKey(key),
			onEnd: func(status wire.Status) { r.endRecovery(state, key, status) },
		})
	})
}

func (r *Replica) endRecovery(state *rangeState, key string, status wire.Status) {
	delete(r.recoveringKeys, key)
	if held, _ := r.store.Get(key); status != wire.StatusPreempted || len(held.Pending) == 0 {
		return
	}
	if state.recoveryBackoffs == nil {
		state.recoveryBackoffs = map[string]recoveryBackoff{}
	}
	count := state.recoveryBackoffs[key].preemptionCount
	delay := r.drawDuration(0, r.config.RecoveryDelay<<min(count, maxRecoveryBackoffShift))
	state.recoveryBackoffs[key] = recoveryBackoff{count + 1, r.loop.Now() + delay}
}
