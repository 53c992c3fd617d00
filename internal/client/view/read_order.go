package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/client/view/table"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// OrderPlainReads makes each plain read of the client complete only once v shows nothing older than its
// result, so that a caller may mix the two. It applies to one view of a client.
// For example, a Get that returns version 3.2 while v has 3.1, and cannot take 3.2 without the rest of its commit, waits for the stream.
func (v *View) OrderPlainReads() { v.reader.orderedView = v }

// readViews implements plain.Views, which documents its methods.
type readViews struct{ reader *Reader }

func (s readViews) ApplyRecord(saved *record.Record, startTime time.Duration) {
	for _, v := range s.reader.views {
		// The record must not reach a view without the rest of a commit.
		if !saved.Version.IsZero() && !v.overlays.mayFollowCommit(saved) && !v.tombstones.skipsPlainRead(saved) {
			v.overlays.applyOverlay(saved, startTime)
		}
	}
}

func (s readViews) ObserveReply(read *wire.Read, reply *wire.ReadReply, watermark time.Duration) (hasReached func() bool) {
	v := s.reader.orderedView
	if v == nil || v.isClosed {
		return nil
	}
	observed := observedReply{view: v, watermark: watermark, arrivalTime: v.loop.Now()}
	if read.IsScan {
		observed.scannedSpan = &read.Span
	}
	for index := range reply.Records {
		if saved := &reply.Records[index]; observed.isBehind(saved.Key, saved.Version) {
			observed.versions = append(observed.versions, wire.KeyVersion{Key: saved.Key, Version: saved.Version})
		}
	}
	if observed.hasReached() {
		return nil
	}
	return new(observed).hasReached
}

func (s readViews) AwaitReplies(isReady func() bool, done func(error)) (cancel func(cause error)) {
	if s.reader.orderedView.isClosed {
		return nil
	}
	return s.reader.orderedView.overlays.awaitStream(isReady, done)
}

func (s readViews) ComputeLag(watermark, now time.Duration) time.Duration {
	return lag.Compute(s.reader.standbyLag, watermark, now)
}

// observedReply is the part of a reply that the ordered view may not have reached.
type observedReply struct {
	view *View
	// versions has the covered keys that the view is behind on. A zero version is an absence.
	versions []wire.KeyVersion
	// scannedSpan is set for a scan, which omits the keys that its replica has purged.
	scannedSpan            *ring.Span
	watermark, arrivalTime time.Duration
}

// isBehind reports whether the view covers key, and may show a state from before version.
func (r *observedReply) isBehind(key string, version record.Version) bool {
	v := r.view
	if version.IsZero() {
		held := v.table.LookUp(key).Entry
		return held != nil && (held.IsFound() || !held.IsVisible())
	}
	return v.overlays.isCovering(key) && !v.overlays.hasVersion(key, version) && !v.tombstones.expired.contains(key, version)
}

// hasReached reports whether no read of the view can go back from the reply. It removes the versions that the view has reached.
func (r *observedReply) hasReached() bool {
	v := r.view
	r.versions = slices.DeleteFunc(r.versions, func(read wire.KeyVersion) bool {
		watermark := v.findPartition(table.ComputeTag(read.Key)).getWatermark()
		return !r.isBehind(read.Key, read.Version) || watermark != lag.NoWatermark && watermark > r.arrivalTime
	})
	// A replica purges a tombstone long after StaleAfter, so only a view that is further behind can have the value.
	return len(r.versions) == 0 && (r.scannedSpan == nil || !slices.ContainsFunc(v.partitions, func(p *partition) bool {
		watermark := p.getWatermark()
		return p.route.Span.Overlaps(*r.scannedSpan) && !p.isEmpty() && watermark != lag.NoWatermark &&
			watermark < r.watermark-v.reader.router.GetConfig().StaleAfter
	}))
}
