package relays

import (
	"math"
	"time"
)

const (
	// A delay of over maxDelayFactor times the timeout was a fault, and says nothing about the next answer.
	maxDelayFactor = 16
	// The timeout is at most maxTimeoutFactor times its minimum, and halves in each halfLifeFactor times that minimum: 3.8 s and 3 s by default.
	maxTimeoutFactor, halfLifeFactor = 64, 50
)

// timeout is the silence after which a client leaves a relay. A change costs the next relay a load of all the client's keys, so clients that
// left every relay that is short of CPU would keep all of them so. For example, one that answers after 300 ms raises the timeout to 600 ms.
type timeout struct {
	minimum time.Duration
	// raised is the value as of raisedAt.
	raised, raisedAt time.Duration
}

func (t *timeout) get(now time.Duration) time.Duration {
	if t.raised <= t.minimum {
		return t.minimum
	}
	return max(t.minimum, time.Duration(float64(t.raised)*math.Exp2(-float64(now-t.raisedAt)/float64(halfLifeFactor*t.minimum))))
}

// recordDelay follows each answer of the relay in use or just left, and the end of each long silence of the nodes there.
// The delays of a standby would let its fault slow the failover from another relay.
func (t *timeout) recordDelay(delay, now time.Duration) {
	if current := t.get(now); 2*delay > current && delay <= maxDelayFactor*current {
		t.raised, t.raisedAt = min(2*delay, maxTimeoutFactor*t.minimum), now
	}
}
