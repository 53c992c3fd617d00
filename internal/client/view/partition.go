package view

import (
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// partition is the part of a view that lies in one range. While it watches
// anything, it has a stream from the route's source or is about to open one.
type partition struct {
	view  *View
	route *barrier.Route
	index int
	// prefixCount includes the closing prefixes.
	prefixCount int
	listings    prefix.Listings
	// cursors are the last wire.StreamProgress.Cursors that held for everything readable.
	cursors []wire.LogPosition
	// hasOverflowed is set from an overflow until a stream has reconciled without one.
	hasOverflowed bool
	subscribers   waiter.Queue
	load          loadProgress
	mirrored      mirroredPartition
	applier       applier

	stream
	outgoing outgoingStream
}

// stream is the part of a partition that ends with its connection to a source. It is closed while source is nil.
type stream struct {
	source   *source
	streamID uint64
	// lastBatchNumber is sourceSet.batchCount at the stream's last update, or zero.
	lastBatchNumber uint64
	requests        request.Queue
	startedRequest  uint64
	// loadedRecordCount counts the records that have arrived while the stream was loading.
	loadedRecordCount int
	// barrierClock is the clock of barrier.Tracker when the stream last asked for a barrier.
	barrierClock uint64
	// streamWatermark is the last watermark that the stream gave in phaseFollowing, or zero.
	streamWatermark time.Duration
	// sentListings wait for the values that they named, oldest first.
	sentListings []sentListing
	// deltaLoads has the last request that queueValue has made for a delta of each key, until that is complete.
	deltaLoads map[string]*request.Request
	// hasDroppedChanges is set once a wire.StreamProgress has reported that.
	hasDroppedChanges bool

	reconciler reconciler
	publisher  publisher
	values     valueQueue
}

func newPartition(owner *View, current *barrier.Route, index int) *partition {
	p := &partition{view: owner, route: current, index: index, listings: owner.prefixes.NewListings()}
	p.applier.partition, p.stream = p, newStream(p)
	return p
}

// newStream returns a closed stream.
func newStream(p *partition) stream {
	return stream{reconciler: reconciler{partition: p}, publisher: newPublisher(p), values: valueQueue{partition: p}}
}

func (p *partition) getWatermark() time.Duration { return p.view.watermarks.GetByIndex(p.index) }

func (p *partition) advanceWatermark(watermark time.Duration) {
	if watermark > p.getWatermark() {
		p.view.editor.SetWatermark(p.index, watermark)
	}
}

// announceChange reports that changed has become readable.
func (p *partition) announceChange(changed *table.Entry) {
	if p.view.mirror != nil {
		p.view.mirror.reportChange(changed)
	} else {
		p.view.editor.AnnounceChange(p.index, changed)
	}
}

// isEmpty reports whether the partition needs no stream.
func (p *partition) isEmpty() bool {
	return p.applier.entryCount == 0 && p.prefixCount == 0 && p.view.mirror == nil
}

// isVerified reports whether the stream's watermark holds for everything readable.
func (p *partition) isVerified() bool { return p.reconciler.isDone() && !p.requests.HasVerifications() }

// isVerifiedThrough reports whether the stream has reconciled, and has completed the verifications up
// to requestID. On a slow cluster later ones overlap, so that the stream is never verified as a whole.
func (p *partition) isVerifiedThrough(requestID uint64) bool {
	return p.isVerified() || p.reconciler.isDone() && p.publisher.stage.IsEmpty() &&
		!p.requests.HasVerificationThrough(requestID) && !p.requests.HasInheritedVerification()
}

// advanceStream opens or closes the stream as needed, reconciles for up to about remainingKeys, and
// sends what the window allows.
func (p *partition) advanceStream(remainingKeys *int) {
	p.replaceOverflowedStream()
	switch {
	case p.isEmpty():
		invariant.Check(p.listings.Len() == 0, "a partition with no prefix has %d listings", p.listings.Len())
		p.closeStreams()
		if p.cursors, p.load = nil, (loadProgress{}); p.getWatermark() != lag.NoWatermark {
			p.view.editor.SetWatermark(p.index, lag.NoWatermark)
		}
		return
	case p.source == nil && (!p.takeTurnAfterSplit() || !p.openStream()):
		return
	}
	if p.reconciler.advance(remainingKeys); p.reconciler.phase == phaseSubscribing {
		return
	}
	p.sendRequests()
}

// openStream reports false if no voter may be tried now.
func (p *partition) openStream() bool {
	reader := p.view.reader
	id := reader.router.SelectSource(p.route.Range)
	if id == 0 {
		return false
	}
	if p.source != nil {
		return true // The move has resumed the outgoing stream.
	}
	p.source, p.streamID = reader.sources.attachPartition(id, p)
	reader.session.Send(id, &wire.OpenStream{
		StreamID: p.streamID, Incarnation: reader.routes.GetIncarnation(), Span: p.route.Span, ClientTime: reader.loop.Now(),
	})
	if p.view.tickInterval > 0 {
		p.sendTick()
	}
	p.requestOverflowSurvival()
	p.reconciler.start()
	return true
}

func (p *partition) sendTick() {
	v := p.view
	v.reader.session.Send(p.source.id, &wire.SetTick{StreamID: p.streamID, TickTime: v.tickTime, Interval: v.tickInterval})
}

func (p *partition) closeStream() {
	if p.source != nil {
		p.view.reader.sources.endStream(&p.stream)
		p.view.reader.sources.removePartition(p)
		p.stream = newStream(p)
	}
}

// closeStreams also closes the outgoing stream.
func (p *partition) closeStreams() {
	p.closeStream()
	p.closeOutgoing()
}

// handleUpdate applies a successful update of the partition's stream.
func (p *partition) handleUpdate(update *wire.StreamUpdate) error {
	v := p.view
	invariant.Check(p.source.id == p.route.GetSource(), "stream %d is from node %d, and its range's source is %d", p.streamID, p.source.id, p.route.GetSource())
	if p.source.id == session.RelayID && p.getWatermark() == lag.NoWatermark && update.StartedRequest == 0 && len(update.Records) == 0 && update.IsOrdinary() && !update.HasDroppedChanges {
		// The watermark of this update covers no readable key. Without it, another relay can serve the first load with no barrier.
		return nil
	}
	p.route.RecordObservation(p.source.id, v.reader.routes.AdvanceClock())
	p.reportProgress()
	if p.getWatermark() == lag.NoWatermark {
		p.view.editor.SetWatermark(p.index, update.Watermark)
	}
	p.startedRequest = update.StartedRequest
	var err error
	if update.IsOrdinary() {
		err = p.applier.applyRecords(update.Records)
	} else {
		err = p.publisher.applyGroupExtent(update)
	}
	if err != nil {
		return err
	}
	p.publisher.publishGroups()
	if !p.values.isEmpty() {
		p.values.holdProgress(&update.StreamProgress)
	} else {
		p.applyProgress(&update.StreamProgress)
	}
	if v.waiters.Len() > 0 && v.memory.isOverLimit() {
		v.sendTask.Defer()
	}
	return nil
}

// applyProgress follows the records that precede progress in the stream.
func (p *partition) applyProgress(progress *wire.StreamProgress) {
	if progress.HasDroppedChanges {
		p.hasDroppedChanges = true
		p.view.sendTask.Defer()
	}
	for p.requests.HasCompleted(progress.CompletedRequest) {
		p.recordLoadProgress(0)
		p.completeRequest(p.requests.TakeCompleted(), progress)
	}
	if p.publisher.publishGroups(); !p.reconciler.isDone() || !p.publisher.stage.IsEmpty() {
		return
	}
	if p.requests.Len() == 0 {
		p.recordLoadCompletion()
	}
	p.streamWatermark = progress.Watermark
	if p.advanceWatermark(p.requests.LimitWatermark(progress.Watermark)); !p.requests.HasVerifications() {
		if p.closeOutgoing(); len(progress.Cursors) > 0 {
			p.cursors = progress.Cursors
		}
	}
	p.completeListings()
}

func (p *partition) completeRequest(completed *request.Request, progress *wire.StreamProgress) {
	p.route.RecordCompletion()
	p.forgetDeltaLoads(completed)
	if completed.Barrier != wire.BarrierNone {
		p.route.RecordBarrier(p.source.id, completed.SentClock)
	}
	if (p.hasDroppedChanges || progress.HasWholeSlots) && len(completed.Watches) > 0 {
		p.updateMemberships()
	}
	for _, watch := range completed.Watches {
		p.finishListing(watch)
	}
	p.reconciler.handleCompletion(completed.RequestID, progress.IsHistoryLost)
	p.view.sendTask.Defer()
}
