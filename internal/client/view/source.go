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

// sourceSet holds the streams of all views by their source, and passes each message of a source to its partition.
type sourceSet struct {
	reader             *Reader
	sourcesByID        map[ring.NodeID]*source
	partitionsByStream map[uint64]*partition
	// splitStreamsByID has the streams whose element of partitionsByStream has been replaced by its parts.
	splitStreamsByID map[uint64]*splitStream
	// batchTime is the arrival of the batch that is being applied, or zero. batchCount includes that batch.
	batchTime  time.Duration
	batchCount uint64
	// group is scratch space for the appliers. backgroundValueCount counts the values that the valueQueues are decoding off the loop.
	group                recordGroup
	backgroundValueCount int
}

func newSourceSet(reader *Reader) *sourceSet {
	return &sourceSet{
		reader: reader, sourcesByID: map[ring.NodeID]*source{}, partitionsByStream: map[uint64]*partition{}, splitStreamsByID: map[uint64]*splitStream{},
	}
}

func (s *sourceSet) attachPartition(id ring.NodeID, p *partition) (attached *source, streamID uint64) {
	if attached = s.sourcesByID[id]; attached == nil {
		attached = &source{id: id}
		s.sourcesByID[id] = attached
	}
	attached.streamCount++
	s.addPartition(attached, p)
	streamID = s.reader.session.NewRequestID()
	s.partitionsByStream[streamID] = p
	return attached, streamID
}

func (s *sourceSet) addPartition(serving *source, p *partition) {
	serving.partitions = append(serving.partitions, p)
	s.reportStreamCounts(serving)
}

func (s *sourceSet) removePartition(p *partition) {
	p.source.partitions = slices.DeleteFunc(p.source.partitions, func(other *partition) bool { return other == p })
	s.reportStreamCounts(p.source)
}

func (s *sourceSet) reportStreamCounts(changed *source) {
	s.reader.router.SetStreamCounts(changed.id, changed.streamCount, len(changed.partitions))
}

func (s *sourceSet) endStream(ended *stream) {
	invariant.Check(s.partitionsByStream[ended.streamID] != nil, "stream %d ended twice", ended.streamID)
	if !ended.source.isDisconnected {
		s.reader.session.Send(ended.source.id, &wire.CloseStream{StreamID: ended.streamID})
	}
	ended.source.streamCount--
	s.reportStreamCounts(ended.source)
	delete(s.partitionsByStream, ended.streamID)
}

// handleDisconnect closes the streams of node id, whose connection has ended. Their views open others.
func (s *sourceSet) handleDisconnect(id ring.NodeID) {
	lost := s.sourcesByID[id]
	if lost == nil {
		return
	}
	lost.isDisconnected, lost.watchLimit = true, wire.WatchLimit{}
	for _, p := range slices.Clone(lost.partitions) {
		s.failStream(p)
	}
	for _, v := range s.reader.views {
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

func (s *sourceSet) failStream(p *partition) {
	if !p.source.isDisconnected {
		s.reader.router.RecordReadFailure(p.route.Range, p.source.id)
	}
	p.closeStream()
	p.view.sendTask.Defer()
}

func (s *sourceSet) handleBatch(id ring.NodeID, batch *wire.FeedBatch) {
	sender := s.sourcesByID[id]
	if sender == nil {
		return
	}
	now := s.reader.loop.Now()
	// The source extrapolates this clock, even while a hypervisor has stopped it or
	// either oscillator is faulty. The error is then at most the batch's transit time. For example,
	// a batch with SentTime 900 arrives at 850, so each of its watermarks is lowered by 50.
	extrapolationError := max(batch.SentTime-now, 0)
	s.batchTime = now
	s.batchCount++
	for index := range batch.Updates {
		update := &batch.Updates[index]
		update.Watermark -= extrapolationError
		switch p := s.partitionsByStream[update.StreamID]; {
		case p == nil:
			if update.Status == wire.StatusOK {
				s.reader.router.RecordLateUpdate(id, update.Watermark, now)
			}
		case p.source == sender && p.streamID == update.StreamID:
			p.lastBatchNumber = s.batchCount
			s.handleStreamUpdate(p, update)
		case p.outgoing.source == sender && p.outgoing.streamID == update.StreamID:
			if p.handleOutgoingUpdate(update); p.outgoing.source != nil {
				s.reader.router.RecordOutgoingUpdate(p.route.Range, id, update.Watermark, p.outgoing.startTime, now)
			}
		default:
			if split := s.splitStreamsByID[update.StreamID]; split != nil && split.partitions[0].outgoing.source == sender {
				split.handleUpdate(update)
			}
		}
	}
	if batch.HasSharedWatermark {
		s.applySharedWatermark(sender, batch.SharedWatermark-extrapolationError)
	}
	readTime := now
	now, s.batchTime = s.reader.loop.Now(), 0
	transitTime := s.reader.router.RecordBatch(id, batch, readTime, now)
	if batch.NeedsPull {
		s.reader.session.Send(id, &wire.FeedPull{ReceivedBytes: batch.SentBytes, ClientTime: now, TransitTime: transitTime})
	}
}

// applySharedWatermark omits a stream with no update yet, which sender may not have opened, and one whose records are being decoded.
func (s *sourceSet) applySharedWatermark(sender *source, watermark time.Duration) {
	for _, p := range sender.partitions {
		if p.lastBatchNumber != 0 && p.lastBatchNumber != s.batchCount && p.values.isEmpty() {
			p.applyProgress(&wire.StreamProgress{Watermark: watermark})
		}
	}
}

func (s *sourceSet) handleStreamUpdate(p *partition, update *wire.StreamUpdate) {
	p.hasOverflowed = p.hasOverflowed || update.Status == wire.StatusOverloaded || update.HasDroppedChanges
	switch {
	case update.Status == wire.StatusOverloaded && p.isVerified() && p.startedRequest != 0:
		// The view was too slow, which is no fault of the source.
		p.closeStream()
		p.view.sendTask.Defer()
	case update.Status != wire.StatusOK || p.handleUpdate(update) != nil:
		p.recordLoadRefusal()
		s.failStream(p)
	case p.startedRequest != 0 || update.IsStale:
		s.reader.router.RecordUpdate(p.route.Range, update, s.batchTime)
	default:
		s.reader.router.RecordQueuedUpdate(p.route.Range, update.Watermark)
	}
}

// handleValue returns the value's credit once the view has it, so a slow client gets fewer versions.
func (s *sourceSet) handleValue(id ring.NodeID, message *wire.FeedValue) {
	returnCredit := func() {
		s.reader.session.Send(id, &wire.FeedPull{ReceivedLargeBytes: message.SentLargeBytes, ClientTime: s.reader.loop.Now()})
	}
	p := s.partitionsByStream[message.StreamID]
	if p == nil || p.streamID != message.StreamID || p.source.id != id {
		returnCredit()
		return
	}
	p.values.receiveValue(message.Value, returnCredit)
}

// handleWatchLimit fails the incomplete watches that the node refuses. Their keys leave its streams, which go on.
func (s *sourceSet) handleWatchLimit(id ring.NodeID, limit *wire.WatchLimit) {
	sender := s.sourcesByID[id]
	if sender == nil {
		return
	}
	if sender.watchLimit = *limit; !limit.RefusesKeys {
		return
	}
	for _, v := range s.reader.views {
		// A former source sends a notice for each request of a closed stream, and a check visits every key of a watch.
		if slices.ContainsFunc(sender.partitions, func(p *partition) bool { return p.view == v }) {
			v.watchLimit.failRefusedWatches(id)
		}
	}
}
