package values

import (
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// limitInterval is the least time for which the limits of one reply apply. The replies of other nodes do not end them sooner.
const limitInterval = 10 * time.Second

// deltaLimits holds the union of the limits in the replies of the current and the previous interval.
// Only a reply ends an interval, so the limits outlast a pause of the writer.
type deltaLimits struct {
	combined atomic.Uint32
	// Only the loop uses these.
	current     record.DeltaLimits
	intervalEnd time.Duration
}

func (l *deltaLimits) getLimits() record.DeltaLimits { return record.DeltaLimits(l.combined.Load()) }

// RecordLimits applies the limits of a node's reply to the following puts. It runs on the loop.
func (c *AnchorCache) RecordLimits(reported record.DeltaLimits, getTime func() time.Duration) {
	l := &c.limits
	combined := l.getLimits() | reported
	if combined == 0 {
		return
	}
	if now := getTime(); now >= l.intervalEnd {
		combined, l.current, l.intervalEnd = l.current|reported, 0, now+limitInterval
	}
	l.current |= reported
	l.combined.Store(uint32(combined))
}
