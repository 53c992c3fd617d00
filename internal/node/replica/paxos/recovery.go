package paxos

import (
	"maps"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	maxConcurrentRecoveries = 256
	maxRecoveryBackoffShift = 3
)

// recoveryBackoff delays the recovery of a key whose attempts keep failing. Without it, two voters can
// preempt each other for ever, and one that always fails after its promise would shut out the others.
type recoveryBackoff struct {
	failureCount int
	// yieldedUntil ends the wait for another voter's recovery, and until that after a failure.
	yieldedUntil, until time.Duration
}

// recoverRecords settles pending records whose writer or origin has stopped. The
// delay is drawn anew at each tick, so that two voters rarely preempt each other.
func (v *Voter) recoverRecords(state *rangeState, now time.Duration) {
	maps.DeleteFunc(state.recoveryBackoffs, func(key string, backoff recoveryBackoff) bool {
		held, exists := v.store.Get(key)
		return (!exists || !isUnsettled(held)) && now >= backoff.yieldedUntil
	})
	if !state.Barriers.HasUnsettled() || v.checkOrigin(state) != wire.StatusOK {
		return
	}
	delay := v.getRecoveryDelay(now)
	if state.Barriers.HasWaiters() && state.HasSuspectedVoter() && !v.areDisksSlow(now) {
		// A view is failing over, and the origin is probably gone. Less than the time of a proposal would preempt live writers.
		delay = max(delay/8, v.getStepTime(now))
	}
	delay = v.staggerDelay(state, delay)
	delay = eventloop.DrawDuration(v.loop, delay, delay*3/2)
	state.Barriers.ScanOverdue(now, delay, 4*v.config.BatchKeyCount, func(key string) bool { return v.tryRecovery(state, key, now) })
}

// staggerDelay makes the voters take turns, in the order of the voter list.
func (v *Voter) staggerDelay(state *rangeState, delay time.Duration) time.Duration {
	return delay + delay*time.Duration(slices.Index(state.Voters, v.node.ID))/2
}

// isUnsettled reports whether held has a pending record or an open promise.
func isUnsettled(held record.State) bool { return len(held.Pending) > 0 || held.HasOpenPromise() }

// tryRecovery starts a recovery of key, unless one is under way or must wait, and reports whether it did.
func (v *Voter) tryRecovery(state *rangeState, key string, now time.Duration) bool {
	if v.isRecovering(state, key) || len(v.recoveringKeys) >= maxConcurrentRecoveries || now < state.recoveryBackoffs[key].until {
		return false
	}
	v.recoverKey(state, key)
	return true
}

// yieldRecovery gives the recovery for which this voter has just promised the time to finish.
func (state *rangeState) yieldRecovery(key string, now, duration time.Duration) {
	backoff := state.recoveryBackoffs[key]
	backoff.yieldedUntil = now + duration
	state.setRecoveryBackoff(key, backoff)
}

// isRecovering reports whether this voter or another is settling the pending record of key.
func (v *Voter) isRecovering(state *rangeState, key string) bool {
	return v.recoveringKeys[key] || v.loop.Now() < state.recoveryBackoffs[key].yieldedUntil
}

func (state *rangeState) setRecoveryBackoff(key string, backoff recoveryBackoff) {
	if state.recoveryBackoffs == nil {
		state.recoveryBackoffs = map[string]recoveryBackoff{}
	}
	state.recoveryBackoffs[key] = backoff
}

// recoverKey runs both phases for key, keeping the value and owner that phase 1 returns. If that returns no record, it saves a tombstone.
func (v *Voter) recoverKey(state *rangeState, key string) {
	v.stats.Recoveries++
	if held, _ := v.store.Get(key); held.GetNewest().IsIntent() {
		v.recoverCommit(state, key)
		return
	}
	v.recoveringKeys[key] = true
	v.proposePromise(state, key, record.Writer{}, true, func(result prepareResult) {
		if result.status != wire.StatusOK || result.newest.IsIntent() {
			v.endRecovery(state, key, result.status)
			return
		}
		rewritten := result.newest
		rewritten.Version = result.newest.GetRecoveredVersion(result.generation)
		if result.newest.Version.IsZero() {
			rewritten.Header = record.Header{Version: record.Version{Generation: result.generation, Counter: 1}, Deleted: true}
		}
		v.rewriteRecord(state, rewritten, func(status wire.Status) { v.endRecovery(state, key, status) })
	})
}

// rewriteRecord runs phase 2 of a recovery, after staging a large value.
func (v *Voter) rewriteRecord(state *rangeState, rewritten record.Record, onEnd func(wire.Status)) {
	propose := func(staged *stage) { v.proposeOwnRecord(state, rewritten, staged, onEnd) }
	if !v.needsStaging(rewritten.Value) {
		propose(nil)
	} else if !v.stageValue(state, rewritten.Value, propose) {
		onEnd(wire.StatusOverloaded)
	}
}

// proposeOwnRecord runs phase 2 for a record of no writer.
func (v *Voter) proposeOwnRecord(state *rangeState, rewritten record.Record, staged *stage, onEnd func(wire.Status)) {
	var lookup storage.Lookup
	if v.store.LookUp(0, rewritten.Key, &lookup); !state.canVote() || isSuperseded(lookup.State.State, rewritten.Version) {
		v.releaseStage(staged)
		onEnd(wire.StatusUnavailable)
		return
	}
	p := v.proposals.newProposal()
	p.Record, p.slot, p.stage, p.onEnd = rewritten, lookup.Slot, staged, onEnd
	v.proposeRecord(state, &lookup, p)
}

func (v *Voter) endRecovery(state *rangeState, key string, status wire.Status) {
	delete(v.recoveringKeys, key)
	if held, _ := v.store.Get(key); status == wire.StatusOK || !isUnsettled(held) {
		return
	}
	backoff := state.recoveryBackoffs[key]
	delay := eventloop.DrawDuration(v.loop, 0, v.getRecoveryDelay(v.loop.Now())<<min(backoff.failureCount, maxRecoveryBackoffShift))
	backoff.failureCount, backoff.until = backoff.failureCount+1, v.loop.Now()+delay
	state.setRecoveryBackoff(key, backoff)
}
