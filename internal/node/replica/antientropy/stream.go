package antientropy

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/node/replica/barrier"
	"github.com/helmsgate/ringkv/internal/node/replica/peer"
	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/node/storage"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// streamPhase says how much of its source's log a stream has stored.
type streamPhase uint8

const (
	// phaseProbing has no cursor. The next pull returns the end of the source's log.
	phaseProbing streamPhase = iota
	// phaseResyncing may lack changes before its cursor, which its resync finds.
	phaseResyncing
	// phaseTransferring interrupts a resync with a bulk transfer. It does not follow the log, and a new resync comes after it.
	phaseTransferring
	// phaseFollowing has stored every change up to its cursor.
	phaseFollowing
	// phaseComparing is phaseFollowing with a background comparison of digests, which its resync runs.
	phaseComparing
)

// stream follows one neighbor's log for one range epoch.
//
// It works on one batch at a time: a pull or a resync step, then the fetches of
// the values that the batch lacks. So a state read before a full pull is never
// applied after it, which is what makes a purge safe. For example, with two batches at a time, a
// slow fetch of the value 5.2 could end after the tombstone 5.3 was pulled and purged, and revive the key.
type stream struct {
	state   *rangeState
	peer    *peer.Peer
	anchors *storage.AnchorChecker

	phase  streamPhase
	cursor record.Position
	// heldCursor is a past complete cursor whose changes are durable here.
	heldCursor record.Position
	// settledCursor is one whose pending records are also settled, durably. settlingCursor follows it once a barrier after settlingStart has completed.
	settledCursor, settlingCursor record.Position
	settlingStart                 barrier.Timestamp
	// resync is set in phaseResyncing and phaseComparing.
	resync *resync.Follower
	// transfer is set in phaseTransferring. lastTransfer is the last one since the cursor was lost.
	transfer     *transfer
	lastTransfer transferKind
	// resumePoint is valid unless the stream is complete.
	resumePoint resumePoint
	timers      timerSync
	reclaim     reclaimPass

	isPullDue bool
	// hasMorePages says that the last pull did not reach the end of the log.
	hasMorePages bool
	// closedUntil is the time before which pulls have no open runs. See open_runs.go.
	closedUntil time.Duration
	// isRefused pauses the stream until the next pull is due.
	isRefused bool
	// batch is the work in progress, or nil.
	batch *batch
	// abandonedBatch, unless nil, is the last batch that got its values before its fetches had ended.
	abandonedBatch *batch
	// fullPull is the start of the last pull that reached the end of the log.
	fullPull barrier.Timestamp
	// isRestored says that a full pull begun under role.TrustWitnessed is durable. Its source may have had no
	// more trust, so it does not count as fully pulled.
	isRestored bool
	// relayedCursors holds the source's cursors in other logs, as of the last such pull.
	relayedCursors []wire.Cursor
	// isRelaying makes the next full pull a restoring one, for a neighbor that cannot reach the source, or for a merge.
	isRelaying bool
	// isMerged says that such a pull has ended in a merge. See needsRestoringPull.
	isMerged bool
	// unfetched holds the values taken from resync whose fetches a lost connection ended.
	unfetched []resync.MissingValue
	// isResyncPaced says that, at the last reply, either end served client writes and the range had a quorum.
	isResyncPaced bool
	// writeSlowdown is copied from the last reply.
	writeSlowdown int
	// lastAnswer is the time of the last reply that was not a refusal.
	lastAnswer time.Duration

	// peerHeldEntry is how far the neighbor holds this node's log, and
	// confirmedEntry is its value at the start of the last full pull.
	peerHeldEntry, confirmedEntry uint64
}

func (e *Engine) createStream(state *rangeState, source ring.NodeID, cursor record.Position) *stream {
	s := &stream{state: state, peer: e.node.Peers.FindOrCreate(source), anchors: e.store.NewAnchorChecker(false), cursor: cursor, isPullDue: true, lastAnswer: e.loop.Now()}
	// A voter lacks a cursor only for a new voter, whose log since any hint is what it copied.
	if !state.IsVoter {
		s.resumePoint = e.resumeHints.findPoint(state.Span, source)
	}
	if cursor != (record.Position{}) {
		s.phase = phaseFollowing
	}
	return s
}

// isComplete reports whether this node holds every change up to the cursor.
func (s *stream) isComplete() bool { return s.phase == phaseFollowing || s.phase == phaseComparing }

// sendRequest sends request for the range of s, and passes the reply to handle
// unless the connection or the range epoch ends first. A reply that omits anchors waits until those have been read.
func sendRequest[Reply wire.PeerReplyMessage](s *stream, request wire.PeerRequestMessage, handle func(Reply)) {
	request.GetPeerRequest().IsRestoring = s.isRestoring()
	link := s.peer.Link
	peer.SendRequest(s.peer, s.state.Epoch, request, func(reply Reply) {
		handleIfCurrent := func(bool) {
			if s.isCurrent() && s.peer.Link == link {
				handle(reply)
			}
		}
		if fetched, isFetch := any(reply).(*wire.FetchReply); isFetch && wire.OmitsAnchors(fetched.ListRecords) {
			s.anchors.AddTask(fetched.ListRecords, handleIfCurrent)
		} else {
			handleIfCurrent(true)
		}
	})
}

func (s *stream) isCurrent() bool { return !s.state.IsClosed && slices.Contains(s.state.streams, s) }

// abandonBatch ends the batch, if there is one, so that its work comes again.
func (s *stream) abandonBatch() {
	if s.batch != nil && s.batch.isResync {
		s.unfetched = slices.Concat(s.unfetched, s.batch.retries, slices.Concat(s.batch.fetches...))
	}
	s.batch = nil
}

func (s *stream) resetConnectionState() {
	s.abandonBatch()
	if s.transfer != nil {
		s.transfer = s.transfer.resetConnectionState()
	}
	s.timers.rewindPass()
	s.abandonedBatch, s.isPullDue = nil, true
}

// RestartPulls retries at once the streams that a neighbor or this node was not ready for.
func (e *Engine) RestartPulls() {
	for _, state := range e.ranges {
		for _, s := range state.streams {
			s.isPullDue = s.isPullDue || s.isRefused
			e.advanceStream(s)
		}
	}
}

// needsPull reports whether a pull is due, or a barrier waits for one.
func (s *stream) needsPull() bool {
	return s.isPullDue || s.isComplete() && s.state.Barriers.HasWaiterAfter(s.fullPull)
}

// advanceStream starts whatever s can do now.
func (e *Engine) advanceStream(s *stream) {
	state := s.state
	if !s.isCurrent() || !s.peer.IsUsable() || state.IsVoter && state.Trust == role.TrustNone || !e.fenceEarlierProcesses(s) {
		return
	}
	switch {
	case s.batch != nil:
		e.advanceBatch(s)
	case s.reclaim.follower != nil:
		e.advanceReclaim(s)
	case s.phase == phaseTransferring:
		e.advanceTransfer(s)
	case s.phase == phaseProbing && !state.IsVoter && state.IsFull():
	case s.isRefused && !s.isPullDue:
	case s.needsPull():
		e.sendPull(s)
	// A connection may end after the last fetch has returned, which leaves an empty batch to complete.
	case s.resync != nil && (s.resync.HasMissingValue() || s.resync.IsDone() || len(s.unfetched) > 0):
		e.startResyncFetches(s)
	case s.resync != nil && !isOtherStreamTransferring(s):
		e.sendComparison(s)
	}
}

// startBatch sends requests, and merges the states that handle extracts from the replies. A refusal ends the batch.
func startBatch[Reply wire.PeerReplyMessage](e *Engine, s *stream, requests []wire.PeerRequestMessage, handle func(wire.PeerRequestMessage, Reply, *batch)) {
	invariant.Check(s.batch == nil, "stream from node %d starts a batch during another", s.peer.ID)
	started := &batch{requestCount: len(requests)}
	s.batch = started
	for _, request := range requests {
		sendRequest(s, request, func(reply Reply) {
			if started.requestCount--; s.batch != started {
				return
			}
			if s.isRefused = reply.GetPeerReply().IsRefused; s.isRefused {
				s.batch = nil
			} else {
				e.recordAnswer(s, reply.GetPeerReply())
				handle(request, reply, started)
			}
			e.advanceStream(s)
		})
	}
}

func (e *Engine) sendPull(s *stream) {
	start, peerHeldEntry := e.node.Clock.TakeTimestamp(), s.peerHeldEntry
	s.isRelaying = s.isRelaying || s.needsRestoringPull()
	isRestoring := s.isRestoring()
	s.isPullDue = false
	heldRuns := e.config.WritePath.ListHeldRuns(s.state.Range)
	pull := &wire.Pull{After: s.cursor, Held: s.settledCursor, HeldRuns: e.openRuns(s, heldRuns)}
	startBatch(e, s, []wire.PeerRequestMessage{pull}, func(_ wire.PeerRequestMessage, reply *wire.PullReply, current *batch) {
		if s.peer.Witness.DiskID != s.peer.Link.Hello.DiskID || reply.IsAtEnd || reply.IsCursorLost {
			s.peer.Witness = wire.Witness{DiskID: s.peer.Link.Hello.DiskID, Position: reply.Cursor}
		}
		if reply.IsCursorLost {
			current.onComplete = func() { e.startResync(s, reply.Cursor) }
			return
		}
		s.hasMorePages = !reply.IsAtEnd
		e.config.WritePath.HandleDurableRuns(s.state.Range, reply.DurableRuns)
		if hasOpenRuns(pull) && !e.checkAssumedRuns(s, reply, heldRuns) {
			now := e.loop.Now()
			s.closedUntil = now + closedRoundTripCount*min(now-start.Time, e.config.IdlePullInterval)
			current.onComplete = func() { s.isPullDue = true }
			return
		}
		current.states = reply.States
		if len(reply.States) > 0 && s.state.IsVoter && reply.IsAtEnd {
			// A missing value is probably on its way from its origin.
			current.fetchTime = e.loop.Now() + e.config.ActivePullInterval/2
		}
		current.onComplete = func() {
			s.cursor = reply.Cursor
			s.isPullDue = !reply.IsAtEnd || s.isPullDue && s.resync == nil
			switch {
			case !reply.IsAtEnd || !s.isComplete():
			case isRestoring:
				e.endRestoringPull(s, reply.SourceCursors)
			default:
				s.fullPull, s.confirmedEntry = start, peerHeldEntry
				s.state.translatedCursors = reply.SourceCursors
				e.handleFullPull(s)
			}
		}
	})
}

// startResync compares all keys with the source, while following its log from cursor.
func (e *Engine) startResync(s *stream, cursor record.Position) {
	if s.phase != phaseProbing {
		e.config.Logger.Warn("cursor is outside the neighbor's retained log; starting a resync",
			"node", s.peer.ID, "first_slot", s.state.First, "last_slot", s.state.Last, "entry", s.cursor.Entry)
	}
	e.stats.Resyncs++
	s.discardProgress()
	s.phase, s.cursor, s.resync, s.isPullDue = phaseResyncing, cursor, e.createFollower(s), false
}

// discardProgress returns s to phaseProbing, and keeps only a hint for its next transfer.
func (s *stream) discardProgress() {
	s.state.resyncCount++
	s.timers = timerSync{}
	s.resumePoint, s.lastTransfer = s.getResumePoint(), transferNone
	s.phase, s.cursor, s.heldCursor = phaseProbing, record.Position{}, record.Position{}
	s.settledCursor, s.settlingCursor = record.Position{}, record.Position{}
	s.resync, s.transfer, s.unfetched = nil, nil, nil
	if !s.state.IsVoter {
		s.state.isCaughtUp, s.state.translatedCursors, s.fullPull = false, nil, barrier.Timestamp{}
	}
}

func (e *Engine) createFollower(s *stream) *resync.Follower {
	return resync.NewFollower(e.store, s.state.Span, !s.state.IsVoter, e.config.BatchKeyCount)
}

// isBlockingBarriers reports whether the range can complete no barrier until the resync of s ends.
func (s *stream) isBlockingBarriers() bool {
	return s.state.IsVoter && !slices.ContainsFunc(s.state.streams, func(other *stream) bool {
		return other.isComplete() && !other.peer.IsSuspected()
	})
}

// A step of a comparison has this many requests, and fewer under client writes, since it occupies the loops of both ends.
const comparisonRequestCount, pacedComparisonRequestCount = 8, 4

func (e *Engine) sendComparison(s *stream) {
	switch difference := s.resync.TakeDifference(); {
	case difference == nil || !e.isTransferDue(s, difference):
		e.sendComparisonStep(s, s.resync, func(source *wire.KeyState) bool { return e.mergeState(s.state, source) }, s.endResyncIfDone)
	case e.needsReclaimBeforeTransfer(s):
		e.startReclaim(s)
		e.advanceReclaim(s)
	default:
		e.startTransfer(s)
		e.advanceTransfer(s)
	}
}

// sendComparisonStep sends the next requests of follower. It passes the differing states of each reply to merge, and then runs onReply.
func (e *Engine) sendComparisonStep(s *stream, follower *resync.Follower, merge func(*wire.KeyState) bool, onReply func()) {
	requestCount := comparisonRequestCount
	if s.isResyncPaced && !s.isBlockingBarriers() {
		requestCount = pacedComparisonRequestCount
	}
	requests := follower.BuildRequests(requestCount, s.cursor.Entry)
	startBatch(e, s, requests, func(request wire.PeerRequestMessage, reply wire.PeerReplyMessage, current *batch) {
		current.onComplete = func() {}
		follower.HandleReply(request, reply, merge)
		onReply()
	})
}

// startResyncFetches starts a batch that fetches the resync's missing values until a pull is due.
// A learner's pulls serve no barrier, so it lets them wait, which keeps its fetches in flight.
func (e *Engine) startResyncFetches(s *stream) {
	s.batch = &batch{isResync: true, isChecked: true, retries: s.unfetched, onComplete: s.endResyncIfDone}
	s.unfetched = nil
	if !s.state.IsVoter {
		s.batch.earliestEnd = e.loop.Now() + e.config.IdlePullInterval
	}
	e.advanceBatch(s)
}

func (s *stream) endResyncIfDone() {
	if s.resync.IsDone() {
		s.phase, s.resync, s.isPullDue = phaseFollowing, nil, true
	}
}

// handleFullPull starts a barrier, and reports the range as caught up once its sources are fully pulled.
func (e *Engine) handleFullPull(pulledStream *stream) {
	state := pulledStream.state
	if state.CanVote() && state.HasVoter(pulledStream.peer.ID) {
		state.Barriers.HandleFullPull(pulledStream.fullPull)
	}
	if state.IsIncoming {
		e.loop.Defer(e.config.OnRestored)
	}
	e.reportIfCaughtUp(pulledStream)
}

func (e *Engine) reportIfCaughtUp(pulledStream *stream) {
	state := pulledStream.state
	if !state.isCaughtUp && state.isFullyPulled(e.node.ID) {
		resyncCount := state.resyncCount // A resync begun meanwhile may not be durable yet.
		if state.Joining == e.node.ID {
			// The position at the promotion must expose a rollback to before the drops of purged keys.
			e.store.AdvancePosition()
		}
		// After a restart, the stored cursors let a neighbor serve this node before it trusts its own disk.
		e.SaveProgress()
		e.store.Sync(func() {
			if !state.isCaughtUp && state.isFullyPulled(e.node.ID) && pulledStream.isCurrent() && state.resyncCount == resyncCount {
				state.isCaughtUp, state.wasCaughtUp = true, true
				e.config.OnCaughtUp()
			}
		})
	}
}

// isFullyPulled reports whether the sources that RangeProgress.IsCaughtUp names were fully pulled in this epoch.
func (state *rangeState) isFullyPulled(self ring.NodeID) bool {
	if incoming, _ := state.FindSwap(); incoming != self && state.IsVoter {
		return !slices.ContainsFunc(state.streams, func(s *stream) bool {
			return s.peer.ID != incoming && state.HasVoter(s.peer.ID) && s.fullPull.Time == 0 && !s.isMerged
		})
	}
	return state.countPulledStreams() >= min(len(state.streams), ring.QuorumSize)
}

// replaceSilentSource moves a learner to the next voter if its source does not answer.
func (e *Engine) replaceSilentSource(state *rangeState, now time.Duration) {
	if state.IsVoter || state.IsOutgoing || len(state.Voters) < 2 {
		return
	}
	current, timeout := state.streams[0], e.config.RequestTimeout
	if !current.peer.IsOpen() {
		timeout = min(timeout, e.config.IdlePullInterval)
	}
	lastProgress := current.lastAnswer
	if !current.isRefused {
		// On a slow link a reply, with those queued before it, may take longer than timeout.
		lastProgress = max(lastProgress, current.peer.GetLastPartialArrival())
	}
	if now-lastProgress < timeout || state.IsFull() && current.reclaim.follower == nil && current.awaitsSpace(now) {
		return
	}
	next := state.Voters[(slices.Index(state.Voters, current.peer.ID)+1)%len(state.Voters)]
	e.resumeHints.addRange(state)
	state.streams = []*stream{e.createStream(state, next, record.Position{})}
	state.isCaughtUp, state.translatedCursors = false, nil
	e.config.OnSourceChange()
}

// StartRepair compares the ranges that overlap span with their other voters, and merges what differs.
func (e *Engine) StartRepair(span ring.Span) {
	for _, state := range e.ranges {
		for _, s := range state.streams {
			if state.IsVoter && state.Overlaps(span) && s.phase == phaseFollowing {
				s.phase, s.resync = phaseComparing, e.createFollower(s)
				e.advanceStream(s)
			}
		}
	}
}

func (e *Engine) startDueComparisons(now time.Duration) {
	for _, state := range e.ranges {
		if now >= state.nextComparison {
			// In fixed phases, the voters could keep restoring each other's purged tombstones.
			state.nextComparison = now + eventloop.DrawDuration(e.loop, e.config.ComparisonInterval/2, e.config.ComparisonInterval*3/2)
			e.StartRepair(state.Span)
		}
	}
}
