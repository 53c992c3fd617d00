package relays

import (
	"fmt"
	"time"
)

// rotateLastLink gives the last of maxLinkCount links to the address that has failed least recently, while the client lacks a relay or a standby.
// It ends a stalled dial for that. So each address gets a turn, even if the client's first relays are all in a rack that has lost power.
func (s *Selector) rotateLastLink(now time.Duration) {
	var stalled *link
	var next *relay
	linkCount, usableCount := 0, 0
	for _, target := range s.relays {
		current := target.link
		switch {
		case current == nil:
			if now >= s.getRetryTime(target) && (next == nil || target.failureTime < next.failureTime) {
				next = target
			}
			continue
		case current.isAnswering(now) || current.isRecentDial(now):
			usableCount++
		case stalled == nil && current.isStalledDial(now):
			stalled = current
		}
		linkCount++
	}
	// An only address may be a load balancer's, whose next choice may be a relay that runs.
	if len(s.config.Addresses) == 1 && s.active != nil && usableCount == 0 && stalled != nil {
		s.failStalledDial(stalled, now)
	}
	if next == nil || usableCount >= healthyLinkCount {
		return
	}
	if linkCount == maxLinkCount && stalled != nil {
		s.failStalledDial(stalled, now)
		linkCount--
	}
	if linkCount == maxLinkCount-1 {
		next.link = newLink(s, next)
	}
}

func (s *Selector) failStalledDial(stalled *link, now time.Duration) {
	s.failLink(stalled, fmt.Errorf("no answer within %v", (now-stalled.probeTime).Round(time.Millisecond)))
}

func (l *link) isRecentDial(now time.Duration) bool {
	return l.answeredProbeTime == 0 && now-l.probeTime < l.selector.scaleInterval(dialDelayFactor)
}

// isStalledDial allows twice the time after each failure of the address, which may be distant.
// A relay that has sent any byte is running, and a repeated TLS handshake would add to its load.
func (l *link) isStalledDial(now time.Duration) bool {
	return l.connection.GetProgress().ReceivedAt == 0 && now-l.probeTime >= l.selector.scaleInterval(dialDelayFactor)<<min(l.relay.failureCount, 16)
}
