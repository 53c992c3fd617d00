package router

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// openAllowance is the time for a node's first answer, besides the timeout of any other.
const openAllowance = 30 * time.Millisecond

// Streams is the client's views, as a Router sees them. Each view has one stream for each range in which it watches anything.
type Streams interface {
	// ReopenStreams has each view that lacks its stream of target call SelectSource again.
	ReopenStreams(target *Range) (isWatched, hasOpenStream bool)
	// MoveStreams has each view open its stream of target at the range's new source.
	MoveStreams(target *Range)
	// IsFollowing reports whether every stream of target has reconciled.
	IsFollowing(target *Range) bool
	// IsSettled reports whether they have also finished the loads that this took, and have listed their prefixes.
	IsSettled(target *Range) bool
	// GetWatermark returns the oldest watermark of the views of target, or zero if one has yet to get its first.
	GetWatermark(target *Range) time.Duration
	// LacksCursor reports whether a view of target has cursors, but none in the log of node id.
	LacksCursor(target *Range, id ring.NodeID) bool
	// CountKeys returns the number of keys that the views have in target. A move sends up to that many to the new source.
	CountKeys(target *Range) int
	// DescribeLoad returns the state of the requests of the streams of target.
	DescribeLoad(target *Range) Load
	// ProbeVoter asks node id for a barrier in target. done gets the reply, or nil after a failure.
	ProbeVoter(target *Range, id ring.NodeID, done func(*wire.ReadReply))
	// RunMaintenance runs about five times a second while anything is watched.
	RunMaintenance(now time.Duration)
}

// source is the state of a node as a sender of batches.
type source struct {
	// streamCount includes the streams that ranges have left, and that deliver until the new ones have reconciled. servedCount does not.
	streamCount, servedCount int
	// deadline is when its next batch is due.
	deadline time.Duration
	delay    latency.Estimate
	// transitTime is the round trip of its last batch that did not wait for a poll.
	transitTime time.Duration
	// sampledBytes is what its connection had received at the start of the sample of Router.loadMeter.
	sampledBytes uint64
	// peakDelay is the highest since the last sample.
	peakDelay time.Duration
	// checkedDeadline is the last deadline that checkDeadlines has found overdue.
	checkedDeadline time.Duration
	// isOverdue means that a range has left it for its silence since the last RecordLateUpdate.
	isOverdue bool
}

// SetStreams starts the monitor of streams. Nil stops it.
func (r *Router) SetStreams(streams Streams) {
	if r.streams = streams; streams == nil {
		r.monitorTask.Stop()
		r.deadlineTask.Stop()
	}
}

// SelectSource returns the node for a new stream of target, or zero if a later Streams.ReopenStreams will ask again.
// A source that has not failed stays, whatever its neighbors suspect.
func (r *Router) SelectSource(target *Range) ring.NodeID {
	now := r.loop.Now()
	if r.session.UsesRelay() {
		return r.selectRelay(target, now)
	}
	if serving := target.findVoter(target.source); serving == nil || serving.isDown || r.hasFailed(serving, now) {
		best := r.chooseSource(target, 0, now)
		if best.voter == nil || best.retryAt > now {
			r.monitorTask.RunAt(cmp.Or(best.retryAt, now+maxReadRetryDelay))
			return 0
		}
		if best.id != target.source {
			r.MoveRange(target, best.id)
		}
	}
	// The next choice is connected in advance, so that a failover needs no handshake.
	if standby := r.chooseSource(target, target.source, now); standby.voter != nil {
		r.session.Connect(standby.id)
	}
	return target.source
}

// selectRelay makes the relay the source of every range, which the monitor never judges. Package relays compares relays as a whole,
// and a change of relay is a disconnect, after which each stream asks for a barrier. See journal/decisions/relays.md.
func (r *Router) selectRelay(target *Range, now time.Duration) ring.NodeID {
	switch {
	case !r.session.IsConnected(session.RelayID):
		// The next connection wakes the monitor.
		return 0
	case now < target.relayBreaker.retryAt:
		r.monitorTask.RunAt(target.relayBreaker.retryAt)
		return 0
	}
	target.source = session.RelayID
	return target.source
}

// chooseSource returns the best source of target other than the node excluded, which may be zero.
func (r *Router) chooseSource(target *Range, excluded ring.NodeID, now time.Duration) candidate {
	return r.chooseReader(target, now, func(next *voter) (penalty int, isAllowed bool) {
		if r.streams.LacksCursor(target, next.id) {
			penalty = penaltyNoCursor
		}
		return penalty, next.id != excluded
	})
}

// MoveRange makes the voter id the source of target.
func (r *Router) MoveRange(target *Range, id ring.NodeID) {
	if target.source != 0 {
		r.stats.SourceChanges++
	}
	target.source, target.moveTime, target.confirmationTime, target.loadProbeTime = id, r.loop.Now(), 0, 0
	chosen := target.findVoter(id)
	chosen.readBreaker.allowRequests()
	chosen.barrierTime, chosen.wasLeftOverdue, chosen.hasBacklog = 0, false, false
	r.streams.MoveStreams(target)
	r.scheduleCheck(target, target.moveTime+lateCheckInterval, target.moveTime)
}

// SetStreamCounts follows each change in the streams of node id: it has streamCount, of which servedCount are not outgoing.
// The first of the latter starts the timeout for its heartbeats.
func (r *Router) SetStreamCounts(id ring.NodeID, streamCount, servedCount int) {
	serving := r.getNode(id)
	invariant.Check(streamCount >= 0, "node %d has %d streams", id, streamCount)
	if serving.servedCount == 0 && servedCount > 0 {
		serving.deadline = max(serving.deadline, r.loop.Now()+openAllowance)
		r.monitorTask.RunAt(serving.deadline + r.config.SilenceMargin)
	}
	serving.streamCount, serving.servedCount = streamCount, servedCount
}

// RecordBatch follows a batch of node id that was read at readTime, and whose updates have been applied by now. It returns the batch's round trip.
// That omits the wait for a poll: the node would otherwise send ever earlier, to be in time for the tick.
func (r *Router) RecordBatch(id ring.NodeID, batch *wire.FeedBatch, readTime, now time.Duration) (transitTime time.Duration) {
	sender, tick := r.getNode(id), r.session.GetTickSchedule()
	arrivalTime := tick.EstimateArrival(readTime, batch.SentTime+sender.transitTime)
	if batch.SentTime != 0 && !tick.IsParked() {
		sender.transitTime = arrivalTime - batch.SentTime
	}
	// A batch that only ends a stream has no time.
	if batch.SentTime != 0 && sender.streamCount > 0 {
		sender.peakDelay = max(sender.peakDelay, arrivalTime-batch.SentTime, arrivalTime-sender.deadline, 1)
		r.hasReceivedBatch = true
	}
	if sender.deadline = now + batch.NextBatchDelay; sender.servedCount > 0 {
		r.deadlineTask.RunAt(sender.deadline + r.config.SilenceMargin)
	}
	return max(arrivalTime-batch.SentTime+now-readTime, 1)
}

// RecordUpdate follows an update of target that its source has sent after a barrier, or with IsStale.
func (r *Router) RecordUpdate(target *Range, update *wire.StreamUpdate, now time.Duration) {
	r.RecordAnswer(target, target.source, update.IsStale)
	switch serving := target.findVoter(target.source); {
	case serving == nil:
	case update.IsStale || now-update.Watermark > r.config.StaleAfter:
		if serving.barrierTime, serving.hasBacklog = max(update.Watermark, 1), !update.IsStale; serving.hasBacklog {
			serving.backlogTime = now
		}
		r.getCheckTask(target).Defer()
	case update.Watermark > serving.barrierTime:
		serving.barrierTime, serving.hasBacklog = 0, false
	}
}

// RecordQueuedUpdate follows an update without IsStale, on a stream of target whose first request waits at the source, as behind the
// subscriptions of other clients. The source's barriers work, and a move would only put the stream at the end of another queue.
func (r *Router) RecordQueuedUpdate(target *Range, watermark time.Duration) {
	if serving := target.findVoter(target.source); serving != nil && watermark > serving.barrierTime {
		serving.barrierTime, serving.hasBacklog = 0, false
	}
}

// RecordOutgoingUpdate follows an update on a stream of node id that target left at leftAt. If it was left for its silence, it has
// answered sooner than the new source could take over, and gets the range back. If its answer is stale, the new source gets Config.StaleAfter.
func (r *Router) RecordOutgoingUpdate(target *Range, id ring.NodeID, watermark, leftAt, now time.Duration) {
	previous := target.findVoter(id)
	if previous != nil && previous.wasLeftOverdue && (now-watermark <= r.config.StaleAfter || now-leftAt > r.config.StaleAfter) {
		target.raiseTimeout(previous.deadline, now)
		r.MoveRange(target, id)
	}
}

// RecordLateUpdate follows a successful update on a closed stream of node id. A range that left the node for its silence,
// and has not reconciled since, cannot return to that stream, but the node is no worse than its other voters.
func (r *Router) RecordLateUpdate(id ring.NodeID, watermark, now time.Duration) {
	sender := r.getNode(id)
	if !sender.isOverdue || now-watermark > r.config.StaleAfter {
		return
	}
	sender.isOverdue = false
	for _, affected := range sender.ranges {
		if previous := affected.findVoter(id); previous.wasLeftOverdue && !r.streams.IsFollowing(affected) {
			previous.readBreaker.allowRequests()
			affected.raiseTimeout(sender.deadline, now)
		}
	}
}
