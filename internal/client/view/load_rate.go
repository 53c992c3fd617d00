package view

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A source that delivers a load at a small fraction of the rate that the client has seen is the bottleneck itself. Its link may be
// slow, or TCP's BBR may have taken a loss burst for a policer, and hold the connection at 100 kbit/s for a minute.
const (
	// A sample ends after rateSampleDuration or rateSampleBytes.
	rateSampleDuration, rateSampleBytes = 2 * time.Second, 256 << 10
	// A range leaves a source that is slowSourceFactor times slower than Reader.bestLoadRate. That then falls by
	// bestRateDivisor, so a client whose own link has become 100 times slower makes three moves in vain.
	slowSourceFactor, bestRateDivisor = 6, 3
)

// rateSample is the start of a measurement of a loading stream's connection.
type rateSample struct {
	startTime  time.Duration
	startBytes uint64
}

func (p *partition) startRateSample(now time.Duration) {
	p.rateSample = rateSample{now, p.view.reader.session.GetProgress(p.source.id).ReceivedBytes}
}

// sampleLoadRate ends the sample of the loading stream if that is due, and marks its source if it was too slow.
func (p *partition) sampleLoadRate(now time.Duration) {
	r := p.view.reader
	progress := r.session.GetProgress(p.source.id)
	byteCount, duration := progress.ReceivedBytes-p.rateSample.startBytes, now-p.rateSample.startTime
	if byteCount < rateSampleBytes && duration < rateSampleDuration {
		return
	}
	rate := float64(byteCount) / max(duration, time.Millisecond).Seconds()
	r.bestLoadRate = max(r.bestLoadRate, rate)
	p.isSourceSlow = duration >= rateSampleDuration && rate*slowSourceFactor < r.bestLoadRate && isCongested(progress, now)
	p.startRateSample(now)
}

// leaveSlowSource moves current, and reports that, if sampleLoadRate has marked the source of one of its loads.
func (r *Reader) leaveSlowSource(current *route, streaming *source, now time.Duration) (hasMoved bool) {
	for _, p := range streaming.partitions {
		if p.route != current || !p.isSourceSlow || !p.isLoading() {
			continue
		}
		next, _ := r.selectVoter(current, func(id ring.NodeID) bool { return id == streaming.id })
		if next == 0 || r.computePenalty(current.findVoter(next), now) > 0 {
			return false
		}
		r.bestLoadRate /= bestRateDivisor
		r.moveRoute(current, next)
		return true
	}
	return false
}
