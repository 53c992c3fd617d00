package view

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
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

// getDelay returns the delay to expect of node id.
func (r *Reader) getDelay(id ring.NodeID, now time.Duration) time.Duration {
	if measured := r.sourcesByID[id]; measured != nil {
		return measured.delay.Get(now, r.typicalDelay)
	}
	return r.typicalDelay
}

// getTimeout returns the delay past which serving is clearly slower than node id, and than the client's other sources.
func (r *Reader) getTimeout(serving *source, id ring.NodeID, now time.Duration) time.Duration {
	if r.delaySum.sourceCount == 0 {
		r.sumDelays(now)
	}
	total, count := r.delaySum.total, time.Duration(r.delaySum.sourceCount)
	if serving.isSummed {
		total, count = total-serving.summedDelay, count-1
	}
	return latency.GetClearlySlower(max(r.getDelay(id, now), total/max(count, 1)))
}

// sampleDelays ends the interval, if that is due.
func (r *Reader) sampleDelays(now time.Duration) {
	if now-r.sampleTime < sampleInterval {
		return
	}
	r.sampleTime = now
	var total, count time.Duration
	for _, measured := range r.sources {
		sample := max(measured.peakDelay, now-measured.deadline)
		if measured.peakDelay = 0; measured.streamCount == 0 || sample <= 0 {
			continue
		}
		r.typicalDelay = cmp.Or(r.typicalDelay, sample)
		sample = min(sample, maxSampleFactor*r.getDelay(measured.id, now)+r.config.SilenceMargin)
		measured.delay.Add(now, sample, r.typicalDelay)
		total, count = total+sample, count+1
	}
	if count > 0 {
		r.typicalDelay += (total/count - r.typicalDelay) / typicalSampleCount
	}
}

// delaySum is computed once in a run of the monitor. When a rack fails, hundreds of routes need it.
type delaySum struct {
	total       time.Duration
	sourceCount int
}

func (r *Reader) sumDelays(now time.Duration) {
	for _, summed := range r.sources {
		if summed.isSummed = summed.streamCount > 0; summed.isSummed {
			summed.summedDelay = max(summed.delay.Get(now, r.typicalDelay), min(now-summed.deadline, maxCommonSilence))
			r.delaySum.total += summed.summedDelay
			r.delaySum.sourceCount++
		}
	}
}
