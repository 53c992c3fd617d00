package wal

import "time"

const (
	// minCommitSpacing keeps a fast disk at one commit in flight, where more cost CPU time and gain little.
	minCommitSpacing = 500 * time.Microsecond
	// probeCommitCount commits of one kind are followed by one of the other, to keep both averages current.
	probeCommitCount = 64
	// latencyAverageCount is the number of commits that an average mostly reflects.
	latencyAverageCount = 4
)

// overlapPolicy decides whether a requested commit starts while others are in flight. On a slow disk
// that serves them in parallel, this spares a write most of its wait for the previous commit. On a disk
// that queues them it only makes each slower, which the averages reveal. See journal/commit-path.md.
type overlapPolicy struct {
	// soloLatency averages the commits that started with none in flight, and overlappedLatency the others.
	soloLatency, overlappedLatency time.Duration
	lastStartTime                  time.Duration
	// runLength counts the latest commits that were all overlapped, if isRunOverlapped, or all solo.
	runLength       int
	isRunOverlapped bool
}

// mayOverlap reports whether a commit may start at now, although others are in flight.
func (p *overlapPolicy) mayOverlap(now time.Duration) bool {
	switch {
	case now-p.lastStartTime < max(minCommitSpacing, p.soloLatency/MaxFramesInFlight):
		return false
	case p.runLength >= probeCommitCount:
		return !p.isRunOverlapped
	}
	return p.overlappedLatency <= p.soloLatency*5/4
}

func (p *overlapPolicy) recordStart(now time.Duration, isOverlapped bool) {
	if isOverlapped != p.isRunOverlapped {
		p.runLength, p.isRunOverlapped = 0, isOverlapped
	}
	p.runLength++
	p.lastStartTime = now
}

func (p *overlapPolicy) recordLatency(latency time.Duration, isOverlapped bool) {
	average := &p.soloLatency
	if isOverlapped {
		average = &p.overlappedLatency
	}
	if *average == 0 {
		*average = latency
	}
	*average += (latency - *average) / latencyAverageCount
}
