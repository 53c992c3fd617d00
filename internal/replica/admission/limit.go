package admission

import "time"

const (
	// targetQueueDelay is added to twice the base latency to give the target latency.
	targetQueueDelay = 20 * time.Millisecond
	// minRoundDuration is the least time between two changes of the limit.
	minRoundDuration = 20 * time.Millisecond
	// baseRiseDivisor damps the rise of the base latency, so that the start of a spike barely moves it.
	baseRiseDivisor = 32
	// Above maxProbedDiskLatency, cuts and probes would take many seconds. Below it, a busy CPU can pass for a slow disk.
	maxProbedDiskLatency = 250 * time.Millisecond
	// throughputAverageCount is the number of rounds that limiter.fastCostPerSecond mostly reflects.
	throughputAverageCount = 16
	// These multiply Limits.MinOpenCost. Above lightLoadFactor, a latency may include a queue.
	lightLoadFactor, initialLimitFactor, maxLimitFactor = 4, 16, 128
	// A probe multiplies the limit by probeFactor. It follows cutsBeforeProbe cuts that left the
	// latency above the target, or cutsAfterFailedProbe if the last probe found a queue.
	probeFactor                           = 3
	cutsBeforeProbe, cutsAfterFailedProbe = 2, 32
	// Two rounds in sequence above congestionFactor target latencies make the path congested for congestionLifetime.
	congestionFactor   = 2
	congestionLifetime = 30 * time.Second
)

// limiter sets the cost that may be open at once: enough to saturate the slowest resource on
// a write's path, whichever it is, and too little to build a long queue there. See journal/overload.md.
//
// A latency above the target cuts the limit. If cuts do not help, the path may have become slow
// and have no queue. A probe decides that: it raises the limit, which lengthens only a queue.
type limiter struct {
	limit, minLimit int
	getCommitTime   func() time.Duration
	// baseLatency is the lowest of any round, and rises under a light load. probedLatency is
	// the lowest since the last probe that found no queue.
	baseLatency, probedLatency time.Duration
	// lastLatency is that of the last round.
	lastLatency time.Duration
	round       round
	// These are the mean open cost and latency of the last round that was neither limited nor above the target.
	unqueuedCost    int
	unqueuedLatency time.Duration
	// fastCostPerSecond is the mean throughput of such rounds that were also within the base target.
	fastCostPerSecond int
	// isDiskSlow is set from handleSlowDisk until a round is not limited, or is above the target.
	isDiskSlow bool
	// areProbesTooSlow is set from a handleSlowDisk above maxProbedDiskLatency until a round is within the base target.
	areProbesTooSlow bool
	// changeTime is that of the last cut or probe. Requests that were admitted earlier give no latency sample.
	changeTime        time.Duration
	remainingCutCount int
	// Until congestedUntil, the limit follows the measured throughput, and does not return to its initial value.
	congestedUntil time.Duration
	// probe is zero unless the current round is one.
	probe probe
}

// round is the period over which throughput and mean latency are measured.
type round struct {
	startTime, firstSampleTime time.Duration
	savedCost, sampleCount     int
	totalLatency               time.Duration
	// isLimited is set if a request had to wait, here or in its client.
	isLimited bool
}

// probe holds the limit before its last increase, and the latency before its first.
type probe struct {
	previousLimit   int
	previousLatency time.Duration
}

func newLimiter(minLimit int, getCommitTime func() time.Duration) limiter {
	return limiter{limit: initialLimitFactor * minLimit, minLimit: minLimit, getCommitTime: getCommitTime, remainingCutCount: cutsBeforeProbe}
}

func (l *limiter) getTargetLatency() time.Duration {
	return max(l.getBaseTargetLatency(), l.probedLatency*4/3)
}

func (l *limiter) getBaseTargetLatency() time.Duration { return 2*l.baseLatency + targetQueueDelay }

func (l *limiter) isCongested(now time.Duration) bool { return now < l.congestedUntil }

// getIdleLimit returns the limit that needs no throughput to justify it.
func (l *limiter) getIdleLimit(now time.Duration) int {
	if l.isCongested(now) {
		return l.minLimit
	}
	return initialLimitFactor * l.minLimit
}

// handleSlowDisk follows a request that met no queue, and whose latency is above the target
// because of its commits. No probe is needed to tell that the path has become slow.
func (l *limiter) handleSlowDisk(latency, now time.Duration) {
	// Later requests also wait for the commit before theirs.
	l.areProbesTooSlow = l.areProbesTooSlow || latency > maxProbedDiskLatency
	l.adoptDiskLatency(2*latency, now)
}

// isSlowerDisk reports whether the round that ends at now has about the throughput that the path had when it was
// fast, or less, at a latency that its commits explain. That is no overload, so a cut would only add to the backlog.
func (l *limiter) isSlowerDisk(latency, now time.Duration) bool {
	return l.areProbesTooSlow && latency < 3*l.getCommitTime()/2 &&
		l.getCostWithin(time.Second, now) < l.fastCostPerSecond*5/4
}

func (l *limiter) adoptDiskLatency(latency, now time.Duration) {
	l.probedLatency, l.changeTime, l.round = latency, now, round{startTime: now}
	l.isDiskSlow = true
	// The same throughput now needs more open requests.
	l.setLimit(max(l.limit, scaleCost(l.unqueuedCost, l.getTargetLatency(), max(l.unqueuedLatency, 1))))
}

// addSample records a request of cost that succeeded at now.
func (l *limiter) addSample(cost int, admittedAt, now time.Duration) {
	r := &l.round
	if r.savedCost == 0 {
		// An idle period must not count against throughput.
		r.startTime = max(r.startTime, admittedAt)
	}
	r.savedCost += cost
	if admittedAt < l.changeTime {
		return
	}
	if r.sampleCount++; r.sampleCount == 1 {
		r.firstSampleTime = now
	}
	r.totalLatency += now - admittedAt
	if duration := now - r.firstSampleTime; duration >= minRoundDuration && duration*time.Duration(r.sampleCount) >= r.totalLatency {
		l.endRound(max(r.totalLatency/time.Duration(r.sampleCount), 1), now)
		l.round = round{startTime: now}
	}
}

func (l *limiter) endRound(latency, now time.Duration) {
	if l.baseLatency == 0 || latency < l.baseLatency {
		l.baseLatency = latency
	} else if !l.round.isLimited && l.getCostWithin(latency, now) <= lightLoadFactor*l.minLimit {
		l.baseLatency += (latency - l.baseLatency) / baseRiseDivisor
	}
	l.isDiskSlow = l.isDiskSlow && l.round.isLimited && latency <= l.getTargetLatency()
	l.areProbesTooSlow = l.areProbesTooSlow && latency > l.getBaseTargetLatency()
	lastLatency := l.lastLatency
	l.probedLatency, l.lastLatency = min(l.probedLatency, latency), latency
	target := l.getTargetLatency()
	sustainedLatency, targetCost := min(latency, lastLatency), l.getCostWithin(target, now)
	if sustainedLatency > congestionFactor*l.getBaseTargetLatency() {
		l.congestedUntil = now + congestionLifetime
	}
	switch usefulLimit := max(l.getIdleLimit(now), probeFactor*targetCost); {
	case l.probe.previousLimit != 0:
	case sustainedLatency > congestionFactor*target && !l.round.isLimited:
		// A slow path has a queue long before a load reaches the initial limit.
		l.limit = min(l.limit, targetCost+l.minLimit)
	case l.limit > usefulLimit:
		// A limit that a past burst has raised would let the next spike build a long queue.
		l.limit -= (l.limit - usefulLimit) / 4
	}
	switch {
	case l.probe.previousLimit != 0:
		l.endProbe(latency, now)
	case latency <= target:
		l.remainingCutCount = max(l.remainingCutCount, cutsBeforeProbe)
		if !l.round.isLimited {
			l.remainingCutCount, l.unqueuedCost, l.unqueuedLatency = cutsBeforeProbe, l.getCostWithin(latency, now), latency
			if latency <= l.getBaseTargetLatency() {
				l.fastCostPerSecond += (l.getCostWithin(time.Second, now) - l.fastCostPerSecond) / throughputAverageCount
			}
		}
		if raisedLimit := scaleCost(l.limit, min(target, 2*latency), latency) + l.minLimit; l.round.isLimited {
			l.setLimit(max(l.limit, min(raisedLimit, probeFactor*targetCost+l.minLimit)))
		} else if l.limit < l.getIdleLimit(now) {
			l.setLimit(raisedLimit)
		}
	case !l.round.isLimited:
	case l.isSlowerDisk(latency, now):
		l.adoptDiskLatency(latency, now)
		l.setLimit(max(l.limit, scaleCost(l.fastCostPerSecond, 2*latency, time.Second)))
	case l.remainingCutCount == 0 && latency > target*5/4:
		// A neighbor's probe may have lengthened one of the two rounds.
		l.probe.previousLatency = sustainedLatency
		l.startProbe(now)
	default:
		// The added minimum gives equal shares to nodes that meet at one resource.
		l.limit = min(l.limit, targetCost+l.minLimit)
		l.changeTime, l.remainingCutCount = now, max(l.remainingCutCount-1, 0)
	}
}

// getCostWithin returns the open cost that, by Little's law, gives latency at the throughput of the round that ends at now.
func (l *limiter) getCostWithin(latency, now time.Duration) int {
	return scaleCost(l.round.savedCost, latency, now-l.round.startTime)
}

func (l *limiter) startProbe(now time.Duration) {
	// The first requests of a probe meet no queue yet.
	l.probe.previousLimit, l.changeTime = l.limit, now+l.probe.previousLatency/2
	l.setLimit(probeFactor * l.limit)
}

func (l *limiter) endProbe(latency, now time.Duration) {
	if latency > l.probe.previousLatency*6/5 {
		l.limit, l.changeTime, l.remainingCutCount, l.probe = l.probe.previousLimit, now, cutsAfterFailedProbe, probe{}
		return
	}
	if latency < l.probe.previousLatency*5/6 {
		// A slow path would be as slow as before. This was a queue, and the load has fallen.
		l.limit, l.remainingCutCount, l.probe = l.probe.previousLimit, cutsBeforeProbe, probe{}
		return
	}
	l.probedLatency = latency
	if l.round.isLimited && l.limit < maxLimitFactor*l.minLimit {
		l.startProbe(now)
	} else {
		l.remainingCutCount, l.probe = cutsBeforeProbe, probe{}
	}
}

func (l *limiter) setLimit(limit int) { l.limit = min(limit, maxLimitFactor*l.minLimit) }

func scaleCost(cost int, numerator, denominator time.Duration) int {
	return int(float64(cost) * float64(numerator) / float64(denominator))
}
