package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// HandleOwnWrite makes the client's reads and views reflect saved, a write of its
// own that was first sent at the loop time startTime, and then calls done.
//
// That is before HandleOwnWrite returns, unless a view learned that the key was absent while the
// write was in flight, or may lack a commit before it. The key may then have been deleted and
// purged after the write, or before it, and done waits for the view's stream.
func (r *Reader) HandleOwnWrite(saved record.Record, startTime time.Duration, done func()) {
	if slices.ContainsFunc(r.views, func(v *View) bool { return v.overlays.mayFollowCommit(&saved) && v.overlays.isCovering(saved.Key) }) {
		r.HandleOwnCommit([]record.Record{saved}, startTime, done)
		return
	}
	r.routes.RecordOwnWrite(saved.Key)
	var undecided []*View
	for _, v := range r.views {
		if !v.overlays.applyOverlay(&saved, startTime) {
			undecided = append(undecided, v)
		}
	}
	if len(undecided) == 0 {
		done()
		return
	}
	remainingCount := len(undecided)
	for _, v := range undecided {
		v.overlays.refreshKey(saved.Key, func() {
			if remainingCount--; remainingCount == 0 {
				done()
			}
		})
	}
}

// HandleOwnCommit is HandleOwnWrite for the records of a commit, or for one that may follow a commit. A view that lacks
// the previous version of one may also lack the commit that wrote or deleted it, so done waits for its stream.
func (r *Reader) HandleOwnCommit(records []record.Record, startTime time.Duration, done func()) {
	r.routes.RecordOwnWrite(records[0].Key)
	remainingCount := 1
	finishView := func() {
		if remainingCount--; remainingCount == 0 {
			done()
		}
	}
	for _, v := range r.views {
		covered := slices.DeleteFunc(slices.Clone(records), func(saved record.Record) bool { return !v.overlays.isCovering(saved.Key) })
		switch {
		case len(covered) == 0:
		case slices.ContainsFunc(covered, func(saved record.Record) bool { return !v.overlays.hasPrevious(&saved, startTime) }):
			remainingCount++
			v.overlays.awaitCommit(covered, finishView)
		default:
			v.publishLock.RunPublication(func() {
				for index := range covered {
					v.overlays.applyOverlay(&covered[index], startTime)
				}
			})
		}
	}
	finishView()
}
