package eventloop

import "time"

// A peer that is slow or paused is silent, but its kernel still acknowledges. A new connection would only reach the same
// process later, and cost it a handshake and every request again. See journal/decisions/connection-storms.md.

// ReachableTimeoutFactor multiplies the timeout of a silent connection while its peer is reachable. Such a connection
// must end too, because the kernel that acknowledges may be that of a proxy.
const ReachableTimeoutFactor = 6

// ReachabilityChecker is implemented by a Connection that knows whether the peer's kernel acknowledges.
type ReachabilityChecker interface {
	// CheckReachability reports false if the peer's kernel has acknowledged nothing for timeout, or has yet to answer the dial.
	// Until the next arrival, it makes the local kernel send a keepalive in each half of timeout. It costs a system call.
	CheckReachability(timeout time.Duration) bool
}

// SilenceTimeouts limits the time for which a peer that owes an answer may send nothing.
type SilenceTimeouts struct {
	// Unreachable applies unless the connection is a ReachabilityChecker with a reachable peer.
	Unreachable, Reachable time.Duration
}

// NewSilenceTimeouts returns timeout for an unreachable peer, and ReachableTimeoutFactor times that for a reachable one.
func NewSilenceTimeouts(timeout time.Duration) SilenceTimeouts {
	return SilenceTimeouts{Unreachable: timeout, Reachable: ReachableTimeoutFactor * timeout}
}

// DrawSilenceTimeouts is NewSilenceTimeouts for the many clients of one peer, which must not dial it together. Reachable is
// random, and doubles with the first two of failureCount. For example, 5 s gives 30 to 45 s, and at last 120 to 180 s.
func DrawSilenceTimeouts(loop Loop, timeout time.Duration, failureCount int) SilenceTimeouts {
	timeouts := NewSilenceTimeouts(timeout)
	shortest := timeouts.Reachable << min(failureCount, 2)
	timeouts.Reachable = DrawDuration(loop, shortest, shortest+shortest/2)
	return timeouts
}

// HasExpired reports whether connection has failed after silence. The caller asks at least twice in each t.Unreachable.
func (t SilenceTimeouts) HasExpired(connection Connection, silence time.Duration) bool {
	if silence < t.Unreachable/2 {
		return false
	}
	if CheckReachability(connection, t.Unreachable) {
		return silence >= t.Reachable
	}
	return silence >= t.Unreachable
}

// CheckReachability is ReachabilityChecker.CheckReachability, and false for any other connection.
func CheckReachability(connection Connection, timeout time.Duration) bool {
	checker, isChecker := connection.(ReachabilityChecker)
	return isChecker && checker.CheckReachability(timeout)
}

// AfterSilence runs callback once connection has been established, and has received no byte until timeouts has expired.
// The caller must stop the timer when the connection ends.
func AfterSilence(loop Loop, connection Connection, timeouts SilenceTimeouts, callback func(silence time.Duration)) Timer {
	timer, startTime, interval := &stallTimer{}, loop.Now(), (timeouts.Unreachable+1)/2
	var checkSilence func()
	checkSilence = func() {
		var silence time.Duration
		if progress := connection.GetProgress(); progress.Phase == PhaseEstablished {
			silence = loop.Now() - max(startTime, progress.ReceivedAt)
		}
		if timeouts.HasExpired(connection, silence) {
			callback(silence)
		} else {
			timer.current = loop.After(interval-silence%interval, checkSilence)
		}
	}
	timer.current = loop.After(interval, checkSilence)
	return timer
}
