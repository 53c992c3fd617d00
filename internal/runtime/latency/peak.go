package latency

import "time"

// minLifetimeFactor times a sample is the least time for which a Peak keeps it. Otherwise
// an operation that takes longer than Window would be forgotten before the next one ends.
const minLifetimeFactor = 2

// Peak is the longest recent duration. It forgets a sample after one to two windows. A
// window lasts for Window, or longer for a sample that minLifetimeFactor applies to.
type Peak struct {
	Window            time.Duration
	current, previous time.Duration
	windowEnd         time.Duration
}

// Add counts a duration that ended at the time now.
func (p *Peak) Add(now, duration time.Duration) {
	p.advanceWindow(now)
	p.current, p.windowEnd = max(p.current, duration), max(p.windowEnd, now+minLifetimeFactor*duration-p.Window)
}

// Get returns the peak at the time now, or zero if there is no recent sample.
func (p *Peak) Get(now time.Duration) time.Duration {
	p.advanceWindow(now)
	return max(p.current, p.previous)
}

// Reset forgets every sample.
func (p *Peak) Reset() { p.current, p.previous = 0, 0 }

func (p *Peak) advanceWindow(now time.Duration) {
	switch {
	case now >= p.windowEnd+p.Window:
		p.current, p.previous, p.windowEnd = 0, 0, now+p.Window
	case now >= p.windowEnd:
		p.current, p.previous, p.windowEnd = 0, p.current, p.windowEnd+p.Window
	}
}
