package router

import "time"

const (
	// outlierFactor times the 90th percentile of latency is the most that is usual.
	outlierFactor = 2
	// The percentile rises by 1/8 for a sample above it and falls by 1/80 for one below,
	// which balances when about a tenth of the samples are above. One outlier moves it little.
	riseDivisor, fallDivisor = 8, 80
	// A sample under 1/fastFallRatio of the percentile lowers it by 1/riseDivisor, so that a stall is soon forgotten.
	fastFallRatio = 4
	// A sample moves the typical latency by 1/typicalDivisor of their difference.
	typicalDivisor = 32
)

// clusterLatency describes one kind of successful request to all nodes. It sets the delay of a hedge, and
// each node's own latency is compared with it. See journal/decisions/origins.md.
type clusterLatency struct {
	minDelay, maxDelay time.Duration
	// typical estimates the mean without outliers, and tail the 90th percentile.
	typical, tail time.Duration
	// slowSince is when a sample first exceeded the usual limit since the last that did not, or zero.
	slowSince, firstSlowSample time.Duration
}

func newClusterLatency(minDelay, maxDelay time.Duration) clusterLatency {
	return clusterLatency{minDelay: minDelay, maxDelay: maxDelay, typical: minDelay, tail: min(2*minDelay, maxDelay/outlierFactor)}
}

func (l *clusterLatency) getUsualLimit() time.Duration { return outlierFactor * l.tail }

func (l *clusterLatency) addSample(sentAt, now time.Duration) {
	sample := now - sentAt
	switch {
	case sample <= l.getUsualLimit():
		l.slowSince = 0
	case l.slowSince == 0:
		l.slowSince, l.firstSlowSample = now, sample
	case sentAt >= l.slowSince:
		// Two round trips in sequence were slow, which one stall cannot explain.
		l.tail, l.slowSince = max(l.tail, min(sample, l.firstSlowSample)), 0
	}
	l.typical += (min(sample, l.getUsualLimit()) - l.typical) / typicalDivisor
	switch {
	case sample > l.tail:
		l.tail += l.tail / riseDivisor
	case sample < l.tail/fastFallRatio:
		l.tail -= l.tail / riseDivisor
	default:
		l.tail -= l.tail / fallDivisor
	}
	l.tail = min(max(l.tail, l.minDelay/outlierFactor), l.maxDelay/outlierFactor)
}
