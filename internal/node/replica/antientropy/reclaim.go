package antientropy

import (
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A stream works in order, so on a full node the first missing value holds back every delete behind it. Such a stream
// sets its work aside for a reclaiming pass: a comparison with the source that applies only what frees space.
// For example, the source's log has a put of a new key, and then 1,000 deletes. The pass applies the deletes, which makes room for the put.
// A learner also runs one before its first transfer, if the old and the new keys might not fit together.

const (
	// A pass follows minReclaimDelay without space, and reclaimDelayFactor times the duration of the last one.
	minReclaimDelay    = time.Second
	reclaimDelayFactor = 4
)

// reclaimPass is the state of a stream's reclaiming passes.
type reclaimPass struct {
	// follower is set during a pass.
	follower *resync.Follower
	// startTime is when the last pass started, and nextTime the earliest start of another.
	startTime, nextTime time.Duration
	hasRun              bool
}

// awaitsSpace reports whether s has no request outstanding, and on a full node can send none.
func (s *stream) awaitsSpace(now time.Duration) bool {
	switch {
	case s.batch != nil:
		return s.batch.requestCount == 0 && s.hasUnrequestedValue(now)
	case s.transfer != nil:
		return s.transfer.busyCount == 0
	}
	return s.phase == phaseProbing && !s.state.IsVoter
}

func (e *Engine) startReclaimIfDue(s *stream, now time.Duration) {
	switch pass := &s.reclaim; {
	case pass.follower != nil:
	case !s.state.IsFull():
		pass.nextTime = now + minReclaimDelay
	case now >= pass.nextTime && s.awaitsSpace(now):
		e.startReclaim(s)
	}
}

// needsReclaimBeforeTransfer reports whether a learner's outdated keys might leave no room for the transfer of s.
func (e *Engine) needsReclaimBeforeTransfer(s *stream) bool {
	return !s.state.IsVoter && !s.reclaim.hasRun && e.store.GetLiveBytes(s.state.Span) > 0 && !e.store.HasRoomToDouble()
}

// startReclaim leaves a voter's cursor as it is. A learner drops keys, so it starts again with a resync.
func (e *Engine) startReclaim(s *stream) {
	s.abandonBatch()
	if !s.state.IsVoter {
		s.discardProgress()
	}
	s.lastAnswer, s.isPullDue = e.loop.Now(), true
	s.reclaim = reclaimPass{follower: e.createFollower(s), startTime: s.lastAnswer, hasRun: true}
}

// advanceReclaim sends the next step of the pass, or ends it. A voter's barriers wait meanwhile, so it ends its pass once it has space.
func (e *Engine) advanceReclaim(s *stream) {
	pass := &s.reclaim
	if pass.follower.IsDone() || s.state.IsVoter && !s.state.IsFull() {
		now := e.loop.Now()
		pass.follower, pass.nextTime, s.isPullDue = nil, now+max(minReclaimDelay, reclaimDelayFactor*(now-pass.startTime)), true
		e.advanceStream(s)
		return
	}
	if s.isRefused && !s.isPullDue || e.store.IsBacklogged() {
		return
	}
	s.isPullDue = false
	e.sendComparisonStep(s, pass.follower, func(source *wire.KeyState) bool {
		e.reclaimKey(s.state, source)
		return true
	}, func() {})
}

// reclaimKey applies source if that frees space. What the reserve has no room for now is left to the next pass.
func (e *Engine) reclaimKey(state *rangeState, source *wire.KeyState) {
	held, exists := e.store.Get(source.Key)
	if !exists || e.store.CheckSpace(source.Key, 0) != nil {
		return
	}
	isSuperseded, isDeleted := source.Saved.Version.Compare(held.Saved.Version) > 0, source.Saved.ValueLength == 0
	// A joining learner may become a voter on the strength of an earlier report.
	mayDrop := !state.IsVoter && state.Joining != e.node.ID
	switch {
	case source.IsAbsent:
		e.mergeState(state, source)
	case !isSuperseded:
	case mayDrop && (isDeleted || e.store.IsDiskFull() && source.Saved.ValueLength < held.Saved.ValueLength):
		if source.Saved.Deleted {
			// As after a purge, the floor shows a recovery that this copy may have deleted the key.
			e.store.RaiseFloor(ring.HashKey(source.Key), source.Saved.Version.Generation+1)
		}
		e.store.Drop(source.Key)
		e.stats.DroppedKeys++
	case isDeleted:
		e.mergeSaved(state, source)
	}
}
