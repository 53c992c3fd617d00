package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/commit"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/prefix"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/client/view/waiter"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// overlays applies the records that come from outside a stream: own writes, plain reads, and an outgoing stream.
// Where the applier's rules or a commit forbid that, the caller waits for the stream instead.
type overlays struct {
	view *View
	// streamWaiterCount counts the waiters of awaitStream.
	streamWaiterCount int
}

// applyOverlay makes the view reflect saved, which an operation that began at
// startTime has returned. It reports false if it cannot tell whether saved has
// been purged, or belongs to an earlier incarnation.
func (o *overlays) applyOverlay(saved *record.Record, startTime time.Duration) bool {
	v := o.view
	found := v.table.LookUp(saved.Key)
	if found.Entry == nil && v.prefixes.FindCoveringWatch(saved.Key) == nil {
		return true
	}
	if !v.reader.routes.IsOfPresentIncarnation(startTime) {
		return false
	}
	if found.Entry != nil && !found.GetState().IsObsolete && saved.Version.Compare(found.Entry.GetVersion()) <= 0 {
		return true
	}
	if found.Entry == nil && saved.Deleted && v.tombstones.expired.contains(saved.Key, saved.Version) {
		return true
	}
	p := v.findPartition(found.Tag)
	if p.applier.findAbsenceTime(&found, saved.Key) >= startTime {
		return false
	}
	var flags table.Flags
	if !found.Entry.IsVisible() && !p.listings.HasReached(saved.Key, prefix.PhaseSent) {
		flags = table.FlagHidden
	}
	replacement, err := table.NewRecordEntry(saved, flags|v.recordFlags)
	if err != nil {
		return false
	}
	state := p.applier.storeEntry(&found, replacement)
	if state.IsOverlay = flags != table.FlagHidden; state.IsOverlay {
		p.announceChange(replacement)
	} else {
		// A listing that lacks the key would not say whether it is behind the write, or past a purge.
		state.WasHiddenOverlay, state.MinRequestID = true, p.queueRefresh(saved.Key)
	}
	return true
}

// refreshKey loads key after a new barrier, and calls done once the view reflects that.
func (o *overlays) refreshKey(key string, done func()) {
	v := o.view
	v.reader.stats.Refreshes++
	keyTag := table.ComputeTag(key)
	requestID := v.findPartition(keyTag).queueRefresh(key)
	v.waiters.Add(&waiter.Waiter{
		IsReady: func() bool {
			p := v.findPartition(keyTag)
			return p.isEmpty() || p.isVerifiedThrough(requestID)
		},
		Done: func(error) { done() },
	})
}

func (o *overlays) mayFollowCommit(saved *record.Record) bool {
	v := o.view
	if saved.Transactional || !ring.HasTag(saved.Key) {
		return saved.Transactional
	}
	found := v.table.LookUp(saved.Key)
	return commit.MayFollow(saved, found.GetHeldVersion())
}

func (o *overlays) isCovering(key string) bool {
	v := o.view
	return v.table.LookUp(key).Entry != nil || v.prefixes.FindCoveringWatch(key) != nil
}

// hasVersion reports whether the view reads key at version or later.
func (o *overlays) hasVersion(key string, version record.Version) bool {
	v := o.view
	found := v.table.LookUp(key)
	return found.GetHeldVersion().Compare(version) >= 0
}

// hasPrevious reports whether the view has saved, or the version that its chain names as the previous one.
// An absent key is no such version: commits may have created and deleted it since. For example, the client commits 3.5 of a key after 3.4.
// A view with 3.3 may lack the commit that wrote 3.4, and must not show 3.5 beside the old values of that commit's other keys.
func (o *overlays) hasPrevious(saved *record.Record, startTime time.Duration) bool {
	v := o.view
	found := v.table.LookUp(saved.Key)
	held := found.GetHeldVersion()
	return v.reader.routes.IsOfPresentIncarnation(startTime) && !held.IsZero() &&
		(saved.Chain != nil && held == saved.Chain.Previous || held.Compare(saved.Version) >= 0)
}

// awaitCommit calls done once the stream has delivered records, which are saved. It does not use their values.
func (o *overlays) awaitCommit(records []record.Record, done func()) {
	v := o.view
	v.reader.stats.Refreshes++
	savedTime, keyTag := v.loop.Now(), table.ComputeTag(records[0].Key)
	if v.tickInterval > 0 {
		// A source sends a group at once if a load waits for it.
		v.findPartition(keyTag).queueRefresh(records[0].Key)
	}
	o.awaitStream(func() bool {
		watermark := v.findPartition(keyTag).getWatermark()
		return watermark != lag.NoWatermark && watermark > savedTime ||
			!slices.ContainsFunc(records, func(saved record.Record) bool {
				return o.isCovering(saved.Key) && !o.hasVersion(saved.Key, saved.Version)
			})
	}, func(error) { done() })
}

// awaitStream has isReady checked after each update of a stream.
func (o *overlays) awaitStream(isReady func() bool, done func(error)) (cancel func(cause error)) {
	o.streamWaiterCount++
	return o.view.waiters.Add(&waiter.Waiter{IsReady: isReady, Done: func(err error) {
		o.streamWaiterCount--
		done(err)
	}})
}
