package view

import (
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/prefixes"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// prefixWatch is one watched prefix.
type prefixWatch struct {
	prefix string
	// id is its positive index in prefixSet.watchesByID.
	id uint32
	// span holds the slots that keys under the prefix can have.
	span ring.Span
	references
	// listingCount counts the partitions that have yet to list the prefix.
	listingCount int
	// absenceTime is when a listing last showed which keys do not exist.
	absenceTime time.Duration
	// members holds the tags of entries under the prefix. An entry that no Watch names is a member of one prefix.
	// An entry with a value, under a loaded prefix, is a member of that prefix or of a shorter one.
	members []tag
	// hasSuccessor marks a closing watch whose subscription a later watch of the same prefix has taken over.
	hasSuccessor bool
	order        orderState
}

// prefixSet holds the watched prefixes of a view.
type prefixSet struct {
	watchesByPrefix map[string]*prefixWatch
	// watchesByID is nil at index zero and at freeIDs.
	watchesByID            []*prefixWatch
	freeIDs                []uint32
	lengths, loadedLengths prefixes.Lengths
	// closing holds unwatched prefixes that still have members, and so stay subscribed and in watchesByID.
	closing []*prefixWatch
}

func newPrefixSet() prefixSet {
	return prefixSet{watchesByPrefix: map[string]*prefixWatch{}, watchesByID: []*prefixWatch{nil}}
}

func (s *prefixSet) add(prefix string) *prefixWatch {
	added := &prefixWatch{prefix: prefix, id: uint32(len(s.watchesByID)), span: findPrefixSpan(prefix)}
	if last := len(s.freeIDs) - 1; last >= 0 {
		added.id, s.freeIDs = s.freeIDs[last], s.freeIDs[:last]
		s.watchesByID[added.id] = added
	} else {
		s.watchesByID = append(s.watchesByID, added)
	}
	s.watchesByPrefix[prefix] = added
	s.lengths.Add(prefix)
	return added
}

// findPrefixSpan returns a single slot for a prefix that contains a whole {tag}.
func findPrefixSpan(prefix string) ring.Span {
	if _, rest, hasBrace := strings.Cut(prefix, "{"); hasBrace && strings.IndexByte(rest, '}') > 0 {
		slot := ring.HashKey(prefix)
		return ring.Span{First: slot, Last: slot}
	}
	return allSlots
}

// listCoveringWatches yields the watched prefixes of key, loaded or not, shortest first.
func (v *View) listCoveringWatches(key string) iter.Seq[*prefixWatch] {
	return func(yield func(*prefixWatch) bool) {
		for prefix := range v.prefixes.lengths.GetList().ListCandidates(key) {
			if watch := v.prefixes.watchesByPrefix[prefix]; watch != nil && !yield(watch) {
				return
			}
		}
	}
}

// findCoveringWatch returns the shortest watched prefix of key, or nil.
func (v *View) findCoveringWatch(key string) *prefixWatch {
	for watch := range v.listCoveringWatches(key) {
		return watch
	}
	return nil
}

func (v *View) listPartitions(span ring.Span) []*partition {
	current := v.layout.Load()
	return v.partitions[current.findPartitionIndex(span.First) : current.findPartitionIndex(span.Last)+1]
}

func (w *prefixWatch) addMember(added *lookup) {
	state := added.getState()
	state.watchID, state.memberIndex = w.id, uint32(len(w.members))
	w.members = append(w.members, added.tag)
}

// updateMembership makes an entry a member of its shortest watched prefix, and reports whether it has one.
func (v *View) updateMembership(found *lookup) bool {
	watch := v.findCoveringWatch(found.entry.getKey())
	if watch != nil && watch.id != found.getState().watchID {
		v.removeMember(found)
		watch.addMember(found)
	}
	return watch != nil
}

// ListKeys returns the keys under prefix that have a value, in no order, if a loaded prefix
// covers them and that takes at most one step. Otherwise it reports false.
func (v *View) ListKeys(prefix string) (keys []string, ok bool) {
	memberCount := 0
	for watch := range v.listCoveringWatches(prefix) {
		memberCount += len(watch.members)
	}
	if memberCount > v.reader.config.StepKeys || len(v.prefixes.closing) > 0 || !v.isPrefixLoaded(prefix) {
		return nil, false
	}
	for watch := range v.listCoveringWatches(prefix) {
		for memberIndex, keyTag := range watch.members {
			if member := v.table.lookUpMember(keyTag, watch.id, memberIndex).entry; member.isFound() && strings.HasPrefix(member.getKey(), prefix) {
				keys = append(keys, strings.Clone(member.getKey()))
			}
		}
	}
	return keys, true
}

// removeMember takes an entry out of the members of its prefix, if it has one.
func (v *View) removeMember(removed *lookup) {
	state := removed.getState()
	if state.watchID == 0 {
		return
	}
	watch := v.prefixes.watchesByID[state.watchID]
	last := len(watch.members) - 1
	moved := v.table.lookUpMember(watch.members[last], watch.id, last)
	watch.members[state.memberIndex], moved.getState().memberIndex = moved.tag, state.memberIndex
	watch.members, state.watchID = watch.members[:last], 0
}

// WatchPrefix is Watch for every present and future key under prefix.
func (v *View) WatchPrefix(prefix string, done func(error)) (cancel func(cause error)) {
	return v.WatchPrefixWithTimeout(prefix, 0, done)
}

// WatchPrefixWithTimeout is WatchPrefix with the timeout of WatchWithTimeout.
func (v *View) WatchPrefixWithTimeout(prefix string, timeout time.Duration, done func(error)) (cancel func(cause error)) {
	if v.rejectWatch([]string{prefix}, done) {
		return func(error) {}
	}
	watch := v.findOrAddPrefix(prefix)
	watch.addPending()
	waiting := &waiter{canOverflow: watch.listingCount > 0, done: done}
	waiting.checkLimit = func(refusing *source) error { return v.checkLoadingPrefix(watch, refusing) }
	waiting.settle = func(hasFailed bool) bool {
		if v.waiters.takeRevocation(watchTarget{name: prefix, isPrefix: true}, waiting, hasFailed) {
			return true
		}
		if watch.pendingCount--; !hasFailed {
			return true
		}
		v.releasePrefix(watch)
		// The further steps wait for ContinueUnwatching.
		waiting.settle = func(bool) bool { return watch.referenceCount > 0 || len(watch.members) == 0 }
		return waiting.settle(hasFailed)
	}
	waiting.isReady = func() bool {
		waiting.blocker = &watchTarget{name: prefix, isPrefix: true}
		return watch.listingCount == 0 || watch.referenceCount == 0
	}
	v.limitStall(waiting, timeout, func() []*partition { return v.listListingPartitions(watch) })
	return v.addWaiter(waiting)
}

// findOrAddPrefix returns the watch of prefix, to which the caller must add a reference.
func (v *View) findOrAddPrefix(prefix string) *prefixWatch {
	watch := v.prefixes.watchesByPrefix[prefix]
	if watch == nil {
		for _, other := range v.prefixes.closing {
			other.hasSuccessor = other.hasSuccessor || other.prefix == prefix
		}
		watch = v.prefixes.add(prefix)
		for _, p := range v.listPartitions(watch.span) {
			p.prefixCount++
			watch.listingCount++
			p.queueListing(wire.WatchPrefixes, watch)
		}
	}
	return watch
}

// UnwatchPrefix releases one reference to prefix, if it has any. The keys of a large prefix
// leave in several steps, and stay current until then.
func (v *View) UnwatchPrefix(prefix string) {
	if v.releaseEvictedReference(watchTarget{name: prefix, isPrefix: true}) {
		return
	}
	if watch := v.prefixes.watchesByPrefix[prefix]; watch != nil {
		v.waiters.revokeIfPending(watchTarget{name: prefix, isPrefix: true}, &watch.references)
		v.releasePrefix(watch)
	}
}

func (v *View) releasePrefix(watch *prefixWatch) {
	prefix := watch.prefix
	if watch.referenceCount--; watch.referenceCount > 0 {
		return
	}
	delete(v.prefixes.watchesByPrefix, prefix)
	v.waiters.unblockWaiters(watchTarget{name: prefix, isPrefix: true})
	v.prefixes.lengths.Remove(prefix)
	if loaded := v.loadedPrefixes.lookUp(prefix); loaded.entry != nil {
		loaded.shard.remove(loaded.index)
		v.prefixes.loadedLengths.Remove(prefix)
		v.loadedPrefixLengths.Store(new(v.prefixes.loadedLengths.GetList()))
	}
	for _, p := range v.listPartitions(watch.span) {
		p.absenceTime = max(p.absenceTime, watch.absenceTime)
		delete(p.listings, watch)
	}
	v.prefixes.closing = append(v.prefixes.closing, watch)
	v.reportUnwatch(prefix, true)
	v.ContinueUnwatching()
}

// ContinueUnwatching takes the next step of UnwatchPrefix, which the view also does by itself. It reports whether none is left.
func (v *View) ContinueUnwatching() (isDone bool) {
	if v.releaseMembers(v.reader.config.StepKeys); len(v.prefixes.closing) > 0 {
		v.sendTask.Yield()
	}
	return len(v.prefixes.closing) == 0
}

// releaseMembers passes up to limit members of closing prefixes to other prefixes, or removes them.
func (v *View) releaseMembers(limit int) {
	set := &v.prefixes
	for ; len(set.closing) > 0; set.closing = set.closing[1:] {
		watch := set.closing[0]
		for last := len(watch.members) - 1; last >= 0; last, limit = last-1, limit-1 {
			if limit == 0 {
				return
			}
			member := v.table.lookUpMember(watch.members[last], watch.id, last)
			watch.members, member.getState().watchID = watch.members[:last], 0
			if !v.updateMembership(&member) && member.getState().referenceCount == 0 {
				v.removeUnwatchedEntry(&member)
			}
		}
		for _, p := range v.listPartitions(watch.span) {
			if p.prefixCount--; !watch.hasSuccessor {
				p.queueUnwatch(wire.UnwatchPrefixes, watch.prefix)
			}
		}
		set.watchesByID[watch.id], set.freeIDs = nil, append(set.freeIDs, watch.id)
	}
}

// HasLoadedPrefix reports whether exactly prefix is watched and loaded. It is safe on any goroutine.
func (v *View) HasLoadedPrefix(prefix string) bool {
	return v.loadedPrefixes.lookUp(prefix).entry != nil
}

// ListLargePrefixes returns up to maxCount loaded prefixes of the views that have over Config.StepKeys keys, largest first.
func (r *Reader) ListLargePrefixes(maxCount int) (names []string) {
	var large []*prefixWatch
	for _, v := range r.views {
		for _, watch := range v.prefixes.watchesByID {
			if watch != nil && watch.referenceCount > 0 && watch.listingCount == 0 && len(watch.members) > r.config.StepKeys {
				large = append(large, watch)
			}
		}
	}
	slices.SortStableFunc(large, func(left, right *prefixWatch) int { return len(right.members) - len(left.members) })
	for _, watch := range large[:min(len(large), maxCount)] {
		names = append(names, watch.prefix)
	}
	return names
}

// publishPrefix makes the missing keys under the prefix of watch read as absent.
func (v *View) publishPrefix(watch *prefixWatch) {
	v.waiters.unblockWaiters(watchTarget{name: watch.prefix, isPrefix: true})
	v.prefixes.loadedLengths.Add(watch.prefix)
	v.loadedPrefixLengths.Store(new(v.prefixes.loadedLengths.GetList()))
	v.loadedPrefixes.insert(computeTag(watch.prefix), newAbsentEntry(watch.prefix, 0), keyState{})
}

// listing is the state of one prefix in a partition that has not finished listing it.
type listing struct {
	// requestID is the request that lists the prefix on the current stream, or deferredRequestID.
	requestID uint64
	// phase starts at zero and only advances, whatever happens to the stream.
	phase listingPhase
}

// deferredRequestID marks a listing that waits for the stream's reconcile.
const deferredRequestID = math.MaxUint64

type listingPhase uint8

const (
	// listingSent means that a stream has named every key, though some values may be missing.
	listingSent listingPhase = iota + 1
	// listingComplete means that a key with no entry is absent. Such a prefix has no listing.
	listingComplete
)

// isListed reports whether a listing that has reached phase covers key.
func (p *partition) isListed(key string, phase listingPhase) bool {
	for watch := range p.view.listCoveringWatches(key) {
		if current, isOpen := p.listings[watch]; !isOpen || current.phase >= phase {
			return true
		}
	}
	return false
}

// isListing reports whether the stream, once at startedRequest, had started or finished a listing that covers key.
func (p *partition) isListing(key string, startedRequest uint64) bool {
	for watch := range p.view.listCoveringWatches(key) {
		if hasStarted(startedRequest, p.listings[watch].requestID) {
			return true
		}
	}
	return false
}

// getAbsenceTime returns the last time at which the view may have learned that key, which has no entry, is absent.
func (p *partition) getAbsenceTime(key string) time.Duration {
	absenceTime := p.absenceTime
	for watch := range p.view.listCoveringWatches(key) {
		absenceTime = max(absenceTime, watch.absenceTime)
	}
	return absenceTime
}

func (p *partition) queueListing(operation wire.StreamOperation, watch *prefixWatch) {
	p.closeOutgoing()
	current := listing{phase: p.listings[watch].phase}
	if target := p.queueKey(operation, watch.prefix); target != nil {
		target.watches, target.ownWriteClock = append(target.watches, watch), p.route.ownWriteClock
		current.requestID = target.RequestID
	}
	p.listings[watch] = current
}

// sentListing is complete once the verifications up to lastRequestID are.
type sentListing struct {
	watch         *prefixWatch
	lastRequestID uint64
}

// finishListing follows the last record of the listing of watch.
func (p *partition) finishListing(watch *prefixWatch) {
	if current, isOpen := p.listings[watch]; isOpen {
		watch.absenceTime, current.phase = p.view.loop.Now(), listingSent
		p.listings[watch], p.sentListings = current, append(p.sentListings, sentListing{watch, p.view.lastRequestID})
	}
}

// completeListings completes the finished listings whose values have all arrived.
func (p *partition) completeListings() {
	for ; len(p.sentListings) > 0 && p.isVerifiedThrough(p.sentListings[0].lastRequestID); p.sentListings = p.sentListings[1:] {
		watch := p.sentListings[0].watch
		if _, isOpen := p.listings[watch]; !isOpen {
			continue
		}
		delete(p.listings, watch)
		if watch.listingCount--; watch.listingCount == 0 {
			p.view.publishPrefix(watch)
		}
		p.view.sendTask.Defer()
	}
}
