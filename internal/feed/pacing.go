package feed

import (
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
)

// On a slow network, where packets queue, a connection gets changes at most once in each delivery gap, or together with a
// reply. The gap is deliveryGapFactor times the part of the round trip above fastRoundTrip. See journal/pacing.md.
const (
	fastRoundTrip     = 2 * time.Millisecond
	deliveryGapFactor = 8
	maxDeliveryGap    = 20 * time.Millisecond
	// batchesPerGap is the ratio of the gap to the node's batch interval, which saves packets between nodes.
	batchesPerGap = 6
	// medianStepDivisor is the inverse of the share by which one sample moves Feed.medianRoundTrip.
	medianStepDivisor = 16
)

// Batcher is the part of a node's loop that collects the requests of clients.
type Batcher interface {
	GetBatchInterval() time.Duration
	// SetNetworkInterval sets a lower limit on an automatic interval, for a few seconds.
	SetNetworkInterval(interval time.Duration)
}

// addRoundTrip moves the median toward sample by a fixed share, so that a few stalled or distant clients do not raise it.
func (f *Feed) addRoundTrip(sample time.Duration) {
	if batcher := f.config.Batcher; batcher != nil {
		// The node's own batching has delayed the client's last message by half an interval, and the batch by a quarter.
		sample -= batcher.GetBatchInterval() * 3 / 4
		batcher.SetNetworkInterval(computeDeliveryGap(f.medianRoundTrip) / batchesPerGap)
	}
	step := max(f.medianRoundTrip, fastRoundTrip) / medianStepDivisor
	f.medianRoundTrip += min(max(sample-f.medianRoundTrip, -step), step)
}

func computeDeliveryGap(roundTrip time.Duration) time.Duration {
	return min(max(deliveryGapFactor*(roundTrip-fastRoundTrip), 0), maxDeliveryGap)
}

// getDeliveryGap is zero if either the node's clients in general or c itself are on a fast network.
func (f *Feed) getDeliveryGap(c *client) time.Duration {
	return computeDeliveryGap(min(f.medianRoundTrip, c.transitTime))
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
		delay := (s.tickTime - c.convertTime(now) - c.transitTime - tickMargin) % s.tickInterval
		if delay < 0 {
			delay += s.tickInterval
		}
		c.deliveryTask.RunAt(now + min(delay, f.config.MaxHeartbeat))
	} else if due := (c.deliveryTime + gap).Truncate(time.Millisecond); now < due {
		// Whole milliseconds let one timer expiry, and one encoding of a change, serve many clients.
		c.isPaced = true
		c.deliveryTask.RunAt(due)
	} else {
		f.scheduleFlush(c)
	}
}

// HandleReply reports that connection is being sent a reply. Changes that wait for their gap leave in the same packet.
func (f *Feed) HandleReply(connection eventloop.Connection) {
	if f.medianRoundTrip <= fastRoundTrip {
		return
	}
	if c := f.clientsByConnection[connection]; c != nil && c.isPaced {
		f.scheduleFlush(c)
	}
}
