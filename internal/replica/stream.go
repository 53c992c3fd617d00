package replica

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/resync"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// stream follows one neighbor's log for one range epoch.
//
// It works on one batch at a time: a pull or a resync step, then the fetches of
// the values that the batch lacks. So a state read before a drain is never
// applied after it, which is what makes a purge safe.
type stream struct {
	state *rangeState
	peer  *peer

	cursor record.Position
	// isComplete says that this node holds every change up to cursor.
	isComplete bool
	// heldCursor is a past complete cursor whose changes are durable here.
	heldCursor record.Position
	// resync is the comparison under way. Unless isComplete, drains wait for it.
	resync *resync.Follower

	isPullDue bool
	// isRefused pauses the stream until the next pull is due.
	isRefused bool
	// batch is the work in progress, or nil.
	batch *batch
	// drained is the start of the last pull that reached the end of the log.
	drained timestamp
	// unfetched holds the values taken from resync whose fetches a lost connection ended.
	unfetched []resync.MissingValue
	// isResyncPaced says that, at the last reply, either end served client writes and the range had a quorum.
	isResyncPaced bool
	// lastAnswer is the time of the last reply that was not a refusal.
	lastAnswer time.Duration

	// The other direction. isPulledByPeer says that the neighbor's pull stands.
	isPulledByPeer  bool
	unsentProposals deque.Deque[*proposal]
	// peerHeldEntry is how far the neighbor holds this node's log, and
	// confirmedEntry is its value at the start of the last drain.
	peerHeldEntry, confirmedEntry uint64
}

func (r *Replica) createStream(state *rangeState, source ring.NodeID, cursor record.Position) *stream {
	return &stream{
		state: state, peer: r.findOrCreatePeer(source), isPullDue: true,
		cursor: cursor, isComplete: cursor != record.Position{}, lastAnswer: r.loop.Now(),
	}
}

func (s *stream) isCurrent() bool { return !s.state.isClosed && slices.Contains(s.state.streams, s) }

func (s *stream) resetConnectionState() {
	if s.batch != nil && s.batch.isResync {
		s.unfetched = slices.Concat(s.unfetched, s.batch.retries, slices.Concat(s.batch.fetches...))
	}
	s.batch, s.isPullDue, s.isPulledByPeer = nil, true, false
	s.unsentProposals.Clear()
}

func (state *rangeState) hasSuspectedVoter() bool {
	return slices.ContainsFunc(state.streams, func(s *stream) bool { return s.peer.liveness.isSuspected })
}

// restartPulls retries at once the streams that a neighbor or this node was not ready for.
func (r *Replica) restartPulls() {
	for _, state := range r.ranges {
		for _, s := range state.streams {
			s.isPullDue = s.isPullDue || s.isRefused
			r.advanceStream(s)
		}
	}
}

// needsPull reports whether a pull is due, or a barrier waits for one.
func (s *stream) needsPull() bool {
	waiters := s.state.waiters
	return s.isPullDue || s.isComplete && len(waiters) > 0 && waiters[len(waiters)-1].sequence > s.drained.sequence
}

// advanceStream starts whatever s can do now.
func (r *Replica) advanceStream(s *stream) {
	state := s.state
	if !s.isCurrent() || !r.isUsable(s.peer) || state.isVoter && !r.isVerifiedVoter(state) {
		return
	}
	switch {
	case s.batch != nil:
		r.advanceBatch(s)
	case s.isRefused && !s.isPullDue:
	case s.needsPull():
		r.sendPull(s)
	// A connection may end after the last fetch has returned, which leaves an empty batch to complete.
	case s.resync != nil && (s.resync.HasMissingValue() || s.resync.IsDone() || len(s.unfetched) > 0):
		r.startResyncFetches(s)
	case s.resync != nil:
		r.sendComparison(s)
	}
}

// startBatch sends request, and merges the states that handle extracts from the reply.
func (r *Replica) startBatch(s *stream, request wire.PeerRequestMessage, handle func(*wire.PeerReply, *batch)) {
	started := &batch{requestCount: 1}
	s.batch = started
	r.sendRequest(s, request, func(reply *wire.PeerReply) {
		started.requestCount--
		if s.isRefused = reply.IsRefused; s.isRefused {
			s.batch = nil
		} else {
			s.lastAnswer = r.loop.Now()
			r.updatePacing(s, reply)
			handle(reply, started)
		}
		r.advanceStream(s)
	})
}

func (r *Replica) sendPull(s *stream) {
	start, peerHeldEntry := r.takeTimestamp(), s.peerHeldEntry
	s.isPullDue = false
	r.startBatch(s, &wire.Pull{After: s.cursor, Held: s.heldCursor}, func(reply *wire.PeerReply, current *batch) {
		if s.peer.witness.DiskID != s.peer.link.diskID || reply.IsDrained || reply.IsCursorLost {
			s.peer.witness = wire.Witness{DiskID: s.peer.link.diskID, Position: reply.Cursor}
		}
		if reply.IsCursorLost {
			current.onComplete = func() { r.startResync(s, reply.Cursor) }
			return
		}
		if current.states = reply.States; len(reply.States) > 0 && s.state.isVoter && reply.IsDrained {
			// A missing value is probably on its way from its origin.
			current.fetchTime = r.loop.Now() + r.config.ActivePullInterval/2
		}
		current.onComplete = func() {
			s.cursor = reply.Cursor
			s.isPullDue = !reply.IsDrained || s.isPullDue && s.resync == nil
			if reply.IsDrained && s.isComplete {
				s.drained, s.confirmedEntry = start, peerHeldEntry
				s.state.translatedCursors = reply.SourceCursors
				r.handleDrain(s)
			}
		}
	})
}

// startResync compares all keys with the source, while following its log from cursor.
func (r *Replica) startResync(s *stream, cursor record.Position) {
	if s.cursor != (record.Position{}) {
		r.config.Logger.Warn("cursor is outside the neighbor's retained log; starting a resync",
			"node", s.peer.id, "first_slot", s.state.First, "last_slot", s.state.Last, "entry", s.cursor.Entry)
	}
	r.stats.Resyncs++
	s.cursor, s.heldCursor, s.isComplete, s.isPullDue = cursor, record.Position{}, false, false
	s.resync, s.unfetched = resync.NewFollower(r.store, s.state.Span, !s.state.isVoter, r.config.BatchKeyCount), nil
	if !s.state.isVoter {
		s.state.isCaughtUp, s.state.translatedCursors, s.drained = false, nil, timestamp{}
	}
}

// isBlockingBarriers reports whether the range can complete no barrier until the resync of s ends.
func (s *stream) isBlockingBarriers() bool {
	return s.state.isVoter && !slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other.isComplete && !other.peer.liveness.isSuspected
	})
}

// sendComparison takes smaller steps under client writes, since each one occupies the loops of both ends.
func (r *Replica) sendComparison(s *stream) {
	keyCount := r.config.BatchKeyCount
	if s.isResyncPaced && !s.isBlockingBarriers() {
		keyCount = min(keyCount, s.countPacedSteps()*pacedKeyCount/2)
	}
	request := s.resync.BuildRequest(keyCount)
	r.startBatch(s, request, func(reply *wire.PeerReply, current *batch) {
		s.resync.HandleReply(request, reply, func(source *wire.KeyState) bool { return r.mergeState(s.state, source) })
		s.endResyncIfDone()
		current.onComplete = func() {}
	})
}

// startResyncFetches starts a batch that fetches the resync's missing values until a pull is due.
// A learner's pulls serve no barrier, so it lets them wait, which keeps its fetches in flight.
func (r *Replica) startResyncFetches(s *stream) {
	s.batch = &batch{isResync: true, isChecked: true, retries: s.unfetched, onComplete: s.endResyncIfDone}
	if s.unfetched = nil; !s.state.isVoter {
		s.batch.earliestEnd = r.loop.Now() + r.config.IdlePullInterval
	}
	r.advanceBatch(s)
}

func (s *stream) endResyncIfDone() {
	if s.resync.IsDone() {
		s.resync, s.isComplete, s.isPullDue = nil, true, true
	}
}

// handleDrain starts a barrier, and reports the range as caught up once every stream is drained.
func (r *Replica) handleDrain(drainedStream *stream) {
	state := drainedStream.state
	if r.canVote(state) {
		r.openBarrier(state, drainedStream.drained)
	}
	isDrained := func() bool {
		return !slices.ContainsFunc(state.streams, func(s *stream) bool { return s.drained.time == 0 })
	}
	if !state.isCaughtUp && isDrained() {
		resyncCount := r.stats.Resyncs // A resync begun meanwhile may not be durable yet.
		r.store.Sync(func() {
			if !state.isCaughtUp && isDrained() && drainedStream.isCurrent() && r.stats.Resyncs == resyncCount {
				state.isCaughtUp = true
				r.host.HandleProgress()
			}
		})
	}
}

// replaceSilentSource moves a learner to the next voter if its source does not answer.
func (r *Replica) replaceSilentSource(state *rangeState, now time.Duration) {
	if state.isVoter || len(state.Voters) < 2 {
		return
	}
	current, timeout := state.streams[0], r.config.RequestTimeout
	if current.peer.link == nil {
		timeout = min(timeout, r.config.IdlePullInterval)
	}
	if now-current.lastAnswer < timeout || r.store.IsFull() {
		return
	}
	next := state.Voters[(slices.Index(state.Voters, current.peer.id)+1)%len(state.Voters)]
	state.streams = []*stream{r.createStream(state, next, record.Position{})}
	state.isCaughtUp, state.translatedCursors = false, nil
	r.linkPeers()
}

// StartRepair compares the ranges that overlap span with their other voters, and merges what differs.
func (r *Replica) StartRepair(span ring.Span) {
	for _, state := range r.ranges {
		for _, s := range state.streams {
			if state.isVoter && state.Overlaps(span) && s.isComplete && s.resync == nil {
				s.resync = resync.NewFollower(r.store, state.Span, false, r.config.BatchKeyCount)
				r.advanceStream(s)
			}
		}
	}
}

func (r *Replica) startDueComparisons(now time.Duration) {
	for _, state := range r.ranges {
		if now >= state.nextComparison {
			// In fixed phases, the voters could keep restoring each other's purged tombstones.
			state.nextComparison = now + r.drawDuration(r.config.ComparisonInterval/2, r.config.ComparisonInterval*3/2)
			r.StartRepair(state.Span)
		}
	}
}
