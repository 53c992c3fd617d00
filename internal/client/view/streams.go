package view

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/view/lag"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// routedStreams implements router.Streams, which documents its methods.
type routedStreams struct{ *Reader }

func (s routedStreams) ReopenStreams(target *router.Range) (isWatched, hasOpenStream bool) {
	for _, v := range s.views {
		switch p := v.partitions[target.GetIndex()]; {
		case p.source != nil:
			// The stream of an emptied partition stays open for a moment, and keeps the range's source.
			isWatched, hasOpenStream = true, true
		case !p.isEmpty():
			isWatched = true
			v.sendTask.Defer()
		}
	}
	return isWatched, hasOpenStream
}

func (s routedStreams) MoveStreams(target *router.Range) {
	for _, v := range s.views {
		v.partitions[target.GetIndex()].moveStream(target.GetSource())
		v.sendTask.Defer()
	}
}

// hasPartition reports whether any partition of target that watches anything matches.
func (s routedStreams) hasPartition(target *router.Range, matches func(*partition) bool) bool {
	return slices.ContainsFunc(s.views, func(v *View) bool {
		p := v.partitions[target.GetIndex()]
		return !p.isEmpty() && matches(p)
	})
}

func (s routedStreams) IsFollowing(target *router.Range) bool {
	return !s.hasPartition(target, func(p *partition) bool { return !p.reconciler.isDone() })
}

func (s routedStreams) IsSettled(target *router.Range) bool {
	return !s.hasPartition(target, func(p *partition) bool { return p.listings.Len() > 0 || p.publisher.isBlocked() })
}

func (s routedStreams) LacksCursor(target *router.Range, id ring.NodeID) bool {
	return s.hasPartition(target, func(p *partition) bool {
		return len(p.cursors) > 0 && !slices.ContainsFunc(p.cursors, func(cursor wire.LogPosition) bool { return cursor.Node == id })
	})
}

func (s routedStreams) GetWatermark(target *router.Range) time.Duration {
	oldest := lag.NoWatermark
	for _, v := range s.views {
		oldest = min(oldest, v.partitions[target.GetIndex()].getWatermark())
	}
	if oldest == lag.NoWatermark {
		return 0
	}
	return oldest
}

func (s routedStreams) CountKeys(target *router.Range) (keyCount int) {
	for _, v := range s.views {
		keyCount += v.partitions[target.GetIndex()].applier.entryCount
	}
	return keyCount
}

func (s routedStreams) DescribeLoad(target *router.Range) (load router.Load) {
	for _, v := range s.views {
		if p := v.partitions[target.GetIndex()]; p.source != nil {
			load.IsLoading = load.IsLoading || p.isLoading()
			load.AdvancedAt = max(load.AdvancedAt, p.getLoadProgressTime())
			load.HasCompleted = load.HasCompleted || p.load.hasCompleted
			load.IsLargeFirstLoad = load.IsLargeFirstLoad || !p.load.hasCompleted && p.loadedRecordCount > 0
		}
	}
	return load
}

func (s routedStreams) ProbeVoter(target *router.Range, id ring.NodeID, done func(*wire.ReadReply)) {
	s.calls.ProbeVoter(s.routes.ListRoutes()[target.GetIndex()], id, done)
}

func (s routedStreams) RunMaintenance(now time.Duration) {
	for _, v := range s.views {
		v.tombstones.expire(now)
	}
}
