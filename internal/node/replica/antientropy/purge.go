package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A purgeable tombstone with no open promise is purged when all of these hold. The slot's floor then refuses a delayed write.
//
//   - It is PurgeDelay old.
//   - A barrier that started after it has completed. A tombstone may be the only proof of a commit, whose other members are then saved here.
//   - Every other voter durably holds the log up to the end of that barrier, and has been fully pulled since. So no older
//     record of the key is stored or in flight.
//   - No voter change is under way, because its learner must see every tombstone before it may merge.
//
// For example, A and B have the tombstone 5.3 while C, which is cut off, still has the value 5.2. If A and B
// purged it, their next comparison with C would copy 5.2 back. The third condition makes them wait for C.
//
// A full voter that lacks a key completes neither a pull nor a barrier, and needs purges to get the space for that key.
// For it, probeOtherVoters takes the place of the second and third conditions.

// purgeLimit finds the log entry up to which one range may purge.
type purgeLimit struct {
	// maxEntry meets the conditions. The other fields describe its successor.
	maxEntry uint64
	// nextEntry was the head at start. barrierEntry, unless zero, was the head once a later barrier had completed.
	nextEntry, barrierEntry uint64
	start                   barrier.Timestamp
	// probedEntry is the result of probeOtherVoters. It becomes maxProbedEntry, a second limit, at the next sweep.
	probedEntry, maxProbedEntry uint64
}

// purgeSweep is a pass over the store's candidates, which starts once in each PurgeDelay.
type purgeSweep struct {
	// candidateCount is the store's count after the last step.
	remainingCount, candidateCount int
	endTime                        time.Duration
}

// A step examines 1/purgeStepDivisor of BatchKeyCount candidates, and one more for each new one, so that purges
// keep up with any rate of deletes. It examines maxPurgeStepFactor times BatchKeyCount at most.
const purgeStepDivisor, maxPurgeStepFactor = 8, 4

func (state *rangeState) isPurgeSuspended() bool {
	return !state.CanVote() || state.IsChanging() || len(state.streams) == 0
}

// getConfirmedEntry returns the last entry that every other voter holds, and since which it was fully pulled. It is zero while purges are suspended.
func (state *rangeState) getConfirmedEntry() uint64 {
	if state.isPurgeSuspended() || slices.ContainsFunc(state.streams, func(s *stream) bool { return !s.isComplete() }) {
		return 0
	}
	confirmedEntry := ^uint64(0)
	for _, s := range state.streams {
		confirmedEntry = min(confirmedEntry, s.confirmedEntry)
	}
	return confirmedEntry
}

func (e *Engine) advancePurgeLimit(state *rangeState, isSweepDue bool) {
	limit, head := &state.purge, e.store.GetHead().Entry
	if limit.barrierEntry == 0 && state.Barriers.GetStart().Sequence > limit.start.Sequence {
		limit.barrierEntry = head
	}
	if isSweepDue && (limit.nextEntry == 0 || limit.barrierEntry != 0 && state.getConfirmedEntry() >= limit.barrierEntry) {
		*limit = purgeLimit{maxEntry: limit.nextEntry, nextEntry: head, start: e.node.Clock.TakeTimestamp()}
	}
	if isSweepDue {
		if limit.maxProbedEntry = limit.probedEntry; state.IsFull() && !state.isPurgeSuspended() {
			e.probeOtherVoters(state)
		}
	}
}

// probeOtherVoters sets probedEntry to the last entry that every other voter holds, once each has answered a probe.
//
// A voter reports an entry as held only after a later barrier of its own. So it has saved all members of
// a tombstone's commit, and it needs the same report from this node before it purges any of them.
// The probe does what else the full pull would do: it renews the witness, and ends the work that may have read an older record.
func (e *Engine) probeOtherVoters(state *rangeState) {
	heldEntry, awaitedCount := ^uint64(0), len(state.streams)
	for _, s := range state.streams {
		if !s.peer.IsUsable() {
			return
		}
		heldEntry = min(heldEntry, s.peerHeldEntry)
		sendRequest(s, &wire.Pull{}, func(reply *wire.PullReply) {
			if reply.IsRefused || s.transfer != nil && s.transfer.busyCount > 0 {
				return
			}
			s.peer.Witness = wire.Witness{DiskID: s.peer.Link.Hello.DiskID, Position: reply.Cursor}
			s.abandonBatch()
			if awaitedCount--; awaitedCount == 0 {
				state.purge.probedEntry = heldEntry
			}
		})
	}
}

// purgeTombstones takes one step of the sweep.
func (e *Engine) purgeTombstones(now time.Duration) {
	sweep := &e.purge
	isSweepDue := now >= sweep.endTime
	for _, state := range e.ranges {
		e.advancePurgeLimit(state, isSweepDue)
	}
	if isSweepDue {
		sweep.remainingCount, sweep.endTime = e.store.GetPurgeCandidateCount(), now+e.config.PurgeDelay
	}
	newCount := e.store.GetPurgeCandidateCount() - sweep.candidateCount
	count := min(1+e.config.BatchKeyCount/purgeStepDivisor+newCount, maxPurgeStepFactor*e.config.BatchKeyCount, sweep.remainingCount)
	keys := e.store.TakePurgeable(count, func(slot ring.Slot) uint64 {
		if state := role.FindSlot(e.ranges, slot); state != nil {
			return max(min(state.purge.maxEntry, state.getConfirmedEntry()), state.purge.maxProbedEntry)
		}
		return 0
	})
	sweep.remainingCount, sweep.candidateCount = sweep.remainingCount-count, e.store.GetPurgeCandidateCount()
	if sweep.remainingCount > 0 {
		e.node.MarkActive()
	}
	if len(keys) == 0 {
		return
	}
	// The stored witnesses must expose a neighbor's rollback to before the tombstones.
	e.SaveProgress()
	e.store.PrefetchKeysForChange(len(keys), func(index int) string { return keys[index] })
	for _, key := range keys {
		e.store.Purge(key)
		e.rememberUnsentKey(key)
	}
	e.stats.Purges += uint64(len(keys))
	e.node.MarkActive()
}
