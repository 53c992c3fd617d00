package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// OrderPlainReads makes each plain read of the client complete only once v shows nothing older than its
// result, so that a caller may mix the two. It applies to one view of a client.
func (v *View) OrderPlainReads() { v.reader.orderedView = v }

// observedReply is the part of a reply that the ordered view may not have reached.
type observedReply struct {
	// versions has the covered keys that the view is behind on. A zero version is an absence.
	versions []wire.KeyVersion
	// scannedSpan is set for a scan, which omits the keys that its replica has purged.
	scannedSpan            *ring.Span
	watermark, arrivalTime time.Duration
}

// observeReply follows updateViews for the records of reply.
func (o *operation) observeReply(answered *call, reply *wire.ReadReply, watermark time.Duration) {
	v := o.reader.orderedView
	if v == nil || v.isClosed {
		return
	}
	observed := observedReply{watermark: watermark, arrivalTime: v.loop.Now()}
	if answered.request.IsScan {
		observed.scannedSpan = &answered.request.Span
	}
	for index := range reply.Records {
		if saved := &reply.Records[index]; v.isBehind(saved.Key, saved.Version) {
			observed.versions = append(observed.versions, wire.KeyVersion{Key: saved.Key, Version: saved.Version})
		}
	}
	if !v.hasReached(&observed) {
		o.observedReplies = append(o.observedReplies, observed)
	}
}

// succeed ends o once the ordered view has reached its replies.
func (o *operation) succeed() {
	v := o.reader.orderedView
	if len(o.observedReplies) == 0 || o.isEnded || v.isClosed {
		o.end(nil)
		return
	}
	v.commitWaiterCount++
	o.cancelWait = v.addWaiter(&waiter{
		isReady: func() bool {
			for len(o.observedReplies) > 0 && v.hasReached(&o.observedReplies[0]) {
				o.observedReplies = o.observedReplies[1:]
			}
			return len(o.observedReplies) == 0
		},
		done: func(err error) {
			v.commitWaiterCount--
			o.end(err)
		},
	})
}

// isBehind reports whether the view covers key, and may show a state from before version.
func (v *View) isBehind(key string, version record.Version) bool {
	if version.IsZero() {
		held := v.table.lookUp(key).entry
		return held != nil && (held.isFound() || !held.isVisible())
	}
	return v.isCovering(key) && !v.hasVersion(key, version) && !v.expired.contains(key, version)
}

// hasReached reports whether no read of the view can go back from observed. It removes the versions that the view has reached.
func (v *View) hasReached(observed *observedReply) bool {
	observed.versions = slices.DeleteFunc(observed.versions, func(read wire.KeyVersion) bool {
		watermark := v.findPartition(computeTag(read.Key)).getWatermark()
		return !v.isBehind(read.Key, read.Version) || watermark != noWatermark && watermark > int64(observed.arrivalTime)
	})
	// A replica purges a tombstone long after StaleAfter, so only a view that is further behind can have the value.
	return len(observed.versions) == 0 && (observed.scannedSpan == nil || !slices.ContainsFunc(v.partitions, func(p *partition) bool {
		watermark := p.getWatermark()
		return p.route.span.Overlaps(*observed.scannedSpan) && !p.isEmpty() && watermark != noWatermark &&
			watermark < int64(observed.watermark-v.reader.router.GetConfig().StaleAfter)
	}))
}
