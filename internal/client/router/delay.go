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
	// firstBatchTimeout applies while none of several sources has ever sent a batch, since the nodes may be far away.
	firstBatchTimeout = 300 * time.Millisecond
	// typicalSampleCount is the length, in intervals, of the moving average over all sources.
	typicalSampleCount = 64
)

// getDelay returns the delay to expect of measured. A node that has been no source counts as typical.
func (r *Router) getDelay(measured *node, now time.Duration) time.Duration {
	return measured.delay.Get(now, r.typicalDelay)
}

// getTimeout returns the lateness past which a source is clearly slower than next. The silence of the
// client's other sources excuses nothing, since they may all be in one rack that has failed.
func (r *Router) getTimeout(next *voter, now time.Duration) time.Duration {
	timeout := latency.GetClearlySlower(r.getDelay(next.node, now)) + r.session.GetPassTime(next.id)
	if !r.hasReceivedBatch && r.countSources() > 1 {
		return max(timeout, firstBatchTimeout)
	}
	return timeout
}

func (r *Router) countSources() (count int) {
	for _, known := range r.nodes {
		if known.streamCount > 0 {
			count++
		}
	}
	return count
}

// sampleDelays ends the interval, if that is due.
func (r *Router) sampleDelays(now time.Duration) {
	if now-r.sampleTime < sampleInterval {
		return
	}
	r.sampleTime = now
	var total, count time.Duration
	for _, measured := range r.nodes {
		sample := max(measured.peakDelay, now-measured.deadline)
		// A first answer that is 17 ms overdue on a link of 80 ms must not start the average, or every source would seem slow for seconds.
		if r.typicalDelay == 0 && measured.peakDelay == 0 {
			continue
		}
		if measured.peakDelay = 0; measured.streamCount == 0 || sample <= 0 {
			continue
		}
		r.typicalDelay = cmp.Or(r.typicalDelay, sample)
		sample = min(sample, maxSampleFactor*r.getDelay(measured, now)+r.config.SilenceMargin)
		measured.delay.Add(now, sample, r.typicalDelay)
		// An outage is not typical, or the timeouts would be seconds after it.
		if now-measured.deadline <= r.config.StaleAfter {
			total, count = total+sample, count+1
		}
	}
	if count > 0 {
		r.typicalDelay += (total/count - r.typicalDelay) / typicalSampleCount
	}
}
