package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// maxReplayAge is the lag up to which a new source sends the recent changes before its barrier. With more, the
// network is probably congested, and the range will return to its source before the barrier.
const maxReplayAge = time.Second

// minKeysPerEarlyLoad is the least number of a partition's keys for each first load that precedes their comparison.
// A comparison takes seconds in a large partition, and so few loads add little to it.
const minKeysPerEarlyLoad = 64

// reconcilePhase is how far a new stream is in bringing its partition up to date. Changes
// arrive from the second phase on, but the watermark holds only in the last one.
type reconcilePhase uint8

const (
	// phaseSubscribing sends the watched prefixes and keys. Requests wait for it. A closed stream has phase zero.
	phaseSubscribing reconcilePhase = iota + 1
	// phaseResuming waits for the keys that have changed since the partition's cursor in the
	// source's log. Without that cursor, or that much history, the next two phases replace it.
	phaseResuming
	// phaseListing asks for the version of every key under the prefixes.
	phaseListing
	// phaseSweeping loads each readable key that the stream has not named, unless its version is current.
	phaseSweeping
	phaseFollowing
)

// reconcile is the progress of a stream through its phases. journal/decisions/view-failover.md has the alternatives.
type reconcile struct {
	phase reconcilePhase
	// firstRequestID is the stream's first request, whose barrier follows all that the client knew.
	firstRequestID uint64
	// subscribedRequestID is the last request of phaseSubscribing. Once it has started, the source has a subscription for each readable key.
	subscribedRequestID uint64
	// hasReadableKeys says whether the partition had a watermark when the stream opened.
	hasReadableKeys bool
	// nextWatchID and nextShardIndex are where the phase continues.
	nextWatchID, nextShardIndex int
	// awaitedRequestID, unless zero, is the request whose completion ends the phase.
	awaitedRequestID uint64
	// The first loads of deferredWatches and deferredKeys follow the reconcile, which readable keys wait for.
	// minKeysPerEarlyLoad is the exception.
	deferredWatches []*prefixWatch
	deferredKeys    []string
	earlySlots      earlySlots
	// lastRequestID is the last request of the reconcile and of those loads. It is set in phaseFollowing.
	lastRequestID uint64
}

func (p *partition) startReconcile() {
	first := p.queueRequest(wire.LoadKeys)
	first.ownWriteClock = p.route.ownWriteClock
	p.firstRequestID, p.hasReadableKeys = first.RequestID, p.getWatermark() != noWatermark
	if p.hasReadableKeys {
		p.view.reader.stats.Reconciles++
	}
	p.startPhase(phaseSubscribing)
}

func (p *partition) startPhase(phase reconcilePhase) {
	p.phase, p.nextWatchID, p.nextShardIndex, p.awaitedRequestID = phase, 0, getShardIndex(p.route.span.First), 0
	if phase == phaseListing {
		p.view.reader.stats.Comparisons++
		if len(p.deferredKeys)*minKeysPerEarlyLoad <= p.entryCount {
			p.queueDeferredKeys()
		}
	}
}

// finishPhase follows the completion of awaitedRequestID.
func (p *partition) finishPhase(isHistoryLost bool) {
	switch {
	case p.phase == phaseListing:
		// A list of changes names each absent key, but a listing only omits them.
		p.absenceTime = p.view.loop.Now()
		p.startPhase(phaseSweeping)
	case p.phase == phaseResuming && isHistoryLost:
		p.startPhase(phaseListing)
	default:
		p.startPhase(phaseFollowing)
		p.queueDeferredKeys()
		p.queueDeferredWatches()
		p.lastRequestID = p.view.lastRequestID
	}
}

func (p *partition) queueDeferredKeys() {
	for _, key := range p.deferredKeys {
		if found := p.view.table.lookUp(key); found.entry != nil && !found.entry.isVisible() && found.getState().referenceCount > 0 {
			p.queueLoad(loadSubscribedKeys, key, record.Version{})
		}
	}
	p.deferredKeys = nil
}

func (p *partition) queueDeferredWatches() {
	for _, watch := range p.deferredWatches {
		if _, isOpen := p.listings[watch]; isOpen {
			p.queueListing(wire.ListVersions, watch)
		}
	}
	p.deferredWatches = nil
}

// advanceReconcile takes steps until the phase waits for the source, or remainingKeys is used up.
func (p *partition) advanceReconcile(remainingKeys *int) {
	for *remainingKeys > 0 && p.phase != phaseFollowing && (p.awaitedRequestID == 0 || p.hasEarlySlots()) {
		hasWatches, hasShards := p.nextWatchID < len(p.view.prefixes.watchesByID), p.nextShardIndex <= getShardIndex(p.route.span.Last)
		switch {
		case p.phase == phaseSubscribing && hasWatches:
			// A hidden key under a prefix must be loaded only once that prefix is subscribed.
			*remainingKeys -= p.subscribeToPrefixes()
		case p.phase == phaseSubscribing && hasShards:
			*remainingKeys -= p.subscribeToShard()
		case p.phase == phaseSubscribing:
			p.finishSubscribing()
		case p.hasEarlySlots():
			*remainingKeys -= p.loadEarlySlots()
		case len(p.requests) >= wire.MaxOpenStreamRequests:
			return
		case p.phase == phaseListing && hasWatches:
			*remainingKeys -= p.listLoadedPrefixes()
		case p.phase == phaseSweeping && hasShards:
			*remainingKeys -= p.sweepShard()
		default:
			p.awaitedRequestID = p.queueRequest(wire.LoadKeys).RequestID
		}
	}
}

// takeWatches returns the partition's prefixes among the next ones of the phase.
func (p *partition) takeWatches() (watches []*prefixWatch) {
	all := p.view.prefixes.watchesByID
	end := min(p.nextWatchID+min(wire.MaxKeysPerRequest, p.view.reader.config.StepKeys), len(all))
	for _, watch := range all[p.nextWatchID:end] {
		if watch != nil && watch.span.Overlaps(p.route.span) {
			watches = append(watches, watch)
		}
	}
	p.nextWatchID = end
	return watches
}

func (p *partition) takeShard() *shard {
	p.nextShardIndex++
	return p.view.table.shards[p.nextShardIndex-1].Load()
}

func (p *partition) sendSubscriptions(operation wire.StreamOperation, names []wire.KeyVersion) {
	for page := range slices.Chunk(names, wire.MaxKeysPerRequest) {
		p.view.reader.session.Send(p.source.id, &wire.StreamRequest{StreamID: p.streamID, Operation: operation, Keys: page})
	}
}

// subscribeToPrefixes and the other steps return their cost in keys.
func (p *partition) subscribeToPrefixes() int {
	watches := p.takeWatches()
	names := make([]wire.KeyVersion, len(watches))
	for index, watch := range watches {
		names[index].Key = watch.prefix
		switch current, isOpen := p.listings[watch]; {
		case !isOpen || current.requestID > p.firstRequestID && current.requestID != deferredRequestID:
		case p.hasReadableKeys:
			p.listings[watch], p.deferredWatches = listing{requestID: deferredRequestID, phase: current.phase}, append(p.deferredWatches, watch)
		default:
			p.queueListing(wire.WatchPrefixes, watch)
		}
	}
	p.sendSubscriptions(wire.SubscribePrefixes, names)
	return len(names) + 1
}

// prefixOnlyKeysPerCost is how many keys that a step only passes over cost as much as one that it sends.
const prefixOnlyKeysPerCost = 8

func (p *partition) subscribeToShard() int {
	var names []wire.KeyVersion
	current := p.takeShard()
	for found := range current.listEntries(p.route.span) {
		state := found.getState()
		if state.referenceCount == 0 && !state.wasHiddenOverlay {
			continue
		}
		key := found.entry.getKey()
		// A key that was first watched after the stream opened has its own wire.WatchKeys.
		if isWatchQueued := !found.entry.isVisible() && found.entry.version.IsZero() && state.minRequestID >= p.firstRequestID; state.referenceCount > 0 && !isWatchQueued {
			names = append(names, wire.KeyVersion{Key: key})
		}
		switch {
		case found.entry.isVisible() || state.minRequestID >= p.firstRequestID:
		case found.entry.version.IsZero() && p.hasReadableKeys:
			p.deferredKeys = append(p.deferredKeys, key)
		case found.entry.version.IsZero():
			p.queueLoad(loadSubscribedKeys, key, record.Version{})
		default:
			state.minRequestID = p.queueRefresh(key)
		}
	}
	p.sendSubscriptions(wire.SubscribeKeys, names)
	return len(names) + current.entryCount/prefixOnlyKeysPerCost
}

func (p *partition) finishSubscribing() {
	p.subscribedRequestID = p.requests[len(p.requests)-1].RequestID
	if !p.hasReadableKeys {
		p.startPhase(phaseFollowing)
		return
	}
	if lag := p.view.loop.Now() - time.Duration(p.getWatermark()); lag <= maxReplayAge {
		p.requests[0].ReplayAge = max(lag, 1)
	}
	index := slices.IndexFunc(p.cursors, func(cursor wire.LogPosition) bool { return cursor.Node == p.source.id })
	if index < 0 {
		p.startPhase(phaseListing)
		return
	}
	p.startPhase(phaseResuming)
	changes := p.queueRequest(wire.ListChanges)
	changes.Since, p.awaitedRequestID = p.cursors[index].Position, changes.RequestID
}

// listLoadedPrefixes skips the other prefixes, whose readable keys the sweep verifies.
func (p *partition) listLoadedPrefixes() int {
	watches := p.takeWatches()
	for _, watch := range watches {
		if _, isOpen := p.listings[watch]; !isOpen {
			p.queueKey(wire.ListVersions, watch.prefix)
		}
	}
	return len(watches) + 1
}

func (p *partition) sweepShard() (cost int) {
	current := p.takeShard()
	for found := range current.listEntries(p.route.span) {
		if found.getState().confirmedRequestID < p.firstRequestID && found.entry.isVisible() {
			p.queueVerification(found.entry.getKey(), getHeldVersion(&found))
			cost++
		}
	}
	return cost + current.entryCount/prefixOnlyKeysPerCost
}
