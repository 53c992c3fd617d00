package view

import (
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/wire"
)

// maxReplayAge limits the recent changes asked of a new source.
const maxReplayAge = time.Second

// partition is the part of a view that lies in one range. While it watches
// anything, it has a stream from the route's source or is about to open one.
type partition struct {
	view       *View
	route      *route
	index      int
	entryCount int
	listings   map[*prefixWatch]listing
	// absenceTime is the last time at which the partition learned that a key for
	// which it keeps no entry is deleted.
	absenceTime time.Duration

	// source is nil while there is no stream. The fields below belong to the stream.
	source   *source
	streamID uint64
	// requests holds the incomplete requests, of which the first sentCount are sent.
	requests       []*request
	sentCount      int
	startedRequest uint64
	// barrierClock is the reader's clock when the stream last asked for a barrier.
	barrierClock uint64
	// verificationCount counts the requests that readable keys wait for. Until it is
	// zero, the stream's watermark does not hold for the view.
	verificationCount int
	replayAge         time.Duration
}

// listing is the state of one prefix in one partition.
type listing struct {
	// requestID is the request that lists the prefix on the current stream.
	requestID uint64
	phase     listingPhase
}

// listingPhase starts at zero and only advances, whatever happens to the stream.
type listingPhase uint8

const (
	// listingSent means that a stream has named every key, though some values may be missing.
	listingSent listingPhase = iota + 1
	// listingComplete means that a key with no entry is absent.
	listingComplete
)

type request struct {
	wire.StreamRequest
	isVerification bool
	// watch is set for a listing.
	watch *prefixWatch
	// ownWriteClock is the last of the client's own writes that the source must have.
	ownWriteClock uint64
	sentClock     uint64
}

func newPartition(owner *View, current *route, index int) *partition {
	return &partition{view: owner, route: current, index: index, listings: map[*prefixWatch]listing{}}
}

func (p *partition) inheritListings(overlapping []*partition) {
	for _, watch := range p.view.prefixes {
		phase := listingComplete
		for _, other := range overlapping {
			phase = min(phase, other.listings[watch].phase)
		}
		p.listings[watch] = listing{phase: phase}
	}
}

func (p *partition) getWatermark() int64 { return p.view.table.Load().watermarks[p.index].Load() }

func (p *partition) setWatermark(watermark int64) {
	p.view.table.Load().watermarks[p.index].Store(watermark)
	p.view.reportWatermark()
}

func (p *partition) isEmpty() bool { return p.entryCount == 0 && len(p.view.prefixes) == 0 }

// isVerified reports whether the stream has vouched for everything readable.
func (p *partition) isVerified() bool { return p.source != nil && p.verificationCount == 0 }

// hasStarted reports whether the stream has passed the barrier of requestID.
func (p *partition) hasStarted(requestID uint64) bool { return p.startedRequest >= max(requestID, 1) }

// isListed reports whether a listing that has reached phase covers key.
func (p *partition) isListed(key string, phase listingPhase) bool {
	return slices.ContainsFunc(p.view.prefixes, func(watch *prefixWatch) bool {
		return strings.HasPrefix(key, watch.prefix) && p.listings[watch].phase >= phase
	})
}

// isListing reports whether the stream has started a listing that covers key.
func (p *partition) isListing(key string) bool {
	return slices.ContainsFunc(p.view.prefixes, func(watch *prefixWatch) bool {
		return strings.HasPrefix(key, watch.prefix) && p.hasStarted(p.listings[watch].requestID)
	})
}

// queueRequest adds a request. Without a stream it is discarded, because the next
// stream starts from the table.
func (p *partition) queueRequest(operation wire.StreamOperation) *request {
	p.view.lastRequestID++
	added := &request{StreamRequest: wire.StreamRequest{RequestID: p.view.lastRequestID, Operation: operation}}
	if p.source != nil {
		p.requests = append(p.requests, added)
	}
	p.view.sendTask.Defer()
	return added
}

// queueKey adds key to the last request if that is unsent and has room, or else to a new one.
func (p *partition) queueKey(operation wire.StreamOperation, key string, held record.Version) *request {
	if p.source == nil {
		p.view.sendTask.Defer()
		return &discardedRequest
	}
	last := len(p.requests) - 1
	if last < p.sentCount || p.requests[last].Operation != operation || len(p.requests[last].Keys) == wire.MaxKeysPerRequest {
		p.queueRequest(operation)
		last++
	}
	target := p.requests[last]
	target.Keys = append(target.Keys, wire.KeyVersion{Key: key, Version: held})
	if operation == wire.WatchKeys {
		target.ownWriteClock = max(target.ownWriteClock, p.view.reader.getOwnWriteClock(key))
	}
	return target
}

// discardedRequest is what queueKey returns without a stream. It is never written.
var discardedRequest request

func (p *partition) queuePrefix(operation wire.StreamOperation, watch *prefixWatch) {
	added := p.queueRequest(operation)
	added.Prefix, added.watch, added.ownWriteClock = watch.prefix, watch, p.route.ownWriteClock
	p.listings[watch] = listing{requestID: added.RequestID, phase: p.listings[watch].phase}
}

func (p *partition) markVerification(target *request) {
	if !target.isVerification {
		target.isVerification = true
		p.verificationCount++
	}
}

// queueRefresh loads key again, after a barrier that starts after this call. It
// returns the request's ID. Without a stream, the next one does the same.
func (p *partition) queueRefresh(key string) uint64 {
	if p.source == nil {
		return 0
	}
	target := p.queueKey(wire.LoadKeys, key, record.Version{})
	target.ownWriteClock = p.view.reader.advanceClock()
	p.markVerification(target)
	return target.RequestID
}

// getHeldVersion returns the version that a source need not send again.
func getHeldVersion(current *entry, state *keyState) record.Version {
	if !current.isVisible() || state.isObsolete {
		return record.Version{}
	}
	return current.version
}

// advance opens or closes the stream as needed, and sends what the window allows.
func (p *partition) advance() {
	switch {
	case p.isEmpty():
		p.closeStream()
		p.setWatermark(noWatermark)
		return
	case p.source == nil:
		if !p.openStream() {
			return
		}
	}
	reader := p.view.reader
	for limit := min(len(p.requests), wire.MaxOpenStreamRequests); p.sentCount < limit; p.sentCount++ {
		next := p.requests[p.sentCount]
		next.StreamID, next.sentClock = p.streamID, reader.advanceClock()
		if next.Operation != wire.UnwatchKeys && next.Operation != wire.UnwatchPrefix {
			next.Barrier = p.route.selectBarrier(p.source.id, p.barrierClock, next.ownWriteClock)
		}
		if next.Barrier != wire.BarrierNone {
			p.barrierClock = next.sentClock
		}
		if p.sentCount == limit-1 {
			next.ReplayAge, p.replayAge = p.replayAge, 0
		}
		reader.session.Send(p.source.id, &next.StreamRequest)
		next.Keys = nil
	}
}

// openStream queues the requests that bring a new source's stream level with the
// view. It reports false if no voter may be tried now.
func (p *partition) openStream() bool {
	reader := p.view.reader
	id := reader.selectSource(p.route)
	if id == 0 {
		return false
	}
	now, watermark := reader.loop.Now(), p.getWatermark()
	p.source, p.streamID = reader.attachPartition(id, p)
	reader.session.Send(id, &wire.OpenStream{
		StreamID: p.streamID, Incarnation: reader.incarnation, Span: p.route.span, ClientTime: now,
	})

	// The first request's barrier covers every overlay.
	current := p.view.table.Load()
	for index, found := range current.listPartition(p.index) {
		state := &current.states[index]
		state.isOverlay, state.minRequestID = false, 0
		if state.referenceCount > 0 {
			p.queueKey(wire.WatchKeys, found.getKey(), getHeldVersion(found, state))
		}
	}
	for _, watch := range p.view.prefixes {
		if watermark == noWatermark {
			p.queuePrefix(wire.WatchPrefix, watch)
		} else {
			p.queuePrefix(wire.ReconcilePrefix, watch)
		}
	}
	p.requests[0].ownWriteClock = p.route.ownWriteClock
	if watermark != noWatermark {
		reader.stats.Reconciles++
		p.replayAge = min(max(now-time.Duration(watermark), 1), maxReplayAge)
		for _, queued := range p.requests {
			p.markVerification(queued)
		}
	}
	return true
}

func (p *partition) closeStream() {
	if p.source == nil {
		return
	}
	p.view.reader.detachPartition(p)
	p.source, p.requests, p.sentCount = nil, nil, 0
	p.startedRequest, p.barrierClock, p.verificationCount, p.replayAge = 0, 0, 0, 0
}

// handleUpdate applies a successful update of the partition's stream.
func (p *partition) handleUpdate(update *wire.StreamUpdate) error {
	reader := p.view.reader
	p.route.recordObservation(p.source.id, reader.advanceClock())
	if p.getWatermark() == noWatermark {
		p.setWatermark(int64(update.Watermark))
	}
	p.startedRequest = update.StartedRequest
	for index := range update.Records {
		if err := p.applyRecord(&update.Records[index]); err != nil {
			return err
		}
	}
	for p.sentCount > 0 && p.requests[0].RequestID <= update.CompletedRequest {
		completed := p.requests[0]
		p.requests, p.sentCount = p.requests[1:], p.sentCount-1
		p.completeRequest(completed)
	}
	if p.verificationCount == 0 && int64(update.Watermark) > p.getWatermark() {
		p.setWatermark(int64(update.Watermark))
	}
	if len(p.requests) > p.sentCount || len(p.view.waiters) > 0 {
		p.view.sendTask.Defer()
	}
	return nil
}

func (p *partition) completeRequest(completed *request) {
	p.route.failureCount = 0
	if completed.Barrier != wire.BarrierNone {
		p.route.recordBarrier(p.source.id, completed.sentClock)
	}
	if completed.watch != nil {
		p.removeUnlisted(completed)
		if current, isWatched := p.listings[completed.watch]; isWatched {
			p.listings[completed.watch] = listing{requestID: current.requestID, phase: max(current.phase, listingSent)}
		}
	}
	if completed.isVerification {
		p.verificationCount--
	}
	if p.verificationCount > 0 || !completed.isVerification && completed.watch == nil {
		return
	}
	for watch, current := range p.listings {
		if current.phase == listingSent {
			p.listings[watch] = listing{requestID: current.requestID, phase: listingComplete}
		}
	}
}
