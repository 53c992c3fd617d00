package view

import (
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/request"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/invariant"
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

// reconciler takes a new stream through its phases. For example, a view with the cursor 500 in the log of node 2 moves there. It subscribes,
// gets the versions of the 3 keys that have changed since entry 500, loads them, and then follows. journal/decisions/view-failover.md has the alternatives.
type reconciler struct {
	partition *partition
	phase     reconcilePhase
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
	deferredWatches []*prefix.Watch
	deferredKeys    []string
	earlySlots      earlySlots
	// lastRequestID is the last request of the reconcile and of those loads. It is set in phaseFollowing.
	lastRequestID uint64
}

// isDone reports whether the stream's watermark holds, within the limits of its verifications.
func (r *reconciler) isDone() bool { return r.phase == phaseFollowing }

// hasSubscribedAll reports whether the source, at the stream's startedRequest, had a subscription for every readable key.
func (r *reconciler) hasSubscribedAll() bool {
	p := r.partition
	return r.phase > phaseSubscribing && request.HasStarted(p.startedRequest, r.subscribedRequestID)
}

func (r *reconciler) start() {
	p := r.partition
	first := p.queueRequest(wire.LoadKeys)
	first.OwnWriteClock = p.route.GetOwnWriteClock()
	r.firstRequestID, r.hasReadableKeys = first.RequestID, p.getWatermark() != lag.NoWatermark
	if r.hasReadableKeys {
		p.view.reader.stats.Reconciles++
	}
	r.startPhase(phaseSubscribing)
}

func (r *reconciler) startPhase(phase reconcilePhase) {
	p := r.partition
	invariant.Check(phase > r.phase, "stream %d goes from phase %d to %d", p.streamID, r.phase, phase)
	r.phase, r.nextWatchID, r.nextShardIndex, r.awaitedRequestID = phase, 0, table.GetShardIndex(p.route.Span.First), 0
	if phase == phaseListing {
		p.view.reader.stats.Comparisons++
		if len(r.deferredKeys)*minKeysPerEarlyLoad <= p.applier.entryCount {
			r.queueDeferredKeys()
		}
	}
}

// handleCompletion ends the phase if that awaits requestID.
func (r *reconciler) handleCompletion(requestID uint64, isHistoryLost bool) {
	p := r.partition
	switch {
	case requestID != r.awaitedRequestID:
	case r.phase == phaseListing:
		// A list of changes names each absent key, but a listing only omits them.
		p.applier.recordAbsence(p.view.loop.Now())
		r.startPhase(phaseSweeping)
	case r.phase == phaseResuming && isHistoryLost:
		r.startPhase(phaseListing)
	default:
		r.startPhase(phaseFollowing)
		r.queueDeferredKeys()
		r.queueDeferredWatches()
		r.lastRequestID = p.view.lastRequestID
	}
}

func (r *reconciler) queueDeferredKeys() {
	p := r.partition
	for _, key := range r.deferredKeys {
		if found := p.view.table.LookUp(key); found.Entry != nil && !found.Entry.IsVisible() && found.GetState().References.IsWatched() {
			p.queueLoad(loadSubscribedKeys, key, record.Version{})
		}
	}
	r.deferredKeys = nil
}

func (r *reconciler) queueDeferredWatches() {
	p := r.partition
	for _, watch := range r.deferredWatches {
		if p.listings.IsOpen(watch) {
			p.queueListing(wire.ListVersions, watch)
		}
	}
	r.deferredWatches = nil
}

// advance takes steps until the phase waits for the source, or remainingKeys is used up.
func (r *reconciler) advance(remainingKeys *int) {
	p := r.partition
	for *remainingKeys > 0 && r.phase != phaseFollowing && (r.awaitedRequestID == 0 || r.hasEarlySlots()) {
		hasWatches, hasShards := r.nextWatchID < len(p.view.prefixes.ListByID()), r.nextShardIndex <= table.GetShardIndex(p.route.Span.Last)
		switch {
		case r.phase == phaseSubscribing && hasWatches:
			// A hidden key under a prefix must be loaded only once that prefix is subscribed.
			*remainingKeys -= r.subscribeToPrefixes()
		case r.phase == phaseSubscribing && hasShards:
			*remainingKeys -= r.subscribeToShard()
		case r.phase == phaseSubscribing:
			r.finishSubscribing()
		case r.hasEarlySlots():
			*remainingKeys -= r.loadEarlySlots()
		case p.requests.Len() >= wire.MaxOpenStreamRequests:
			return
		case r.phase == phaseListing && hasWatches:
			*remainingKeys -= r.listLoadedPrefixes()
		case r.phase == phaseSweeping && hasShards:
			*remainingKeys -= r.sweepShard()
		default:
			r.awaitedRequestID = p.queueRequest(wire.LoadKeys).RequestID
		}
	}
}

// takeWatches returns the partition's prefixes among the next ones of the phase.
func (r *reconciler) takeWatches() (watches []*prefix.Watch) {
	p := r.partition
	all := p.view.prefixes.ListByID()
	end := min(r.nextWatchID+min(wire.MaxKeysPerRequest, p.view.reader.config.StepKeys), len(all))
	for _, watch := range all[r.nextWatchID:end] {
		if watch != nil && watch.Span.Overlaps(p.route.Span) {
			watches = append(watches, watch)
		}
	}
	r.nextWatchID = end
	return watches
}

// takeShard returns the partition's entries in the next shard of the phase, and the cost of passing over all its entries.
func (r *reconciler) takeShard() (entries iter.Seq[table.Lookup], cost int) {
	r.nextShardIndex++
	entries, entryCount := r.partition.view.table.ListShard(r.nextShardIndex-1, r.partition.route.Span)
	return entries, entryCount / prefixOnlyKeysPerCost
}

func (r *reconciler) sendSubscriptions(operation wire.StreamOperation, names []wire.KeyVersion) {
	p := r.partition
	for page := range slices.Chunk(names, wire.MaxKeysPerRequest) {
		p.view.reader.session.Send(p.source.id, &wire.StreamRequest{StreamID: p.streamID, Operation: operation, Keys: page})
	}
}

// subscribeToPrefixes and the other steps return their cost in keys.
func (r *reconciler) subscribeToPrefixes() int {
	p := r.partition
	watches := r.takeWatches()
	names := make([]wire.KeyVersion, len(watches))
	for index, watch := range watches {
		names[index].Key = watch.Prefix
		switch requestID := p.listings.GetRequestID(watch); {
		case !p.listings.IsOpen(watch) || requestID > r.firstRequestID && requestID != prefix.DeferredRequestID:
		case r.hasReadableKeys:
			p.listings.SetRequestID(watch, prefix.DeferredRequestID)
			r.deferredWatches = append(r.deferredWatches, watch)
		default:
			p.queueListing(wire.WatchPrefixes, watch)
		}
	}
	r.sendSubscriptions(wire.SubscribePrefixes, names)
	return len(names) + 1
}

// prefixOnlyKeysPerCost is how many keys that a step only passes over cost as much as one that it sends.
const prefixOnlyKeysPerCost = 8

func (r *reconciler) subscribeToShard() int {
	p := r.partition
	var names []wire.KeyVersion
	entries, cost := r.takeShard()
	for found := range entries {
		state := found.GetState()
		if !state.References.IsWatched() && !state.WasHiddenOverlay {
			continue
		}
		key := found.Entry.GetKey()
		// A key that was first watched after the stream opened has its own wire.WatchKeys.
		if isWatchQueued := !found.Entry.IsVisible() && found.Entry.GetVersion().IsZero() && state.MinRequestID >= r.firstRequestID; state.References.IsWatched() && !isWatchQueued {
			names = append(names, wire.KeyVersion{Key: key})
		}
		switch {
		case found.Entry.IsVisible() || state.MinRequestID >= r.firstRequestID:
		case found.Entry.GetVersion().IsZero() && r.hasReadableKeys:
			r.deferredKeys = append(r.deferredKeys, key)
		case found.Entry.GetVersion().IsZero():
			p.queueLoad(loadSubscribedKeys, key, record.Version{})
		default:
			state.MinRequestID = p.queueRefresh(key)
		}
	}
	r.sendSubscriptions(wire.SubscribeKeys, names)
	return len(names) + cost
}

func (r *reconciler) finishSubscribing() {
	p := r.partition
	r.subscribedRequestID = p.requests.GetLast().RequestID
	if !r.hasReadableKeys {
		r.startPhase(phaseFollowing)
		return
	}
	if age := p.view.loop.Now() - p.getWatermark(); age <= maxReplayAge {
		p.requests.GetFirst().ReplayAge = max(age, 1)
	}
	index := slices.IndexFunc(p.cursors, func(cursor wire.LogPosition) bool { return cursor.Node == p.source.id })
	if index < 0 {
		r.startPhase(phaseListing)
		return
	}
	r.startPhase(phaseResuming)
	changes := p.queueRequest(wire.ListChanges)
	changes.Since, r.awaitedRequestID = p.cursors[index].Position, changes.RequestID
}

// listLoadedPrefixes skips the other prefixes, whose readable keys the sweep verifies.
func (r *reconciler) listLoadedPrefixes() int {
	p := r.partition
	watches := r.takeWatches()
	for _, watch := range watches {
		if !p.listings.IsOpen(watch) {
			p.queueKey(wire.ListVersions, watch.Prefix)
		}
	}
	return len(watches) + 1
}

func (r *reconciler) sweepShard() int {
	p := r.partition
	entries, cost := r.takeShard()
	for found := range entries {
		if found.GetState().ConfirmedRequestID < r.firstRequestID && found.Entry.IsVisible() {
			p.queueVerification(found.Entry.GetKey(), found.GetHeldVersion(), found.GetHeldAnchor())
			cost++
		}
	}
	return cost
}
