package feed

import (
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Where packets queue, the changes for a busy connection wait for a delivery gap, or for a reply. The gap is
// deliveryGapFactor times the queueing delay, and at most sendIntervalPerClient for each client. See journal/decisions/pacing.md.
const (
	// A round trip counts as queueing delay above both fastRoundTrip and distancePercent of the connection's shortest.
	fastRoundTrip   = 1500 * time.Microsecond
	distancePercent = 125
	// deliveryGapFactor is high so that all nodes have the longest gap. Otherwise only the slowest do, and they make the tail.
	deliveryGapFactor = 32
	maxDeliveryGap    = 17 * time.Millisecond
	// A change after idleGapCount gaps without one leaves at once.
	idleGapCount = 2
	// medianStep is the most by which one sample moves Feed.medianQueueDelay, which stays within maxQueueDelay of zero.
	medianStep, maxQueueDelay = 100 * time.Microsecond, 4 * time.Millisecond
)

// computeQueueDelay returns the part of roundTrip that the distance of c does not explain. It is negative on a fast network.
func (c *client) computeQueueDelay(roundTrip time.Duration) time.Duration {
	// convertTime has allowed for the drift of a reading that is about pullInterval old.
	return roundTrip - clock.GetDurationError(pullInterval) - max(fastRoundTrip, c.shortestRoundTrip*distancePercent/100)
}

// addRoundTrip moves the median by a fixed step, so that a few stalled clients do not raise it.
func (f *Feed) addRoundTrip(c *client, sample time.Duration) {
	if meter, isMeter := c.connection.(eventloop.PathMeter); isMeter {
		path := meter.GetPath()
		c.shortestRoundTrip = path.ShortestRoundTrip
		c.loadWindow.observePath(path, sample, f.loop.Now())
	}
	if f.config.GetBatchInterval != nil {
		// The node's own batching has delayed the client's last message by half an interval.
		sample -= f.config.GetBatchInterval() / 2
	}
	delay := min(max(c.computeQueueDelay(sample), -maxQueueDelay), maxQueueDelay)
	f.medianQueueDelay += min(max(delay-f.medianQueueDelay, -medianStep), medianStep)
}

func (f *Feed) computeDeliveryGap(queueDelay time.Duration) time.Duration {
	return min(max(deliveryGapFactor*queueDelay, 0), time.Duration(f.streamingCount)*sendIntervalPerClient, maxDeliveryGap)
}

// getDeliveryGap is zero unless both the node's clients in general and c itself have a queueing delay.
func (f *Feed) getDeliveryGap(c *client) time.Duration {
	return f.computeDeliveryGap(min(f.medianQueueDelay, c.computeQueueDelay(c.transitTime)))
}

// scheduleDelivery has the changes of s sent after its client's delivery gap, or just in time for its next tick.
func (f *Feed) scheduleDelivery(s *stream) {
	c, gap := s.client, f.getDeliveryGap(s.client)
	if len(s.changes) >= f.config.SliceKeys || s.tickInterval == 0 && gap == 0 {
		f.scheduleFlush(c)
		return
	}
	now := f.loop.Now()
	if s.tickInterval > 0 {
		f.scheduleTick(s)
	} else if due := (now + gap).Truncate(time.Millisecond); now < min(due, c.deliveryTime+idleGapCount*gap) || c.isPaced {
		// Whole milliseconds let one timer expiry, and one encoding of a change, serve many clients.
		c.isPaced = true
		c.deliveryTask.RunAt(due)
	} else {
		f.scheduleFlush(c)
	}
}

// scheduleTick has the client of s flushed just in time for the next tick of s.
func (f *Feed) scheduleTick(s *stream) {
	c, now := s.client, f.loop.Now()
	delay := (s.tickTime - c.convertTime(now) - c.transitTime - tickMargin) % s.tickInterval
	if delay < 0 {
		delay += s.tickInterval
	}
	// The client's clock is converted as if it were slow, so the tick of the last delivery can seem microseconds ahead.
	if now+delay-c.deliveryTime < min(tickMargin, s.tickInterval)/4 {
		delay += s.tickInterval
	}
	c.deliveryTask.RunAt(now + min(delay, f.config.MaxHeartbeat))
}

// HandleReply reports that connection is being sent a reply. Changes that wait for their gap leave in the same packet.
func (f *Feed) HandleReply(connection eventloop.Connection) {
	if f.medianQueueDelay <= 0 {
		return
	}
	if c := f.clientsByConnection[connection]; c != nil && c.isPaced {
		f.scheduleFlush(c)
	}
}
