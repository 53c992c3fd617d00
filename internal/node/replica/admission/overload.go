package admission

import "time"

// Requests are counted over overloadWindow. An overload lasts for overloadMemory after such a window, since its queues come and go.
const overloadWindow, overloadMemory = 250 * time.Millisecond, 3 * time.Second

// minWaitedCount keeps the few requests of a nearly idle node from counting as an overload.
const minWaitedCount = 4

// overloadMeter says whether most recent requests had to wait, at this node or in their client.
type overloadMeter struct {
	windowEnd, overloadEnd    time.Duration
	requestCount, waitedCount int
}

func (m *overloadMeter) countRequest(now time.Duration, hasWaited bool) {
	if now >= m.windowEnd {
		if m.waitedCount >= minWaitedCount && 2*m.waitedCount > m.requestCount {
			m.overloadEnd = m.windowEnd + overloadMemory
		}
		m.windowEnd, m.requestCount, m.waitedCount = now+overloadWindow, 0, 0
	}
	if m.requestCount++; hasWaited {
		m.waitedCount++
	}
}

// IsOverloaded reports whether most requests of a recent overloadWindow had to wait.
func (c *Controller) IsOverloaded() bool { return c.loop.Now() < c.overload.overloadEnd }
