package router

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/latency"
)

// A source's delay is the round trip of a batch, or the time by which a batch is overdue. One sample is
// the highest of an interval, since the slowest deliveries matter.
const (
	sampleInterval = 100 * time.Millisecond
	// delayHalfLife is longer than a writer's, because a view measures a node only by moving there.
	delayHalfLife = 8 * time.Second
	// A sample counts as at most maxSampleFactor times the average that it joins, so that one stall is soon forgotten.
	maxSampleFactor = 4
	// If all sources are silent, the client's own machine has probably stalled. It assumes that for up to maxCommonSilence.
	maxCommonSilence = 200 * time.Millisecond
	// typicalSampleCount is the length, in intervals, of the moving average over all sources.
	typicalSampleCount = 64
)

// sourceDelays describes all sources of a client.
type sourceDelays struct {
	// typical is a long moving average, as of sampleTime.
	typical, sampleTime time.Duration
	// total is the present delay of summedCount sources. It is computed once in a run of the monitor: when a rack fails, hundreds of ranges need it.
	total       time.Duration
	summedCount int
}

// getDelay returns the delay to expect of measured. A node that has been no source counts as typical.
func (r *Router) getDelay(measured *node, now time.Duration) time.Duration {
	return measured.delay.Get(now, r.delays.typical)
}

// getTimeout returns the delay past which serving is clearly slower than next, and than the client's other sources.
// In the client's own rack they say nothing, since they fail together.
func (r *Router) getTimeout(serving, next *voter, now time.Duration) time.Duration {
	if serving.isLocal {
		return latency.GetClearlySlower(r.getDelay(next.node, now))
	}
	if r.delays.summedCount == 0 {
		r.sumDelays(now)
	}
	total, count := r.delays.total, time.Duration(r.delays.summedCount)
	if serving.isSummed {
		total, count = total-serving.summedDelay, count-1
	}
	return latency.GetClearlySlower(max(r.getDelay(next.node, now), total/max(count, 1)))
}

func (r *Router) sumDelays(now time.Duration) {
	for _, summed := range r.nodes {
		if summed.isSummed = summed.streamCount > 0; summed.isSummed {
			summed.summedDelay = max(r.getDelay(summed, now), min(now-summed.deadline, maxCommonSilence))
			r.delays.total += summed.summedDelay
			r.delays.summedCount++
		}
	}
}

// sampleDelays starts a run of the monitor, and ends the interval if that is due.
func (r *Router) sampleDelays(now time.Duration) {
	delays := &r.delays
	if delays.total, delays.summedCount = 0, 0; now-delays.sampleTime < sampleInterval {
		return
	}
	delays.sampleTime = now
	var total, count time.Duration
	for _, measured := range r.nodes {
		sample := max(measured.peakDelay, now-measured.deadline)
		if measured.peakDelay = 0; measured.streamCount == 0 || sample <= 0 {
			continue
		}
		delays.typical = cmp.Or(delays.typical, sample)
		sample = min(sample, maxSampleFactor*r.getDelay(measured, now)+r.config.SilenceMargin)
		measured.delay.Add(now, sample, delays.typical)
		total, count = total+sample, count+1
	}
	if count > 0 {
		delays.typical += (total/count - delays.typical) / typicalSampleCount
	}
}
