package view

import (
	"fmt"
	"math"
)

// A view cannot refuse a write, and evicting a key would give a wrong answer. So a view that writes take past its growth
// limit overflows: its streams end permanently, and it keeps its contents with growing lag. See journal/bug-writes-grow-view-past-limit.md.

// setGrowthLimit leaves half of Options.MaxBytes for writes to a view that watches have filled.
func (v *View) setGrowthLimit() {
	maxBytes := min(v.options.MaxBytes, math.MaxInt64/4)
	v.growthLimit = maxBytes + maxBytes/2
	// Until a publication, each entry may have a staged replacement.
	v.expansion.maxBytes = 2 * v.growthLimit
}

func (v *View) exceedsGrowthLimit() bool { return v.growthLimit > 0 && v.GetBytes() > v.growthLimit }

// isOverflowing reports whether the view must take no more records, since no failure of a watch can make room.
func (v *View) isOverflowing() bool { return v.waiters.watchCount == 0 && v.exceedsGrowthLimit() }

// addBytes counts a change in the size of the entries.
func (v *View) addBytes(difference int64) {
	if v.totalBytes.Add(difference); v.exceedsGrowthLimit() {
		v.sendTask.Defer()
	}
}

// checkGrowthLimit follows the failure of the watches that took the view past Options.MaxBytes.
func (v *View) checkGrowthLimit() {
	if v.exceedsGrowthLimit() {
		v.releaseMembers(math.MaxInt)
	}
	if size := max(v.GetBytes(), v.refusedBytes); v.growthLimit > 0 && size > v.growthLimit {
		v.StopFollowing(fmt.Errorf("%w and has stopped: writes took it to %d bytes, over 1.5 times MaxBytes of %d, of which %d are deleted keys that Changes has not yielded",
			ErrFull, size, v.options.MaxBytes, v.changes.retainedBytes.Load()))
	}
}

// StopFollowing makes the view overflow, unless it is closed. Err and all watches then return cause.
func (v *View) StopFollowing(cause error) {
	if v.isClosed {
		return
	}
	v.overflowError.Store(&cause)
	for v.waiters.all.Len() > 0 {
		waiting := v.waiters.all.Front().Value.(*waiter)
		v.completeWaiter(waiting, cause)
		// A watch needs the entries of its keys until it has completed.
		defer v.unloadKeys(waiting.writtenKeys...)
	}
	v.stop()
	v.reader.overflowedViews = append(v.reader.overflowedViews, v)
	v.reportWatermarks()
}

// Err returns the cause of the view's overflow, or nil.
func (v *View) Err() error {
	if cause := v.overflowError.Load(); cause != nil {
		return *cause
	}
	return nil
}

// unloadWrittenKey keeps the overflowed views from returning a state of key that precedes the client's own write.
func (r *Reader) unloadWrittenKey(key string) {
	for _, v := range r.overflowedViews {
		v.unloadKeys(key)
	}
}

// unloadKeys makes keys read as not loaded. Under a loaded prefix they would read as absent.
func (v *View) unloadKeys(keys ...string) {
	for _, key := range keys {
		for watch := range v.listCoveringWatches(key) {
			if v.unloadPrefix(watch.prefix) {
				v.reportWatermarks()
			}
		}
		if found := v.table.lookUp(key); found.entry != nil {
			v.removeUnwatchedEntry(&found)
		}
	}
}

// HasLoadedPrefix reports whether the watch of prefix makes the missing keys under it read as absent.
func (v *View) HasLoadedPrefix(prefix string) bool {
	return v.loadedPrefixes.lookUp(prefix).entry != nil
}
