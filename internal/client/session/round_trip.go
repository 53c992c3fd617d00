package session

import (
	"cmp"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// roundTrip times one Hello of a connection, and the RingUpdate that answers it.
type roundTrip struct {
	sentAt, answeredAt time.Duration
	isOutstanding      bool
	// shortest is the minimum of all answered ones, or zero.
	shortest time.Duration
}

func (r *roundTrip) recordHello(now time.Duration) {
	if !r.isOutstanding {
		r.sentAt, r.isOutstanding = now, true
	}
}

func (r *roundTrip) recordAnswer(now time.Duration) {
	if r.isOutstanding {
		r.answeredAt, r.isOutstanding = now, false
		r.shortest = min(cmp.Or(r.shortest, now-r.sentAt), now-r.sentAt)
	}
}

// MeasureRoundTrip returns the round trip of a probe of node id that was sent at or after since. Without an answer to
// such a probe it sends one, unless one is outstanding, and returns how long that probe has waited.
func (s *Session) MeasureRoundTrip(id ring.NodeID, since time.Duration) (elapsed time.Duration, isAnswered bool) {
	target := s.getPeer(id)
	last := &target.roundTrip
	if !last.isOutstanding && last.sentAt >= since {
		return last.answeredAt - last.sentAt, true
	}
	if !last.isOutstanding {
		target.probe()
	}
	if !last.isOutstanding {
		return 0, false
	}
	return s.loop.Now() - last.sentAt, false
}

// GetShortestRoundTrip returns the part of a round trip to node id that is the network's, or zero before its first answer.
func (s *Session) GetShortestRoundTrip(id ring.NodeID) time.Duration {
	return s.getPeer(id).roundTrip.shortest
}

// GetPassTime returns the wire.RingUpdate.PassTime of node id, as of its last answer to a probe or its last announcement.
func (s *Session) GetPassTime(id ring.NodeID) time.Duration { return s.getPeer(id).passTime }
