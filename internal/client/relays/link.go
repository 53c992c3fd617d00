package relays

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// problem is a reason to prefer another relay. A higher one is worse.
type problem uint8

const (
	problemNone problem = iota
	problemUnreachableRanges
	problemCutOff
	problemNotReady
	problemOverdue
	problemDisconnected
)

func (p problem) String() string {
	return [...]string{
		problemNone:              "the client prefers it",
		problemUnreachableRanges: "the previous relay does not reach some ranges",
		problemCutOff:            "the previous relay hears from no node",
		problemNotReady:          "the previous relay is not ready",
		problemOverdue:           "the previous relay does not answer",
		problemDisconnected:      "the connection to the previous relay has ended",
	}[p]
}

// backlogFactor multiplies the timeout of a probe while its answer may wait behind other bytes, or behind the loads of a busy relay.
const backlogFactor = 16

// link is one connection to a relay. It has at most one unanswered probe.
type link struct {
	selector   *Selector
	relay      *relay
	connection eventloop.Connection
	channels   *channel.Set
	// silenceTimeouts end the link.
	silenceTimeouts eventloop.SilenceTimeouts

	// probeTime is when the last probe was sent, and answeredProbeTime when the one of status was, or zero.
	probeTime, answeredProbeTime time.Duration
	status                       wire.RelayStatus
	shortestRoundTrip            time.Duration
	// preloadTime is when a probe last named the prefixes to preload.
	preloadTime time.Duration
	// healthySince is the first of the consecutive answers without a problem, or the last answer.
	healthySince time.Duration
	// problem is the last result of updateProblem, which has had that value since problemTime.
	problem     problem
	problemTime time.Duration
	// isSampled lets its delays raise the timeout. It is set from its activation until it has recovered as a standby.
	isSampled bool
	// stalls starts anew whenever the requests to nodes change their relay.
	stalls stallSum
}

func newLink(s *Selector, target *relay) *link {
	l := &link{selector: s, relay: target, shortestRoundTrip: math.MaxInt64}
	l.silenceTimeouts = eventloop.DrawSilenceTimeouts(s.loop, s.scaleInterval(silenceFactor), target.failureCount)
	l.connection = s.config.Network.Dial(target.address, l)
	l.channels = channel.NewSet(s.loop, l.connection)
	l.probeAfter(0, s.loop.Now())
	return l
}

// getTimeout is long for a busy relay. Its clients would only repeat their loads at the next one.
func (l *link) getTimeout(now time.Duration) time.Duration {
	if l.status.IsBusy {
		return max(l.selector.timeout.get(now), backlogFactor*l.selector.config.MinTimeout)
	}
	return l.selector.timeout.get(now)
}

func (l *link) isInUse() bool { return l == l.selector.active || l == l.selector.source }

func (l *link) isProbing() bool { return l.probeTime != l.answeredProbeTime }

// probeAfter sends a probe if the last one is answered, and at least interval old.
func (l *link) probeAfter(interval, now time.Duration) {
	if !l.isProbing() && now-l.probeTime >= max(interval, 1) {
		config := &l.selector.config
		probe := config.NewProbe()
		if l != l.selector.source && config.ListLargePrefixes != nil && now-l.preloadTime >= l.selector.scaleInterval(urgentProbeFactor) {
			probe.PreloadedPrefixes, l.preloadTime = config.ListLargePrefixes(), now
		}
		l.probeTime = now
		l.connection.Send(probe)
	}
}

// getDueTime returns when the next probe is to be sent, or else when the unanswered one becomes overdue.
func (l *link) getDueTime(now time.Duration) time.Duration {
	if !l.isProbing() {
		return l.probeTime + l.selector.config.ProbeInterval
	}
	timeout := l.getTimeout(now) + 2*l.shortestRoundTrip
	return min(max(l.probeTime, l.connection.GetProgress().ReceivedAt)+timeout, l.probeTime+backlogFactor*timeout)
}

func (l *link) isSilent(now time.Duration) bool {
	progress := l.connection.GetProgress()
	return l.isProbing() && progress.Phase == eventloop.PhaseEstablished && l.silenceTimeouts.HasExpired(l.connection, now-max(l.probeTime, progress.ReceivedAt))
}

// isAnswering reports whether the relay can take a client, although it may be cut off from the nodes.
func (l *link) isAnswering(now time.Duration) bool { return l.findProblem(now) <= problemCutOff }

func (l *link) findProblem(now time.Duration) problem {
	switch {
	case l.answeredProbeTime == 0 || l.isProbing() && now >= l.getDueTime(now):
		return problemOverdue
	case l.status.Problem != "":
		return problemNotReady
	case l.status.NodeSilence > l.getTimeout(now):
		return problemCutOff
	case l.status.UnreachableRangeCount > 0:
		return problemUnreachableRanges
	default:
		return problemNone
	}
}

func (l *link) updateProblem(now time.Duration) problem {
	if current := l.findProblem(now); current != l.problem {
		l.problem, l.problemTime = current, now
	}
	return l.problem
}

// HandleMessage implements eventloop.Handler.
func (l *link) HandleMessage(_ eventloop.Connection, message wire.Message) {
	if l.channels.HandleMessage(message) {
		return
	}
	switch message := message.(type) {
	case *wire.RelayStatus:
		l.handleStatus(message)
	case *wire.Refusal:
		cause := fmt.Errorf("refused: %s", message.Reason)
		if message.Cause == wire.RefusalWrongCluster {
			cause = fmt.Errorf("%w: %s", session.ErrWrongCluster, message.Reason)
		}
		l.selector.failLink(l, cause)
	}
}

func (l *link) handleStatus(status *wire.RelayStatus) {
	s, now := l.selector, l.selector.loop.Now()
	isSameRelay := func(used *link) bool { return used != nil && used.status.RelayID == status.RelayID }
	if !l.isInUse() && (isSameRelay(s.active) || isSameRelay(s.source)) {
		l.relay.closeLink()
		l.relay.duplicateTime = now
		return
	}
	wasHealthy, previousSilence, roundTrip := l.answeredProbeTime != 0 && l.findProblem(l.probeTime) == problemNone, l.status.NodeSilence, now-l.probeTime
	isFirstAnswer := l.answeredProbeTime == 0
	l.status, l.answeredProbeTime, l.shortestRoundTrip = *status, l.probeTime, min(l.shortestRoundTrip, roundTrip)
	if isFirstAnswer {
		s.updateCertificates()
	}
	if !wasHealthy || roundTrip > s.timeout.get(now)+2*l.shortestRoundTrip {
		l.healthySince = now
	}
	l.recordStall(max(roundTrip-l.shortestRoundTrip, status.NodeSilence), now)
	if l.isSampled {
		if s.timeout.recordDelay(roundTrip-l.shortestRoundTrip, now); status.NodeSilence < previousSilence && previousSilence > s.config.MinTimeout {
			s.timeout.recordDelay(previousSilence, now)
		}
		l.isSampled = l == s.active || status.NodeSilence > s.config.MinTimeout
	}
	if status.Problem != "" {
		s.reportFailure(l.relay, errors.New(status.Problem))
	} else {
		l.relay.failure, l.relay.failureCount = nil, 0
	}
	if s.rankByRack(l) && s.source == nil && s.changeCount == 0 {
		// A client's first relay loads all its keys, so the client first tries the addresses whose rack it does not know.
		l.relay.closeLink()
	}
	// The usual answer needs no check before the next probe.
	if !l.isInUse() || l.findProblem(now) != l.problem {
		s.task.Defer()
	}
}

// HandleClose implements eventloop.Handler.
func (l *link) HandleClose(_ eventloop.Connection, cause error) { l.selector.failLink(l, cause) }
