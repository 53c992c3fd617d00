package relay

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// A relay cannot know the size of a watch before it has loaded it. So past half of Config.MaxBytes it tells the clients that add or
// await a watch to withdraw their incomplete ones, as a node does. Past Config.MaxBytes it ends streams, whose lag then grows.
// For example, with a MaxBytes of 1 GiB and 400 MiB cached, a new prefix turns out to have 200 MiB. Its watch is refused at 512 MiB, and the earlier ones go on.

// evictionIntervalFactor times Config.CheckInterval lets the cache free what the last eviction has released.
const evictionIntervalFactor = 10

func (g *gate) getUsedBytes() int64 { return g.cache.getBytes() + g.streamBytes }

// isOverWatchLimit frees the unused watches first. The cache does that in steps, during which new watches wait instead of failing.
func (g *gate) isOverWatchLimit() bool {
	if g.getUsedBytes() > g.config.MaxBytes/2 {
		g.cache.removeUnused(0)
		g.preloadTime = g.loop.Now() + g.config.Retention
	}
	return g.getUsedBytes() > g.config.MaxBytes/2 && !g.isAwaitingRelease()
}

// isAwaitingRelease reports whether the cache is past the limit of new watches, and is freeing memory that may make room.
func (g *gate) isAwaitingRelease() bool {
	usedBytes := g.getUsedBytes()
	return usedBytes > g.config.MaxBytes/2 && usedBytes <= g.config.MaxBytes && (g.cache.unused.Len() > 0 || g.cache.mirror.IsReleasing())
}

// preloadPrefixes caches prefixes as unused watches, which last for Config.Retention and are freed first. So that a prefix
// that does not fit is not loaded again at each probe, it does nothing for that long after a shortage of memory.
func (g *gate) preloadPrefixes(prefixes []string, now time.Duration) {
	if len(prefixes) == 0 || now < g.preloadTime {
		return
	}
	for _, prefix := range prefixes {
		target := watchTarget{name: prefix, isPrefix: true}
		g.cache.acquire(target)
		g.cache.release(target)
	}
}

// ownLimit is the refusal for the relay's own memory.
var ownLimit = wire.WatchLimit{RefusesKeys: true, RefusesPrefixes: true}

// refuseWatches fails the incomplete watches of target that limit refuses. It lifts the limit at once, so that each later watch gets an answer of its own.
func (g *gate) refuseWatches(target *client, limit wire.WatchLimit) {
	g.stats.RefusedWatches++
	target.channel.Send(&wire.WatchLimit{RefusesKeys: true, RefusesPrefixes: limit.RefusesPrefixes})
	target.channel.Send(&wire.WatchLimit{})
}

// refuseLoadingStreams returns the streams that await a load which limit refuses. It refuses the watches of their clients, unless refused has them, and adds them to it.
func (g *gate) refuseLoadingStreams(streams []*stream, limit wire.WatchLimit, refused map[*client]bool) (loading []*stream) {
	for _, waiting := range streams {
		if request := waiting.findLoadingRequest(); request != nil && (limit.RefusesPrefixes || !request.Operation.HasPrefixes()) {
			if loading = append(loading, waiting); !refused[waiting.client] {
				refused[waiting.client] = true
				g.refuseWatches(waiting.client, limit)
			}
		}
	}
	return loading
}

func (g *gate) enforceLimits(now time.Duration) {
	g.cache.removeUnused(g.getRetention(now))
	isOverLimit := g.isOverWatchLimit()
	if !g.isAwaitingRelease() {
		g.wakeStreams(&g.releaseWaits)
	}
	if !isOverLimit {
		return
	}
	var loading []*stream
	refused := map[*client]bool{}
	for index := range g.ranges {
		loading = append(loading, g.refuseLoadingStreams(g.ranges[index].streams, ownLimit, refused)...)
	}
	if g.getUsedBytes() > g.config.MaxBytes && now >= g.evictionTime {
		g.evictionTime = now + evictionIntervalFactor*g.config.CheckInterval
		g.evictStreams(loading)
	}
}

// evictStreams ends the streams of loading, or else the streams of the newest client that has any.
func (g *gate) evictStreams(loading []*stream) {
	evicted := loading
	for _, newest := range slices.Backward(g.clients) {
		if len(evicted) == 0 {
			evicted = newest.listStreams()
		}
	}
	g.config.Logger.Error("the relay is out of memory, and ends streams of its clients; raise --memory-bytes, or add relays",
		"used_bytes", g.getUsedBytes(), "max_bytes", g.config.MaxBytes, "stream_count", len(evicted))
	for _, open := range evicted {
		g.failStream(open, wire.StatusOverloaded)
	}
}
