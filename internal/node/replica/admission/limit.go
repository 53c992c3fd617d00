package admission

import "time"

const (
	// targetQueueDelay is the time that a request may spend in queues, beyond what the path's own latency allows.
	targetQueueDelay = 20 * time.Millisecond
	// diskLatencyFactor covers the sync that a write finds in flight, its own, and the spread among three disks.
	diskLatencyFactor = 3
	// averageRoundCount damps the base latency and the usual throughput, so that the start of a spike barely moves them.
	averageRoundCount = 32
	// The variation is a mean over variationRoundCount rounds. maxVariation bounds the queue that one congested range of several can so hide.
	variationRoundCount, maxVariation = 16, 100 * time.Millisecond
	// After maxStarvedRoundCount rounds in sequence at a low limit and below the usual throughput, the path itself is slow.
	maxStarvedRoundCount = 4
	// A load that meets no limit may burst to what it brings in burstTime, and at least to minHeadroom times its throughput.
	burstTime, minHeadroom = 8 * targetQueueDelay, 2
	// These multiply Limits.MinOpenCost. Up to lowLimitFactor, the node's own requests explain no queue.
	lowLimitFactor, initialLimitFactor, maxLimitFactor = 4, 16, 128
)

// limiter sets the cost that may be open at once: what the path's throughput finishes within a target latency. That
// saturates the slowest resource, whichever it is, and builds no long queue there. The target follows the measured
// latency of the disk, so a disk that becomes slow raises the limit at once. See journal/decisions/overload.md.
type limiter struct {
	minLimit       int
	getDiskLatency func() time.Duration
	// costPerSecond is the throughput for which the limit provides, and usualCostPerSecond the mean of the rounds that met no limit.
	costPerSecond, usualCostPerSecond float64
	// baseLatency is the latency of the path without a queue.
	baseLatency time.Duration
	// variation is by how much the mean latency exceeds the lowest of the last two rounds. A standing queue delays every request, and adds none.
	// A machine that stalls now and then does, and needs a higher limit for the same throughput.
	variation, lastMinLatency time.Duration
	round                     round
	starvedRoundCount         int
	// cutTime is when the limit was last cut. Requests that were admitted earlier give no latency sample.
	cutTime time.Duration
}

// round is the period over which throughput and mean latency are measured.
type round struct {
	startTime, firstSampleTime time.Duration
	savedCost, sampleCount     int
	totalLatency, minLatency   time.Duration
	// isLimited is set if a request had to wait, here or in its client.
	isLimited bool
}

func newLimiter(minLimit int, getDiskLatency func() time.Duration) limiter {
	return limiter{
		minLimit: minLimit, getDiskLatency: getDiskLatency,
		costPerSecond: float64((initialLimitFactor-1)*minLimit) / targetQueueDelay.Seconds(),
	}
}

func (l *limiter) getTargetLatency() time.Duration {
	return max(2*l.baseLatency, 2*l.variation, diskLatencyFactor*l.getDiskLatency()) + targetQueueDelay
}

// getLimit adds minLimit, which gives equal shares to nodes that meet at one resource.
func (l *limiter) getLimit() int {
	return min(int(l.costPerSecond*float64(l.getTargetLatency())/float64(time.Second))+l.minLimit, maxLimitFactor*l.minLimit)
}

// addSample records a request of cost that succeeded at now, when openCost was open.
func (l *limiter) addSample(cost, openCost int, admittedAt, now time.Duration) {
	r := &l.round
	if r.savedCost == 0 {
		// An idle period must not count against throughput.
		r.startTime = max(r.startTime, admittedAt)
	}
	r.savedCost += cost
	if admittedAt < l.cutTime {
		return
	}
	if latency := now - admittedAt; latency > l.getTargetLatency() {
		// On a slow disk the round would end only after the windows have doubled twice more. One outlier leaves headroom for the usual load.
		l.costPerSecond = min(l.costPerSecond, minHeadroom*max(float64(openCost)/latency.Seconds(), l.usualCostPerSecond))
	}
	if r.sampleCount++; r.sampleCount == 1 {
		r.firstSampleTime, r.minLatency = now, now-admittedAt
	}
	r.totalLatency, r.minLatency = r.totalLatency+now-admittedAt, min(r.minLatency, now-admittedAt)
	if duration := now - r.firstSampleTime; duration >= targetQueueDelay && duration*time.Duration(r.sampleCount) >= r.totalLatency {
		l.endRound(max(r.totalLatency/time.Duration(r.sampleCount), 1), now)
		l.round = round{startTime: now}
	}
}

func (l *limiter) endRound(latency, now time.Duration) {
	throughput := float64(l.round.savedCost) / (now - l.round.startTime).Seconds()
	l.updateBaseLatency(latency, throughput)
	l.variation += (min(latency-min(l.round.minLatency, l.lastMinLatency), maxVariation) - l.variation) / variationRoundCount
	l.lastMinLatency = l.round.minLatency
	switch {
	case latency > l.getTargetLatency():
		l.costPerSecond, l.cutTime = min(l.costPerSecond, throughput), now
	case l.round.isLimited:
		l.costPerSecond = max(l.costPerSecond, throughput)
	default:
		headroom := max(minHeadroom, float64(burstTime)/float64(l.getTargetLatency()))
		l.costPerSecond = max(l.costPerSecond, headroom*throughput)
		l.usualCostPerSecond += (throughput - l.usualCostPerSecond) / averageRoundCount
	}
}

func (l *limiter) updateBaseLatency(latency time.Duration, throughput float64) {
	if l.starvedRoundCount++; l.getLimit() > lowLimitFactor*l.minLimit || throughput >= l.usualCostPerSecond {
		l.starvedRoundCount = 0
	}
	switch {
	case l.baseLatency == 0 || latency < l.baseLatency:
		l.baseLatency = latency
	case !l.round.isLimited:
		l.baseLatency += (latency - l.baseLatency) / averageRoundCount
	case l.starvedRoundCount >= maxStarvedRoundCount:
		// Cuts that cost the usual throughput have removed no queue: the network or the neighbors have become slow.
		l.baseLatency = max(l.baseLatency, latency*2/3)
	}
}
