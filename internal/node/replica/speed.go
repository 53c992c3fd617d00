package replica

import (
	"cmp"
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

const (
	// entryRateWindow is as long as a voter must lag before its demotion, by default.
	entryRateWindow = 3 * time.Second
	// pauseWindow limits a sample of lateness, and so the time for which one pause is reported.
	pauseWindow = time.Second
	// Writes that meet no queue are saved within idleSyncCount syncs, the one in flight and their own, plus a round trip and maxIdleDelay.
	idleSyncCount, maxIdleDelay = 2, 4 * time.Millisecond
	// A queue that stands delays every write, whereas other processes on the CPUs delay only some. So a node has headroom if
	// over minUnqueuedPercent of the writes of entryRateWindow met no queue, and at no time in it all writes of standingQueueTime did.
	minUnqueuedPercent, standingQueueTime = 25, 250 * time.Millisecond
)

// speedMeter measures what tells a slow node from one that is as fast as its neighbors, and lags only because of the load.
type speedMeter struct {
	// samples has the end of the log at each tick of the last entryRateWindow, and at one before it.
	samples  deque.Deque[logSample]
	lateness latency.Peak
	// stalledAt is the last tick at which the node was stalled for at least half of its GetStallTime.
	stalledAt time.Duration
	// Every save since the tick queuedSince has met a queue, unless it is zero. queueStoodAt is the last tick at which that had lasted for standingQueueTime.
	queuedSince, queueStoodAt time.Duration
}

type logSample struct {
	time  time.Duration
	entry uint64
	// saveCount writes of clients had been saved, with latencies that sum to saveTime.
	saveCount uint64
	saveTime  time.Duration
	// unqueuedCount is the part of saveCount that was saved between two ticks with a mean latency that shows no queue.
	unqueuedCount uint64
}

// addTick records a tick that ran lateness after its time, when the log ended at entry. idleLatency is the longest save that meets no queue.
func (m *speedMeter) addTick(now, lateness, idleLatency time.Duration, entry uint64, saves *latency.Histogram) {
	m.lateness.Window = pauseWindow
	m.lateness.Add(now, min(lateness, pauseWindow))
	sample := logSample{time: now, entry: entry, saveCount: saves.GetCount(), saveTime: saves.GetSum()}
	if m.samples.Len() > 0 {
		previous := m.samples.Back()
		sample.unqueuedCount = previous.unqueuedCount
		if addedCount := sample.saveCount - previous.saveCount; sample.saveTime-previous.saveTime < time.Duration(addedCount)*idleLatency {
			sample.unqueuedCount += addedCount
			m.queuedSince = 0
		} else if addedCount > 0 {
			if m.queuedSince = cmp.Or(m.queuedSince, now); now-m.queuedSince >= standingQueueTime {
				m.queueStoodAt = now
			}
		}
	}
	m.samples.PushBack(sample)
	for m.samples.Len() > 1 && now-m.samples.At(1).time >= entryRateWindow {
		m.samples.PopFront()
	}
}

// GetEntryRate returns the log entries that the node has recently appended in a second.
func (r *Replica) GetEntryRate() uint64 {
	samples := &r.ticker.speed.samples
	if samples.Len() == 0 {
		return 0
	}
	first, last := samples.Front(), samples.Back()
	return uint64(float64(last.entry-min(first.entry, last.entry)) / max(last.time-first.time, time.Second).Seconds())
}

// HasHeadroom reports whether the node has recently saved writes of clients, and those met no standing queue at it or at one other voter.
func (r *Replica) HasHeadroom() bool { return r.ticker.speed.hasHeadroom() }

// hasStandingQueue reports whether a queue has stood at any time within entryRateWindow.
func (m *speedMeter) hasStandingQueue() bool {
	return m.samples.Len() > 0 && m.queueStoodAt > m.samples.Front().time
}

func (m *speedMeter) hasHeadroom() bool {
	if m.samples.Len() == 0 {
		return false
	}
	first, last := m.samples.Front(), m.samples.Back()
	return !m.hasStandingQueue() && 100*(last.unqueuedCount-first.unqueuedCount) > minUnqueuedPercent*(last.saveCount-first.saveCount)
}

// getIdleLatency returns the longest time in which a write is saved that meets no queue at this node or at its nearest neighbor.
func (r *Replica) getIdleLatency() time.Duration {
	var roundTrip time.Duration
	for _, neighbor := range r.node.Peers.List() {
		if link := neighbor.Link; link != nil && link.ShortestRoundTrip != 0 && (roundTrip == 0 || link.ShortestRoundTrip < roundTrip) {
			roundTrip = link.ShortestRoundTrip
		}
	}
	return idleSyncCount*r.node.Disk.GetLatency() + roundTrip + maxIdleDelay
}

// GetStallTime returns the longest recent time for which the node waited for a sync, or did not run.
func (r *Replica) GetStallTime() time.Duration {
	return max(r.GetSyncTime(), r.ticker.speed.lateness.Get(r.node.Loop.Now()))
}

// observeStall follows addTick.
func (r *Replica) observeStall(now, lateness time.Duration) {
	if 2*max(lateness, r.node.Disk.GetOldestWait(now)) >= r.GetStallTime() {
		r.ticker.speed.stalledAt = now
	}
}

// GetStallAge returns the time since the node last had a stall of at least half of GetStallTime.
func (r *Replica) GetStallAge() time.Duration { return r.node.Loop.Now() - r.ticker.speed.stalledAt }
