package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// openAllowance is the time for a node's first answer, besides the timeout of any other.
const openAllowance = 30 * time.Millisecond

// source is a node that feeds streams, or has done so.
type source struct {
	id         ring.NodeID
	partitions []*partition
	// deadline is when its next batch is due.
	deadline time.Duration
	// streamCount includes the outgoing streams, which partitions lacks.
	streamCount int
	delay       latency.Estimate
	// peakDelay is the highest since the last sample.
	peakDelay      time.Duration
	isDisconnected bool
	// summedDelay is its part of Reader.delaySum, if isSummed.
	summedDelay time.Duration
	isSummed    bool
	// isSuspected means that one of its routes may need a move before its deadline has passed.
	isSuspected bool
	// isOverdue means that a route has left it for its silence since the last recordFalseAlarms.
	isOverdue bool
	// loadAdvancedAt is the latest loadProgress.advancedAt that one of its streams has caused.
	loadAdvancedAt time.Duration
	// watchLimit is the last of its present connection.
	watchLimit wire.WatchLimit
}

func (s *source) removePartition(p *partition) {
	s.partitions = slices.DeleteFunc(s.partitions, func(other *partition) bool { return other == p })
}

// selectSource returns the node for a new stream of target, or zero if the monitor
// will try again later. A source that has not failed stays, whatever its neighbors suspect.
func (r *Reader) selectSource(target *route) ring.NodeID {
	if r.session.UsesRelay() {
		return r.selectRelay(target)
	}
	id, now := target.source, r.loop.Now()
	if serving := target.findVoter(id); serving == nil || serving.isDown || r.computePenalty(serving, now) >= penaltyFailed {
		var readyTime time.Duration
		if id, readyTime = r.selectVoter(target, nil); readyTime > now {
			r.monitorTask.RunAt(readyTime)
			return 0
		}
	}
	if id != target.source {
		r.moveRoute(target, id)
	}
	// The next choice is connected in advance, so that a failover needs no handshake.
	if standby, _ := r.selectVoter(target, func(other ring.NodeID) bool { return other == id }); standby != 0 {
		r.session.Connect(standby)
	}
	return id
}

// moveRoute makes id the source of target. Each view opens a stream there.
func (r *Reader) moveRoute(target *route, id ring.NodeID) {
	if target.source != 0 {
		r.stats.SourceChanges++
	}
	target.source, target.confirmationTime = id, 0
	chosen := target.findVoter(id)
	chosen.failureTime, chosen.barrierTime, chosen.isOverdue, chosen.hasBacklog = 0, 0, false, false
	index := r.findRouteIndex(target.span.First)
	for _, v := range r.views {
		v.partitions[index].moveStream(id)
		v.sendTask.Defer()
	}
}

func (r *Reader) attachPartition(id ring.NodeID, p *partition) (attached *source, streamID uint64) {
	if attached = r.sourcesByID[id]; attached == nil {
		attached = &source{id: id, delay: latency.Estimate{HalfLife: delayHalfLife}}
		r.sources, r.sourcesByID[id] = append(r.sources, attached), attached
	}
	attached.streamCount++
	r.addPartition(attached, p)
	streamID = r.session.NewRequestID()
	r.partitionsByStream[streamID] = p
	return attached, streamID
}

// addPartition adds p to the partitions of serving. The first one starts the timeout for its heartbeats.
func (r *Reader) addPartition(serving *source, p *partition) {
	if len(serving.partitions) == 0 {
		serving.deadline = max(serving.deadline, r.loop.Now()+openAllowance)
		r.monitorTask.RunAt(serving.deadline + r.config.SilenceMargin)
	}
	serving.partitions = append(serving.partitions, p)
}

func (r *Reader) endStream(ended *stream) {
	invariant.Check(r.partitionsByStream[ended.streamID] != nil, "stream %d ended twice", ended.streamID)
	if !ended.source.isDisconnected {
		r.session.Send(ended.source.id, &wire.CloseStream{StreamID: ended.streamID})
	}
	ended.source.streamCount--
	delete(r.partitionsByStream, ended.streamID)
}

// leaveSource closes the streams of lost, whose connection has ended. Their views open others.
func (r *Reader) leaveSource(lost *source) {
	lost.isDisconnected, lost.watchLimit = true, wire.WatchLimit{}
	for _, p := range slices.Clone(lost.partitions) {
		r.failStream(p)
	}
	for _, v := range r.views {
		for _, p := range v.partitions {
			if p.outgoing.source == lost {
				p.closeOutgoing()
			}
		}
	}
	lost.isDisconnected = false
}

func (r *Reader) failStream(p *partition) {
	r.markFailed(p.route, p.source.id)
	if r.session.UsesRelay() && !p.source.isDisconnected {
		r.delayRelayRetry(p.route)
	}
	p.closeStream()
	p.view.sendTask.Defer()
}

func (r *Reader) handleBatch(id ring.NodeID, batch *wire.FeedBatch) {
	sender := r.sourcesByID[id]
	if sender == nil {
		return
	}
	now := r.loop.Now()
	// The source extrapolates this clock, even while a hypervisor has stopped it or
	// either oscillator is faulty. The error is then at most the batch's transit time.
	extrapolationError := max(batch.SentTime-now, 0)
	r.batchTime = now
	for index := range batch.Updates {
		update := &batch.Updates[index]
		update.Watermark -= extrapolationError
		switch p := r.partitionsByStream[update.StreamID]; {
		case p == nil:
			if sender.isOverdue && update.Status == wire.StatusOK && now-update.Watermark <= r.config.StaleAfter {
				r.recordFalseAlarms(sender, now)
			}
		case p.source == sender && p.streamID == update.StreamID:
			r.handleStreamUpdate(p, update)
		case p.outgoing.source == sender && p.outgoing.streamID == update.StreamID:
			// If the old source's answer is stale, the new one gets Config.StaleAfter to reconcile.
			if p.handleOutgoingUpdate(update); p.outgoing.source != nil && (now-update.Watermark <= r.config.StaleAfter || now-p.outgoing.startTime > r.config.StaleAfter) {
				r.returnToSource(p.route, sender)
			}
		}
	}
	// A batch that only ends a stream has no time.
	if batch.SentTime != 0 && sender.streamCount > 0 {
		sender.peakDelay = max(sender.peakDelay, now-batch.SentTime, now-sender.deadline, 1)
	}
	now, r.batchTime = r.loop.Now(), 0
	if batch.NeedsPull {
		r.session.Send(id, &wire.FeedPull{ReceivedBytes: batch.SentBytes, ClientTime: now, TransitTime: max(now-batch.SentTime, 1)})
	}
	if sender.deadline = now + batch.NextBatchDelay; len(sender.partitions) > 0 {
		r.deadlineTask.RunAt(sender.deadline + r.config.SilenceMargin)
	}
}

func (r *Reader) handleStreamUpdate(p *partition, update *wire.StreamUpdate) {
	p.hasOverflowed = p.hasOverflowed || update.Status == wire.StatusOverloaded || update.HasDroppedChanges
	switch {
	case update.Status == wire.StatusOverloaded && p.isVerified() && p.startedRequest != 0:
		// The view was too slow, which is no fault of the source.
		p.closeStream()
		p.view.sendTask.Defer()
	case update.Status != wire.StatusOK || p.handleUpdate(update) != nil:
		p.load.minRecordCount = max(p.load.minRecordCount, p.loadedRecordCount+1)
		r.failStream(p)
	case p.startedRequest != 0 || update.IsStale:
		r.markAnswered(p.route, p.source.id, update.IsStale)
		switch serving := p.route.findVoter(p.source.id); {
		case serving == nil:
		case update.IsStale || r.batchTime-update.Watermark > r.config.StaleAfter:
			if serving.barrierTime, serving.hasBacklog = max(update.Watermark, 1), !update.IsStale; serving.hasBacklog {
				serving.backlogTime = r.batchTime
			}
			r.monitorTask.Defer()
		case update.Watermark > serving.barrierTime:
			serving.barrierTime, serving.hasBacklog = 0, false
		}
	}
}
