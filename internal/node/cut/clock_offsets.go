package cut

import (
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// maxOffsetError keeps a stored TTL within a second of the nodes'. It can count three times: in the TTL, in its margin, and in a later age.
	maxOffsetError = 230 * time.Millisecond
	// maxClockProbeCount bounds the delay of a cut in a network that is always slower than that.
	maxClockProbeCount = 4
	// A snapshot delay below minSnapshotDelay is omitted, which keeps the plan of a large cluster small. minTTLMargin covers it.
	minSnapshotDelay = 10 * time.Millisecond
	// maxClaimDuration is the time from the instant of a cut's TTLs to the end of its round, above which the archive prefers another cut.
	maxClaimDuration = 400 * time.Millisecond
)

// clockOffset bounds the difference of a node's clock and the coordinator's.
//
// The snapshots of a cut can be seconds apart, and their answers later still. So its TTLs and its age are those of one instant, that of
// its first snapshot. For example, A opens its snapshot 2 s before B, which was paused. A key that has 10 s left in the snapshot of A has
// 8 s in that of B, and its deadline is 10 s after the instant from either. A later instant would shorten the TTL of a key that is renewed after the snapshot of A.
type clockOffset struct {
	voter *link
	// opened is the reading at the snapshot. A node of release 0.5 gives none, and then only the distance of the bounds has a meaning.
	opened       wire.NodeClock
	lower, upper time.Duration
}

// newClockOffset follows reply, to a command of sendTime that has opened a snapshot.
func newClockOffset(voter *link, reply *wire.SnapshotReply, sendTime time.Duration) *clockOffset {
	return &clockOffset{voter, reply.Clock, reply.ReplyTime - voter.Loop.Now(), reply.Clock.Time - sendTime}
}

func (o *clockOffset) getError() time.Duration { return max(o.upper-o.lower, 0) }

// narrowBounds reads the node's clock up to probeCount times, until the error is small or a request fails, and then calls done.
func (o *clockOffset) narrowBounds(probeCount int, done func()) {
	if o.opened.ID == 0 || o.getError() <= maxOffsetError || probeCount == 0 {
		done()
		return
	}
	sendTime := o.voter.Loop.Now()
	o.voter.sendCommand(wire.SnapshotCommand{Action: wire.SnapshotRenew}, o.voter.coordinator.config.RequestTimeout, func(reply *wire.SnapshotReply, err error) {
		if err != nil {
			done()
			return
		}
		o.lower, o.upper = max(o.lower, reply.ReplyTime-o.voter.Loop.Now()), min(o.upper, reply.ReplyTime-sendTime)
		o.narrowBounds(probeCount-1, done)
	})
}

// completePlan follows the round that has taken the snapshots of plan, and ended with err.
func (c *Coordinator) completePlan(plan *Plan, ended *round, err error, done func(error)) {
	c.adoptParts(ended, err, func(err error) {
		if err != nil {
			done(err)
			return
		}
		remainingCount := len(ended.offsets)
		for _, offset := range ended.offsets {
			offset.narrowBounds(maxClockProbeCount, func() {
				if remainingCount--; remainingCount == 0 {
					plan.setInstant(ended.offsets)
					plan.Parts = ended.parts
					done(nil)
				}
			})
		}
	})
}

// setInstant makes the first snapshot the instant of the TTLs of p. It takes the earliest time that this can have,
// and the earliest reading that each clock can have then, which shortens no TTL.
func (p *Plan) setInstant(offsets []*clockOffset) {
	p.TTLMargin, p.SnapshotDelays, p.instant = minTTLMargin, map[ring.NodeID]time.Duration{}, math.MaxInt64
	for _, offset := range offsets {
		p.instant = min(p.instant, offset.opened.Time-offset.upper)
	}
	for _, offset := range offsets {
		p.TTLMargin = max(p.TTLMargin, minTTLMargin+offset.getError())
		if reading := offset.opened; reading.ID != 0 {
			reading.Time = p.instant + offset.lower
			p.readings = append(p.readings, reading)
			if delay := offset.opened.Time - reading.Time; delay >= minSnapshotDelay {
				p.SnapshotDelays[offset.voter.node] = delay
			}
		}
	}
}

// SetTTLDelay sets the element of p.TTLDelays for key.
func (p *Page) SetTTLDelay(key string, delay time.Duration) {
	switch {
	case delay == 0:
		delete(p.TTLDelays, key)
	case p.TTLDelays == nil:
		p.TTLDelays = map[string]time.Duration{key: delay}
	default:
		p.TTLDelays[key] = delay
	}
}

// setTTLDelays follows reply, whose snapshot was opened up to snapshotDelay after the instant of the cut.
func (p *Page) setTTLDelays(reply *wire.SnapshotReply, snapshotDelay time.Duration) {
	for index := range reply.Records {
		if listed := &reply.Records[index]; listed.Expiry.TTL > 0 {
			p.SetTTLDelay(listed.Key, snapshotDelay)
		}
	}
	for _, saved := range reply.SaveDelays {
		p.SetTTLDelay(saved.Key, snapshotDelay+saved.Delay)
	}
}
