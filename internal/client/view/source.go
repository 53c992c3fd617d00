package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// source is a node that feeds streams, or has done so.
type source struct {
	id         ring.NodeID
	partitions []*partition
	// streamCount includes the outgoing streams, which partitions lacks.
	streamCount    int
	isDisconnected bool
	// loadAdvancedAt is the latest loadProgress.advancedAt that one of its streams has caused.
	loadAdvancedAt time.Duration
	// watchLimit is the last of its present connection.
	watchLimit wire.WatchLimit
}

func (r *Reader) attachPartition(id ring.NodeID, p *partition) (attached *source, streamID uint64) {
	if attached = r.sourcesByID[id]; attached == nil {
		attached = &source{id: id}
		r.sourcesByID[id] = attached
	}
	attached.streamCount++
	r.addPartition(attached, p)
	streamID = r.session.NewRequestID()
	r.partitionsByStream[streamID] = p
	return attached, streamID
}

func (r *Reader) addPartition(serving *source, p *partition) {
	serving.partitions = append(serving.partitions, p)
	r.reportStreamCounts(serving)
}

func (r *Reader) removePartition(p *partition) {
	p.source.partitions = slices.DeleteFunc(p.source.partitions, func(other *partition) bool { return other == p })
	r.reportStreamCounts(p.source)
}

func (r *Reader) reportStreamCounts(changed *source) {
	r.router.SetStreamCounts(changed.id, changed.streamCount, len(changed.partitions))
}

func (r *Reader) endStream(ended *stream) {
	invariant.Check(r.partitionsByStream[ended.streamID] != nil, "stream %d ended twice", ended.streamID)
	if !ended.source.isDisconnected {
		r.session.Send(ended.source.id, &wire.CloseStream{StreamID: ended.streamID})
	}
	ended.source.streamCount--
	r.reportStreamCounts(ended.source)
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
			if lost.id == session.RelayID {
				// A relay's cursor covers only the keys that the view has loaded from that relay, and the next connection may lead to another.
				p.cursors = nil
			}
		}
	}
	lost.isDisconnected = false
}

func (r *Reader) failStream(p *partition) {
	if !p.source.isDisconnected {
		r.router.RecordReadFailure(p.route.Range, p.source.id)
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
	r.batchCount++
	for index := range batch.Updates {
		update := &batch.Updates[index]
		update.Watermark -= extrapolationError
		switch p := r.partitionsByStream[update.StreamID]; {
		case p == nil:
			if update.Status == wire.StatusOK {
				r.router.RecordLateUpdate(id, update.Watermark, now)
			}
		case p.source == sender && p.streamID == update.StreamID:
			p.lastBatchNumber = r.batchCount
			r.handleStreamUpdate(p, update)
		case p.outgoing.source == sender && p.outgoing.streamID == update.StreamID:
			if p.handleOutgoingUpdate(update); p.outgoing.source != nil {
				r.router.RecordOutgoingUpdate(p.route.Range, id, update.Watermark, p.outgoing.startTime, now)
			}
		}
	}
	if batch.HasSharedWatermark {
		r.applySharedWatermark(sender, batch.SharedWatermark-extrapolationError)
	}
	readTime := now
	now, r.batchTime = r.loop.Now(), 0
	transitTime := r.router.RecordBatch(id, batch, readTime, now)
	if batch.NeedsPull {
		r.session.Send(id, &wire.FeedPull{ReceivedBytes: batch.SentBytes, ClientTime: now, TransitTime: transitTime})
	}
}

// applySharedWatermark omits a stream with no update yet, which sender may not have opened, and one whose records are being decoded.
func (r *Reader) applySharedWatermark(sender *source, watermark time.Duration) {
	for _, p := range sender.partitions {
		if p.lastBatchNumber != 0 && p.lastBatchNumber != r.batchCount && len(p.pendingValues) == 0 {
			p.applyProgress(&wire.StreamProgress{Watermark: watermark})
		}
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
		r.router.RecordUpdate(p.route.Range, update, r.batchTime)
	}
}
