package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// partition is the part of a view that lies in one range. While it watches
// anything, it has a stream from the route's source or is about to open one.
type partition struct {
	view                    *View
	route                   *route
	index                   int
	entryCount, prefixCount int
	// listings holds the prefixes that the partition has not completely listed.
	listings map[*prefixWatch]listing
	// absenceTime is the last time at which the partition learned that a key for
	// which it keeps no entry is deleted.
	absenceTime time.Duration
	// cursors are the last wire.StreamProgress.Cursors that held for everything readable.
	cursors []wire.LogPosition
	// hasOverflowed is set from an overflow until a stream has reconciled without one.
	hasOverflowed bool
	subscribers   subscriptionQueue
	load          loadProgress
	mirrored      mirroredPartition

	stream
	outgoing outgoingStream
}

// stream is the part of a partition that ends with its connection to a source. The zero stream is closed.
type stream struct {
	source   *source
	streamID uint64
	// lastBatchNumber is the Reader's batchCount at the stream's last update, or zero.
	lastBatchNumber uint64
	reconcile
	// requests holds the incomplete requests, of which the first sentCount are sent.
	requests       []*request
	sentCount      int
	startedRequest uint64
	// loadedRecordCount counts the records that have arrived while the stream was loading.
	loadedRecordCount int
	// barrierClock is the reader's clock when the stream last asked for a barrier.
	barrierClock uint64
	// verificationCount counts the requests that readable keys wait for. Each limits the view's watermark.
	verificationCount int
	// streamWatermark is the last watermark that the stream gave in phaseFollowing, or zero.
	streamWatermark time.Duration
	// sentListings wait for the values that they named, oldest first.
	sentListings []sentListing
	// pendingValues holds the stream's records that are not yet applied, and any after them, oldest first.
	pendingValues []*pendingValue
	// hasDroppedChanges is that of the last wire.StreamProgress.
	hasDroppedChanges bool
	stage             stage
	// The staged records wait for the verifications up to lastBlockingID, whose keys may be behind them.
	lastBlockingID uint64
	parts          groupParts
}

type request struct {
	wire.StreamRequest
	isVerification bool
	// mayHaveUnwatchedKeys marks a request that was unsent when a node refused a watch.
	mayHaveUnwatchedKeys bool
	// maxWatermark is the stream's watermark from before the verification became necessary.
	// It is zero if the key has been in doubt since an earlier stream.
	maxWatermark time.Duration
	// watches are the prefixes that the request lists for the first time.
	watches []*prefixWatch
	// ownWriteClock is the last of the client's own writes that the source must have.
	ownWriteClock uint64
	sentClock     uint64
}

func newPartition(owner *View, current *route, index int) *partition {
	return &partition{view: owner, route: current, index: index, listings: map[*prefixWatch]listing{}}
}

func (p *partition) getWatermark() int64 { return p.view.layout.Load().watermarks[p.index].Load() }

func (p *partition) setWatermark(watermark int64) {
	p.view.layout.Load().watermarks[p.index].Store(watermark)
	p.view.reportWatermarks()
}

func (p *partition) advanceWatermark(watermark time.Duration) {
	if int64(watermark) > p.getWatermark() {
		p.setWatermark(int64(watermark))
	}
}

// isEmpty reports whether the partition needs no stream.
func (p *partition) isEmpty() bool {
	return p.entryCount == 0 && p.prefixCount == 0 && p.view.mirror == nil
}

// isVerified reports whether the stream's watermark holds for everything readable.
func (p *partition) isVerified() bool { return p.phase == phaseFollowing && p.verificationCount == 0 }

// hasStarted reports whether a stream at startedRequest has passed the barrier of requestID.
func hasStarted(startedRequest, requestID uint64) bool { return startedRequest >= max(requestID, 1) }

// queueRequest adds a request to the open stream.
func (p *partition) queueRequest(operation wire.StreamOperation) *request {
	p.view.lastRequestID++
	added := &request{StreamRequest: wire.StreamRequest{RequestID: p.view.lastRequestID, Operation: operation}}
	p.requests = append(p.requests, added)
	p.view.sendTask.Defer()
	return added
}

// queueKey adds key to the last request if that is unsent and has room, or else to a new one.
// Without a stream it returns nil, because the next stream starts from the table.
func (p *partition) queueKey(operation wire.StreamOperation, key string) *request {
	if p.source == nil {
		p.view.sendTask.Defer()
		return nil
	}
	last := len(p.requests) - 1
	if last < p.sentCount || p.requests[last].Operation != operation || len(p.requests[last].Keys) == wire.MaxKeysPerRequest {
		p.queueRequest(operation)
		last++
	}
	target := p.requests[last]
	target.Keys = append(target.Keys, wire.KeyVersion{Key: key})
	return target
}

// queueWatch subscribes to key, and loads it unless it is at version held. It returns the request's ID, or zero.
func (p *partition) queueWatch(key string, held record.Version) (requestID uint64) {
	return p.queueLoad(wire.WatchKeys, key, held)
}

// loadSubscribedKeys is the operation of a queued request for the first load of keys that the stream has subscribed. It is sent as
// wire.LoadKeys, since a node would count the keys of a wire.WatchKeys again. Until then it keeps verifications out of that request.
const loadSubscribedKeys = wire.SubscribeKeys

func (p *partition) queueLoad(operation wire.StreamOperation, key string, held record.Version) (requestID uint64) {
	p.closeOutgoing()
	target := p.queueKey(operation, key)
	if target == nil {
		return 0
	}
	if held.IsZero() {
		p.requestEarlySlot(key)
	}
	target.Keys[len(target.Keys)-1].Version = held
	target.ownWriteClock = max(target.ownWriteClock, p.view.reader.getOwnWriteClock(key))
	return target.RequestID
}

// queueUnwatch ends a subscription. An outgoing stream would keep it.
func (p *partition) queueUnwatch(operation wire.StreamOperation, name string) {
	p.closeOutgoing()
	p.queueKey(operation, name)
}

// queueVerification loads key unless it is at version held. If key may be readable, it holds back the open stream's watermark meanwhile.
func (p *partition) queueVerification(key string, held record.Version) *request {
	target := p.queueKey(wire.LoadKeys, key)
	target.Keys[len(target.Keys)-1].Version = held
	if p.view.table.lookUp(key).entry.isVisible() || p.isListed(key, listingSent) {
		p.markVerification(target)
	} else {
		p.limitWatermark(target, noWatermark)
	}
	return target
}

func (p *partition) markVerification(target *request) {
	maxWatermark := p.streamWatermark
	for _, open := range p.requests[:p.sentCount] {
		// The answer to one verification can make another necessary.
		if open.isVerification && open.RequestID == p.startedRequest {
			maxWatermark = min(maxWatermark, open.maxWatermark)
		}
	}
	p.limitWatermark(target, maxWatermark)
}

func (p *partition) limitWatermark(target *request, maxWatermark time.Duration) {
	if target.isVerification {
		target.maxWatermark = min(target.maxWatermark, maxWatermark)
		return
	}
	target.isVerification, target.maxWatermark = true, maxWatermark
	p.verificationCount++
}

// isVerifiedThrough reports whether the stream has reconciled, and has completed the verifications up
// to requestID. On a slow cluster later ones overlap, so that the stream is never verified as a whole.
func (p *partition) isVerifiedThrough(requestID uint64) bool {
	return p.isVerified() || p.phase == phaseFollowing && p.stage.isEmpty() && !slices.ContainsFunc(p.requests, func(open *request) bool {
		return open.isVerification && (open.RequestID <= requestID || open.maxWatermark == 0)
	})
}

// queueRefresh loads key again, after a barrier that starts after this call. It
// returns the request's ID. Without a stream, the next one does the same.
func (p *partition) queueRefresh(key string) uint64 {
	if p.closeOutgoing(); p.source == nil {
		return 0
	}
	target := p.queueVerification(key, record.Version{})
	target.ownWriteClock = p.view.reader.advanceClock()
	return target.RequestID
}

// getHeldVersion returns the version that a source need not send again.
func getHeldVersion(found *lookup) record.Version {
	if !found.entry.isVisible() || found.getState().isObsolete {
		return record.Version{}
	}
	return found.entry.version
}

// advanceStream opens or closes the stream as needed, reconciles for up to about remainingKeys, and
// sends what the window allows.
func (p *partition) advanceStream(remainingKeys *int) {
	p.replaceOverflowedStream()
	switch {
	case p.isEmpty():
		invariant.Check(len(p.listings) == 0, "a partition with no prefix has %d listings", len(p.listings))
		p.closeStreams()
		if p.cursors, p.load = nil, (loadProgress{}); p.getWatermark() != noWatermark {
			p.setWatermark(noWatermark)
		}
		return
	case p.source == nil && !p.openStream():
		return
	}
	if p.advanceReconcile(remainingKeys); p.phase == phaseSubscribing {
		return
	}
	reader := p.view.reader
	for limit := min(len(p.requests), wire.MaxOpenStreamRequests); p.sentCount < limit; p.sentCount++ {
		next := p.requests[p.sentCount]
		if next.mayHaveUnwatchedKeys && !p.view.removeUnwatchedKeys(next) {
			return
		}
		if next.Operation == loadSubscribedKeys {
			next.Operation = wire.LoadKeys
		}
		next.StreamID, next.sentClock = p.streamID, reader.advanceClock()
		if !next.Operation.IsRemoval() {
			next.Barrier = p.route.selectBarrier(p.source.id, p.barrierClock, next.ownWriteClock)
		}
		if next.Barrier != wire.BarrierNone {
			p.barrierClock = next.sentClock
		}
		reader.session.Send(p.source.id, &next.StreamRequest)
		next.Keys = nil
	}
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
	p.source, p.streamID = reader.attachPartition(id, p)
	reader.session.Send(id, &wire.OpenStream{
		StreamID: p.streamID, Incarnation: reader.incarnation, Span: p.route.span, ClientTime: reader.loop.Now(),
	})
	if p.view.tickInterval > 0 {
		p.sendTick()
	}
	p.requestOverflowSurvival()
	p.startReconcile()
	return true
}

func (p *partition) sendTick() {
	v := p.view
	v.reader.session.Send(p.source.id, &wire.SetTick{StreamID: p.streamID, TickTime: v.tickTime, Interval: v.tickInterval})
}

func (p *partition) closeStream() {
	if p.source != nil {
		p.view.reader.endStream(&p.stream)
		p.view.reader.removePartition(p)
		p.stream = stream{}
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
	p.route.recordObservation(p.source.id, v.reader.advanceClock())
	p.reportProgress()
	if p.getWatermark() == noWatermark {
		p.setWatermark(int64(update.Watermark))
	}
	p.startedRequest = update.StartedRequest
	var err error
	if update.IsOrdinary() {
		err = p.applyRecords(update.Records)
	} else {
		err = p.applyGroupExtent(update)
	}
	if err != nil {
		return err
	}
	p.publishGroups()
	if last := len(p.pendingValues) - 1; last >= 0 {
		p.pendingValues[last].holdProgress(&update.StreamProgress)
	} else {
		p.applyProgress(&update.StreamProgress)
	}
	if v.waiters.all.Len() > 0 && v.isOverLimit() {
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
	for p.sentCount > 0 && p.requests[0].RequestID <= progress.CompletedRequest {
		p.recordLoadProgress(0)
		completed := p.requests[0]
		p.requests[0] = nil
		p.requests, p.sentCount = p.requests[1:], p.sentCount-1
		p.completeRequest(completed, progress)
	}
	if p.publishGroups(); p.phase != phaseFollowing || !p.stage.isEmpty() {
		return
	}
	if len(p.requests) == 0 {
		p.load.minRecordCount, p.load.hasCompleted, p.loadedRecordCount = 0, true, 0
	}
	watermark := progress.Watermark
	p.streamWatermark = watermark
	for index := 0; p.verificationCount > 0 && index < len(p.requests); index++ {
		if open := p.requests[index]; open.isVerification {
			watermark = min(watermark, open.maxWatermark)
		}
	}
	if p.advanceWatermark(watermark); p.verificationCount == 0 {
		if p.closeOutgoing(); len(progress.Cursors) > 0 {
			p.cursors = progress.Cursors
		}
	}
	p.completeListings()
}

func (p *partition) completeRequest(completed *request, progress *wire.StreamProgress) {
	p.route.RecordCompletion()
	if completed.Barrier != wire.BarrierNone {
		p.route.recordBarrier(p.source.id, completed.sentClock)
	}
	if (p.hasDroppedChanges || progress.HasWholeSlots) && len(completed.watches) > 0 {
		p.updateMemberships()
	}
	for _, watch := range completed.watches {
		p.finishListing(watch)
	}
	if completed.isVerification {
		invariant.Check(p.verificationCount > 0, "request %d ends a verification that was not counted", completed.RequestID)
		p.verificationCount--
	}
	if completed.RequestID == p.awaitedRequestID {
		p.finishPhase(progress.IsHistoryLost)
	}
	p.view.sendTask.Defer()
}
