package relay

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The unused watches of the cache count at the nodes. So when a node refuses watches, the relay first ends those, and keeps none until no node has
// refused for Config.Retention. It passes a refusal on only once the node has answered that release. For example, a client watches and unwatches
// 2,000 new keys in each round. After 25 rounds a node refuses, the relay unwatches 48,000 keys, the node lifts its limit, and no watch fails.

// nodeShortage is the time since a node first refused watches.
type nodeShortage struct {
	endTime time.Duration
	// isReleasing is set while the cache has unused watches from before the shortage. lastRequestID is the mirror's last request that ended one.
	isReleasing   bool
	lastRequestID uint64
}

// getRetention returns the time for which the cache keeps an unused watch.
func (g *gate) getRetention(now time.Duration) time.Duration {
	if now < g.shortage.endTime {
		return 0
	}
	return g.config.Retention
}

// checkNodeLimit returns the limit that holds for new watches in the range at index. If that has changed, it refuses those that await a load.
func (g *gate) checkNodeLimit(index int) wire.WatchLimit {
	queue, slot := &g.ranges[index], g.cache.ring.Ranges[index].First
	limit := g.cache.mirror.GetWatchLimit(slot)
	if limit.RefusesKeys {
		now := g.loop.Now()
		g.shortage.isReleasing = g.shortage.isReleasing || now >= g.shortage.endTime
		g.shortage.endTime, g.preloadTime = now+g.config.Retention, now+g.config.Retention
		if g.cache.removeUnused(0); g.shortage.isReleasing {
			g.shortage.isReleasing, g.shortage.lastRequestID = g.cache.unused.Len() > 0, g.cache.mirror.GetLastRequestID()
		}
		if g.shortage.isReleasing || !g.cache.mirror.HasCompleted(slot, g.shortage.lastRequestID) {
			limit = wire.WatchLimit{}
		}
	}
	limit.MaxKeys, limit.FreeCount = 0, 0
	if limit != queue.nodeLimit && limit.RefusesKeys {
		g.refuseLoadingStreams(queue.streams, limit, map[*client]bool{})
	}
	queue.nodeLimit = limit
	return limit
}
