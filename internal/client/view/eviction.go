package view

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A view cannot refuse a write, so it evicts whole watches once writes have taken it past evictionPercent of Options.MaxBytes.
// For example, with a MaxBytes of 4 MiB, "listing/" is evicted at 8 MiB. Its keys then read as unwatched, never as absent or
// current, and all other keys keep every guarantee. See journal/decisions/view-eviction.md.
const (
	// evictionPercent leaves room for a reconcile, which holds both the old and the new keys.
	evictionPercent = 200
	// evictionTargetPercent is the size after an eviction. It is lower because each one visits every entry.
	evictionTargetPercent = 150
)

// eviction holds the limit, and the references that the application still has to evicted watches.
type eviction struct {
	// maxBytes is math.MaxInt64 in a view that never evicts.
	maxBytes        int64
	referenceCounts map[watchTarget]int32
	// hasReferences says, on any goroutine, whether referenceCounts has an element.
	hasReferences atomic.Bool
	// refusedRecords has the sizes of the records that expansionLimit has refused, while View.refusedBytes is set.
	refusedRecords map[string]int64
}

func scaleBytes(byteCount, percent int64) int64 {
	return min(byteCount, math.MaxInt64/percent) * percent / 100
}

func (v *View) enableEviction() {
	v.SetExpansionLimit(scaleBytes(v.options.MaxBytes, evictionPercent), func(stagedBytes map[string]int64) {
		v.eviction.refusedRecords = stagedBytes
	})
	v.eviction.maxBytes = v.expansion.maxBytes
}

// addBytes follows the growth of the view by byteCount.
func (v *View) addBytes(byteCount int64) {
	if v.totalBytes.Add(byteCount) > v.eviction.maxBytes {
		v.sendTask.Defer()
	}
}

// HasEvictedWatches reports whether ListEvictedWatches has any. It is safe on any goroutine.
func (v *View) HasEvictedWatches() bool { return v.eviction.hasReferences.Load() }

// ListEvictedWatches returns, in order, the evicted keys and prefixes whose references Unwatch or UnwatchPrefix has yet to release.
func (v *View) ListEvictedWatches() (keys, prefixes []string) {
	for target := range v.eviction.referenceCounts {
		if target.isPrefix {
			prefixes = append(prefixes, target.name)
		} else {
			keys = append(keys, target.name)
		}
	}
	slices.Sort(keys)
	slices.Sort(prefixes)
	return keys, prefixes
}

// releaseEvictedReference reports whether target had an evicted reference. Those go first, so an unwatch keeps a later watch of target.
func (v *View) releaseEvictedReference(target watchTarget) bool {
	counts := v.eviction.referenceCounts
	if len(counts) == 0 || counts[target] == 0 {
		return false
	}
	if counts[target]--; counts[target] == 0 {
		delete(counts, target)
		v.eviction.hasReferences.Store(len(counts) > 0)
		v.reportWatermarks()
	}
	return true
}

// enforceEvictionLimit follows the failure of the watches that add to a view that is too large.
func (v *View) enforceEvictionLimit() {
	var refusedRecords map[string]int64
	if v.refusedBytes > 0 {
		refusedRecords = v.eviction.refusedRecords
	}
	v.eviction.refusedRecords = nil
	if max(v.GetBytes(), v.refusedBytes) <= v.eviction.maxBytes || v.isReleasing() {
		return
	}
	unpublishedBytes := max(v.refusedBytes-v.GetBytes(), 0)
	v.expireTombstones(v.loop.Now())
	size := v.GetBytes() + unpublishedBytes
	if size <= v.eviction.maxBytes {
		return
	}
	// The references of an incomplete watch cannot be evicted: its caller does not know yet whether it has them.
	for element := v.waiters.all.Front(); element != nil; {
		waiting := element.Value.(*waiter)
		if element = element.Next(); waiting.settle != nil {
			v.completeWaiter(waiting, v.newFullError())
		}
	}
	if len(v.waiters.settling) > 0 || v.isReleasing() {
		return
	}
	remainingBytes, evicted := size-scaleBytes(v.options.MaxBytes, evictionTargetPercent), v.listWatchesBySize(refusedRecords)
	evictedCount := 0
	for ; evictedCount < len(evicted) && remainingBytes > 0; evictedCount++ {
		v.evictWatch(evicted[evictedCount].watchTarget)
		remainingBytes -= evicted[evictedCount].byteCount
	}
	if evictedCount > 0 {
		v.reader.session.GetLogger().Error("a view has evicted its largest watches, since writes took it past twice its MaxBytes",
			"max_bytes", v.options.MaxBytes, "bytes", size, "watch_count", evictedCount, "largest", evicted[0].name)
	}
}

func (v *View) newFullError() error {
	return fmt.Errorf("%w: %d bytes exceed MaxBytes of %d", ErrFull, v.getProjectedBytes(), v.options.MaxBytes)
}

type watchSize struct {
	watchTarget
	byteCount int64
}

// listWatchesBySize returns the watches, largest first. A key counts for its shortest watched prefix if it has one.
// If another watch covers it too, a later eviction takes that one.
func (v *View) listWatchesBySize(refusedRecords map[string]int64) (sizes []watchSize) {
	prefixBytes := map[*prefixWatch]int64{}
	for found := range v.table.listEntries(allSlots) {
		key := found.entry.getKey()
		if watch := v.findCoveringWatch(key); watch != nil {
			prefixBytes[watch] += found.entry.getBytes()
		} else {
			sizes = append(sizes, watchSize{watchTarget{name: key}, found.entry.getBytes() + refusedRecords[key]})
		}
	}
	for key, byteCount := range refusedRecords {
		if watch := v.findCoveringWatch(key); watch != nil {
			prefixBytes[watch] += byteCount
		}
	}
	for watch, byteCount := range prefixBytes {
		sizes = append(sizes, watchSize{watchTarget{name: watch.prefix, isPrefix: true}, byteCount})
	}
	slices.SortFunc(sizes, func(left, right watchSize) int {
		if order := cmp.Compare(right.byteCount, left.byteCount); order != 0 {
			return order
		}
		return strings.Compare(left.name, right.name)
	})
	return sizes
}

// evictWatch moves every reference of target to eviction.referenceCounts.
func (v *View) evictWatch(target watchTarget) {
	if v.eviction.referenceCounts == nil {
		v.eviction.referenceCounts = map[watchTarget]int32{}
	}
	v.eviction.hasReferences.Store(true)
	v.reportWatermarks()
	target.name = strings.Clone(target.name)
	if target.isPrefix {
		watch := v.prefixes.watchesByPrefix[target.name]
		v.eviction.referenceCounts[target] += watch.takeExtraReferences() + 1
		v.releasePrefix(watch)
		return
	}
	found := v.table.lookUp(target.name)
	v.eviction.referenceCounts[target] += found.getState().takeExtraReferences() + 1
	v.releaseKey(&found, target.name)
}

// takeExtraReferences removes all references but one, and returns their number.
func (r *references) takeExtraReferences() int32 {
	invariant.Check(r.referenceCount > 0 && r.pendingCount == 0, "eviction of a watch with %d references, %d of them pending", r.referenceCount, r.pendingCount)
	extraCount := r.referenceCount - 1
	r.referenceCount = 1
	return extraCount
}
