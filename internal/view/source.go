package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// openAllowance is the time for a node's first answer, besides the silence margin.
	openAllowance    = 30 * time.Millisecond
	maxSilenceMargin = 5 * time.Second
	// watermarkAgeSampleCount is the length of the moving average of the watermarks' age.
	watermarkAgeSampleCount = 1024
)

// source is a node that feeds streams, or has done so.
type source struct {
	id         ring.NodeID
	partitions []*partition
	// deadline is when its next batch is due.
	deadline time.Duration
	// confirmationTime is when an overdue source is checked for the last time, or zero.
	confirmationTime time.Duration
	// wasSilent is set from when it is left for silence until its next batch.
	wasSilent      bool
	isDisconnected bool
}

func (r *Reader) findSource(id ring.NodeID) *source {
	for _, candidate := range r.sources {
		if candidate.id == id {
			return candidate
		}
	}
	return nil
}

// selectSource returns the node for a new stream of target, or zero if the monitor
// will try again later.
func (r *Reader) selectSource(target *route) ring.NodeID {
	id, readyTime := r.selectVoter(target, nil)
	if readyTime > r.loop.Now() {
		r.monitorTask.RunAt(readyTime)
		return 0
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

// moveRoute makes id the source of target. Each view opens its stream anew.
func (r *Reader) moveRoute(target *route, id ring.NodeID) {
	if target.source != 0 {
		r.stats.SourceChanges++
		target.moveTime = r.loop.Now()
	}
	target.source, target.sourceWatermark = id, r.loop.Now()
	index := r.findRouteIndex(target.span.First)
	for _, v := range r.views {
		v.partitions[index].closeStream()
		v.sendTask.Defer()
	}
}

func (r *Reader) attachPartition(id ring.NodeID, p *partition) (attached *source, streamID uint64) {
	if attached = r.findSource(id); attached == nil {
		attached = &source{id: id}
		r.sources = append(r.sources, attached)
	}
	if len(attached.partitions) == 0 {
		attached.deadline, attached.confirmationTime = r.loop.Now()+openAllowance, 0
		r.monitorTask.RunAt(attached.deadline + r.silenceMargin)
	}
	attached.partitions = append(attached.partitions, p)
	streamID = r.session.NewRequestID()
	r.partitionsByStream[streamID] = p
	return attached, streamID
}

func (r *Reader) detachPartition(p *partition) {
	if !p.source.isDisconnected {
		r.session.Send(p.source.id, &wire.CloseStream{StreamID: p.streamID})
	}
	p.source.partitions = slices.DeleteFunc(p.source.partitions, func(other *partition) bool { return other == p })
	delete(r.partitionsByStream, p.streamID)
}

// leaveSource closes the streams of failed. Their views open others.
func (r *Reader) leaveSource(failed *source) {
	for _, p := range slices.Clone(failed.partitions) {
		r.failStream(p)
	}
}

func (r *Reader) failStream(p *partition) {
	r.markFailed(p.route, p.source.id)
	p.closeStream()
	p.view.sendTask.Defer()
}

func (r *Reader) handleBatch(id ring.NodeID, batch *wire.FeedBatch) {
	sender := r.findSource(id)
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
		if p := r.partitionsByStream[update.StreamID]; p != nil && p.source == sender {
			r.handleStreamUpdate(p, update)
		}
	}
	now, r.batchTime = r.loop.Now(), 0
	if index := slices.IndexFunc(batch.Updates, func(update wire.StreamUpdate) bool { return len(update.Records) > 0 }); index >= 0 {
		age := min(now-batch.Updates[index].Watermark, maxHintTolerance/hintToleranceFactor)
		r.typicalWatermarkAge += (age - r.typicalWatermarkAge) / watermarkAgeSampleCount
	}
	if batch.NeedsPull {
		r.session.Send(id, &wire.FeedPull{ReceivedBytes: batch.SentBytes, ClientTime: now, TransitTime: max(now-batch.SentTime, 1)})
	}
	if sender.wasSilent {
		r.stats.FalseAlarms++
	}
	// A late batch widens the margin before a later one causes a needless reconcile.
	if lateness := now - sender.deadline; lateness > r.silenceMargin/2 && (sender.wasSilent || len(sender.partitions) > 0) {
		r.silenceMargin, r.marginTime = min(2*lateness, 2*r.silenceMargin, maxSilenceMargin), now
	}
	sender.deadline, sender.confirmationTime, sender.wasSilent = now+batch.NextBatchDelay, 0, false
	r.monitorTask.RunAt(sender.deadline + r.silenceMargin)
}

func (r *Reader) handleStreamUpdate(p *partition, update *wire.StreamUpdate) {
	p.route.sourceWatermark = max(p.route.sourceWatermark, update.Watermark)
	switch {
	case update.Status == wire.StatusOverloaded && p.isVerified() && p.startedRequest != 0:
		// The view was too slow, which is no fault of the source.
		p.closeStream()
		p.view.sendTask.Defer()
	case update.Status != wire.StatusOK || p.handleUpdate(update) != nil:
		r.failStream(p)
	case p.startedRequest != 0 || update.IsStale:
		r.markAnswered(p.route, p.source.id, update.IsStale)
		if update.IsStale {
			r.monitorTask.Defer()
		}
	}
}
