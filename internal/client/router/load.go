package router

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A load takes as long as its data needs, so lateness alone does not move it: if 400 clients share a link and each left a late
// source, all would start again. But a source that delivers at a small fraction of the rate that the client has seen is the bottleneck
// itself. Its link may be slow, or TCP's BBR may have taken a loss burst for a policer. See journal/decisions/load-progress.md.
const (
	// These are the silences for which a loading stream stays with a congested source. TCP repeats a segment that a
	// congested link has dropped after 200 ms, 600 ms and 1.4 s. The shorter one keeps the lag of loaded keys under 1 s.
	loadSilenceTimeout, loadedSilenceTimeout = 2 * time.Second, 500 * time.Millisecond
	// A sample ends after rateSampleDuration or rateSampleBytes.
	rateSampleDuration, rateSampleBytes = 2 * time.Second, 256 << 10
	// A range leaves a source that is slowSourceFactor times slower than Router.bestLoadRate. That then falls by
	// bestRateDivisor, so a client whose own link has become 100 times slower makes three moves in vain.
	slowSourceFactor, bestRateDivisor = 6, 3
)

// Load describes the open streams of one range. Each field holds if it does for any of them.
type Load struct {
	// IsLoading says that a stream waits for the answer to a request, or for a value. IsSlow says that the LoadMeter of such a stream is slow.
	IsLoading, IsSlow bool
	// HasCompleted says that a view has once had no request, so that the application may be reading its keys.
	HasCompleted bool
	// IsLargeFirstLoad says that another view has received a part of its first records.
	IsLargeFirstLoad bool
}

// LoadMeter measures the connection of a loading stream.
type LoadMeter struct {
	startTime  time.Duration
	startBytes uint64
	isSlow     bool
}

// IsSlow returns the result of the last sample.
func (m *LoadMeter) IsSlow() bool { return m.isSlow }

// StartLoadMeter returns the meter for a load from node id that starts now.
func (r *Router) StartLoadMeter(id ring.NodeID) LoadMeter {
	return LoadMeter{startTime: r.loop.Now(), startBytes: r.session.GetProgress(id).ReceivedBytes}
}

// SampleLoadRate ends the sample of meter if that is due, and starts the next.
func (r *Router) SampleLoadRate(meter *LoadMeter, id ring.NodeID, now time.Duration) {
	progress := r.session.GetProgress(id)
	byteCount, duration := progress.ReceivedBytes-meter.startBytes, now-meter.startTime
	if byteCount < rateSampleBytes && duration < rateSampleDuration {
		return
	}
	rate := float64(byteCount) / max(duration, time.Millisecond).Seconds()
	r.bestLoadRate = max(r.bestLoadRate, rate)
	*meter = LoadMeter{now, progress.ReceivedBytes, duration >= rateSampleDuration && rate*slowSourceFactor < r.bestLoadRate && isCongested(progress, now)}
}

// leaveSlowSource moves current, and reports that, if one of its loads is slow and another voter is healthy.
func (r *Router) leaveSlowSource(current *Range, now time.Duration) (hasMoved bool) {
	if !r.streams.DescribeLoad(current).IsSlow {
		return false
	}
	next := r.chooseSource(current, current.source, now)
	if next.voter == nil || next.penalty >= penaltySuspected {
		return false
	}
	r.bestLoadRate /= bestRateDivisor
	r.MoveRange(current, next.id)
	return true
}

// isDeliveringLoad reports whether current has a load on its source, which still delivers current data but may be congested.
// A move would have the bytes in flight sent again. If it returns true, the range is checked again in time.
func (r *Router) isDeliveringLoad(current *Range, now time.Duration) bool {
	load, serving := r.streams.DescribeLoad(current), current.findVoter(current.source)
	if !load.IsLoading || serving == nil || r.isRecent(serving.staleTime, now) {
		return false
	}
	progress, timeout := r.session.GetProgress(serving.id), loadSilenceTimeout
	if load.HasCompleted {
		timeout = loadedSilenceTimeout
	}
	return (load.IsLargeFirstLoad || isCongested(progress, now)) && !r.hasPassed(progress.ReceivedAt+timeout, now)
}

func isCongested(progress eventloop.Progress, now time.Duration) bool {
	backlogTime := progress.GetBacklogTime(now)
	return progress.HasPartialMessage() || backlogTime != 0 && now-backlogTime < loadSilenceTimeout
}
