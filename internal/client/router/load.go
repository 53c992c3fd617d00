package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A load takes as long as its data needs, so lateness alone does not move it: if 400 clients share a link and each left a late
// source, all would start again. But a source whose batches wait in a queue that another voter's answers do not meet is the bottleneck
// itself. Its link may be slow or have more clients, or TCP's BBR may have taken a loss burst for a policer. See journal/decisions/load-progress.md.
const (
	// These are the silences for which a loading stream stays with a congested source. TCP repeats a segment that a
	// congested link has dropped after 200 ms, 600 ms and 1.4 s. The shorter one keeps the lag of loaded keys under 1 s.
	loadSilenceTimeout, loadedSilenceTimeout = 2 * time.Second, 500 * time.Millisecond
	// The client's link has room at maxRateShare of its best rate. That falls by bestRateDivisor with each move,
	// so a client whose own link has become 100 times slower makes four moves in vain.
	rateSampleDuration, maxRateShare, bestRateDivisor = time.Second, 0.7, 3
	// A load leaves a source whose batches and answers take minQueueDelay, and queueDelayFactor times another voter's answer.
	minQueueDelay, queueDelayFactor = 25 * time.Millisecond, 4
)

// Load describes the open streams of one range. Each flag holds if it does for any of them.
type Load struct {
	// IsLoading says that a stream waits for the answer to a request, or for a value.
	IsLoading bool
	// HasCompleted says that a view has once had no request, so that the application may be reading its keys.
	HasCompleted bool
	// IsLargeFirstLoad says that another view has received a part of its first records.
	IsLargeFirstLoad bool
	// AdvancedAt is the last time at which a load advanced, or waited behind one that did.
	AdvancedAt time.Duration
}

// loadMeter measures what the client receives from all of its sources while it loads.
type loadMeter struct {
	sampleStart time.Duration
	// rate is the throughput in the last sample, in bytes per second, or zero. bestRate is the highest, less what the moves have taken.
	rate, bestRate float64
}

func (r *Router) sampleLoadRate(now time.Duration) {
	meter, duration := &r.loadMeter, now-r.loadMeter.sampleStart
	if duration < rateSampleDuration {
		return
	}
	var byteCount uint64
	for _, sender := range r.nodes {
		total := r.session.GetProgress(sender.id).ReceivedBytes
		byteCount, sender.sampledBytes = byteCount+total-min(sender.sampledBytes, total), total
	}
	// A longer sample includes a time without a load.
	if meter.sampleStart, meter.rate = now, 0; duration < 2*rateSampleDuration {
		meter.rate = float64(byteCount) / duration.Seconds()
		meter.bestRate = max(meter.bestRate, meter.rate)
	}
}

// leaveQueuedSource moves current, whose load serving delivers, to a voter that answers far sooner, if the client's own link has room.
// The clients of one source try at random times, so that the first to move fill the other link before the rest probe it.
func (r *Router) leaveQueuedSource(current *Range, serving *voter, now time.Duration) {
	if r.sampleLoadRate(now); r.loadMeter.rate == 0 || r.loadMeter.rate > maxRateShare*r.loadMeter.bestRate {
		current.loadProbeTime = 0
		return
	}
	if current.loadProbeTime == 0 {
		current.loadProbeTime = now + eventloop.DrawDuration(r.loop, rateSampleDuration/4, 2*rateSampleDuration)
	}
	if now < current.loadProbeTime {
		return
	}
	current.loadProbeTime = 0
	r.probeVoter(current, serving, func(*wire.ReadReply) {
		if delay := min(serving.transitTime, r.loop.Now()-now); delay >= minQueueDelay {
			r.moveLoadIfAnsweredWithin(current, serving, delay/queueDelayFactor)
		}
	})
}

func (r *Router) moveLoadIfAnsweredWithin(current *Range, serving *voter, timeout time.Duration) {
	now := r.loop.Now()
	for _, next := range current.readOrder {
		if next == serving || next.isDown || current.isReplaced || r.hasFailed(next, now) || r.hadBacklog(current, next, now) {
			continue
		}
		r.probeVoter(current, next, func(reply *wire.ReadReply) {
			if !reply.IsStale && r.loop.Now()-now < timeout && current.source == serving.id && current.HasVoter(next.id) && r.streams.DescribeLoad(current).IsLoading {
				r.loadMeter.bestRate /= bestRateDivisor
				r.MoveRange(current, next.id)
			}
		})
	}
}

// isDeliveringLoad reports whether current has a load on its source, which still delivers current data but may be congested.
// A move would have the bytes in flight sent again. If it returns true, the range is checked again in time.
func (r *Router) isDeliveringLoad(current *Range, now time.Duration) bool {
	load, serving := r.streams.DescribeLoad(current), current.findVoter(current.source)
	if !load.IsLoading || serving == nil {
		return false
	}
	// The barriers of a node whose link is full wait in the same queue, and its records are still of use.
	isQueued := !load.HasCompleted && serving.transitTime >= minQueueDelay && now-load.AdvancedAt < loadSilenceTimeout
	if r.isRecent(serving.staleTime, now) && !isQueued {
		return false
	}
	progress, timeout := r.session.GetProgress(serving.id), loadSilenceTimeout
	if load.HasCompleted {
		timeout = loadedSilenceTimeout
	}
	return (load.IsLargeFirstLoad || isCongested(progress, now)) && !current.hasPassed(progress.ReceivedAt+timeout, now)
}

func isCongested(progress eventloop.Progress, now time.Duration) bool {
	backlogTime := progress.GetBacklogTime(now)
	return progress.HasPartialMessage() || backlogTime != 0 && now-backlogTime < loadSilenceTimeout
}
