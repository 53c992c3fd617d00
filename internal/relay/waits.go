package relay

import (
	"container/heap"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// A stream with held messages waits for one event: a watermark, the load of one key or prefix, a release of memory, or a new ring. Only that event, or
// the stream's own unwatch, has it checked again. So an update costs as much as it changes, however many streams wait in its range.

// anyWatermark is below every watermark, and noWatermark above.
const anyWatermark, noWatermark time.Duration = math.MinInt64, math.MaxInt64

// wait is the event that the first held message of a stream needs.
type wait struct {
	// isLoad says that the cache has yet to load target. Otherwise the range's watermark must exceed watermark.
	isLoad    bool
	target    watchTarget
	watermark time.Duration
	// endsIfStale says that a stale range need not reach watermark.
	endsIfStale bool
	// isRelease replaces the other fields.
	isRelease bool
}

// waitHeap implements heap.Interface, with the lowest stream.wait.watermark first.
type waitHeap []*stream

func (h waitHeap) Len() int { return len(h) }

func (h waitHeap) Less(left, right int) bool { return h[left].wait.watermark < h[right].wait.watermark }

func (h waitHeap) Swap(left, right int) {
	h[left], h[right] = h[right], h[left]
	h[left].heapIndex, h[right].heapIndex = left, right
}

func (h *waitHeap) Push(element any) {
	added := element.(*stream)
	added.heap, added.heapIndex, *h = h, len(*h), append(*h, added)
}

func (h *waitHeap) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	removed.heap, (*h)[last], *h = nil, nil, (*h)[:last]
	return removed
}

// loadWaits has the streams that wait for each key or prefix.
type loadWaits map[string]*waitHeap

func (g *gate) getLoadWaits(target watchTarget, queue *rangeQueue) *loadWaits {
	if target.isPrefix {
		return &queue.prefixWaits
	}
	return &g.keyWaits
}

// startWait requires that s waits for nothing.
func (g *gate) startWait(s *stream, awaited wait) {
	queue := &g.ranges[g.findRangeIndex(s)]
	s.wait, s.queueIndex, queue.streams = awaited, len(queue.streams), append(queue.streams, s)
	switch {
	case awaited.isLoad:
		waits := g.getLoadWaits(awaited.target, queue)
		if *waits == nil {
			*waits = loadWaits{}
		}
		if (*waits)[awaited.target.name] == nil {
			(*waits)[awaited.target.name] = new(waitHeap)
		}
		heap.Push((*waits)[awaited.target.name], s)
	case awaited.isRelease:
		heap.Push(&g.releaseWaits, s)
	case awaited.endsIfStale:
		heap.Push(&queue.optionalWaits, s)
	default:
		heap.Push(&queue.watermarkWaits, s)
	}
}

// endWait does nothing if s waits for nothing.
func (g *gate) endWait(s *stream) {
	waiting := s.heap
	if waiting == nil {
		return
	}
	queue := &g.ranges[g.findRangeIndex(s)]
	if heap.Remove(waiting, s.heapIndex); s.wait.isLoad && waiting.Len() == 0 {
		delete(*g.getLoadWaits(s.wait.target, queue), s.wait.target.name)
	}
	last := len(queue.streams) - 1
	moved := queue.streams[last]
	queue.streams[s.queueIndex], moved.queueIndex = moved, s.queueIndex
	queue.streams[last], queue.streams = nil, queue.streams[:last]
}

// wakeStream has s, which has held messages, checked at the end of the loop's batch.
func (g *gate) wakeStream(s *stream) {
	g.endWait(s)
	g.startWait(s, wait{watermark: anyWatermark})
	g.HandleProgress(g.findRangeIndex(s))
}

// wakeStreams accepts nil.
func (g *gate) wakeStreams(waiting *waitHeap) {
	for waiting != nil && waiting.Len() > 0 {
		g.wakeStream((*waiting)[0])
	}
}

// HandleKeyLoad implements view.MirrorObserver.
func (g *gate) HandleKeyLoad(key string) { g.wakeStreams(g.keyWaits[key]) }

// HandlePrefixLoad implements view.MirrorObserver.
func (g *gate) HandlePrefixLoad(rangeIndex int, prefix string) {
	g.wakeStreams(g.ranges[rangeIndex].prefixWaits[prefix])
}

// HandleProgress implements view.MirrorObserver.
func (g *gate) HandleProgress(rangeIndex int) {
	if len(g.ranges[rangeIndex].streams) > 0 || g.cache.pending.queues[rangeIndex].Len() > 0 {
		g.markRangeDue(rangeIndex)
		g.releaseTask.Defer()
	}
}

func (g *gate) markRangeDue(index int) {
	if queue := &g.ranges[index]; !queue.isDue {
		queue.isDue, g.dueRanges = true, append(g.dueRanges, index)
	}
}

func (g *gate) releaseMessages() {
	due := g.dueRanges
	g.dueRanges = nil
	for _, index := range due {
		queue := &g.ranges[index]
		g.checkNodeLimit(index)
		g.cache.watchPendingKeys(index, g.HandleKeyLoad)
		queue.isDue = false
		// A load can pass the limit, and end, between two checks of the state.
		if len(queue.streams) > 0 && g.isOverWatchLimit() {
			g.refuseLoadingStreams(queue.streams, ownLimit, map[*client]bool{})
		}
		if watermark, hasWatermark := g.cache.mirror.GetWatermark(g.cache.ring.Ranges[index].First); hasWatermark {
			if g.resumeStreams(&queue.watermarkWaits, watermark); g.isStale(watermark) {
				watermark = noWatermark
			}
			g.resumeStreams(&queue.optionalWaits, watermark)
		}
		g.startBarrier(index)
		if invariant.IsEnabled {
			g.checkLoadWaits(queue)
		}
	}
}

// resumeStreams checks the streams of waiting that wait for less than watermark.
func (g *gate) resumeStreams(waiting *waitHeap, watermark time.Duration) {
	for waiting.Len() > 0 && (*waiting)[0].wait.watermark < watermark {
		next := (*waiting)[0]
		g.endWait(next)
		g.passReadyMessages(next)
	}
}

// checkLoadWaits asserts that the mirror has reported each load, and that no stream waits for one that it has unwatched.
func (g *gate) checkLoadWaits(queue *rangeQueue) {
	for _, s := range queue.streams {
		if target := s.wait.target; s.wait.isLoad {
			invariant.Check(s.subscriptions[target] && (g.cache.isPending(target) || g.cache.mirror.IsLoading(target.name, target.isPrefix, s.span.First)),
				"stream %d waits for %v, which is loaded or unwatched", s.id, target)
		}
	}
}
