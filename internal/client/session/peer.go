package session

import (
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxPassTime bounds what a node may add to the timeouts of a client.
const maxPassTime = time.Second

// peer is the state of one node. It is idle, has a connection, or is in backoff.
type peer struct {
	session    *Session
	id         ring.NodeID
	connection eventloop.Connection
	// address is the one dialed last.
	address string
	// isLocal says that the node was in Config.Rack then.
	isLocal bool
	// failure is set from a disconnect until the next connection is established.
	failure connectionFailure
	// isEstablished is set once the node has answered the connection's Hello.
	isEstablished bool
	// announcedVersion is the ring version that the node last reported.
	announcedVersion uint64
	// passTime is the last wire.RingUpdate.PassTime.
	passTime time.Duration
	// idleWindow is the last wire.RingUpdate.IdleWindow that the connection has carried.
	idleWindow int

	probeTimer, backoffTimer eventloop.Timer
	failureCount             int
	hasDroppedMessage        bool
	roundTrip                roundTrip

	// isSilent is set by a disconnect or an overdue probe, until the next message.
	isSilent bool
	// reportedUntil ends the suspicion that the node asked for itself.
	reportedUntil time.Duration
	// hintedUntil ends the suspicion that hintSource asked for.
	hintedUntil time.Duration
	hintSource  *peer
	// lastHintTarget is the node that this one last reported, at lastHintAt.
	lastHintTarget    *peer
	lastHintAt        time.Duration
	hintsIgnoredUntil time.Duration
}

func (p *peer) isSuspected() bool { return p.isSilent || p.isReported() }

func (p *peer) isReported() bool { return p.session.loop.Now() < max(p.reportedUntil, p.hintedUntil) }

func (p *peer) findNode() *ring.Node {
	if p.session.ring == nil {
		return nil
	}
	if p.id == RelayID {
		return &relayNode
	}
	return p.session.ring.FindNode(p.id)
}

func (p *peer) connect() {
	if p.connection != nil || p.backoffTimer != nil || p.session.isClosed {
		return
	}
	node := p.findNode()
	if node == nil {
		p.startBackoff()
		return
	}
	p.address, p.isLocal = node.Address, p.session.IsLocal(node)
	if p.connection = p.session.discovery.takeConnection(p); p.connection == nil {
		p.connection = p.session.config.Network.Dial(node.Address, p)
	}
	p.probe()
}

// probe sends a Hello, which any later message from the node answers.
func (p *peer) probe() {
	if p.connection == nil || p.probeTimer != nil {
		return
	}
	s := p.session
	p.connection.Send(s.newHello(p.id))
	p.roundTrip.recordHello(s.loop.Now())
	p.probeTimer = s.loop.After(s.config.SuspectAfter+2*p.passTime, func() {
		p.announceSuspicion()
		p.isSilent = true
		timeouts := eventloop.DrawSilenceTimeouts(s.loop, s.config.ProbeTimeout-s.config.SuspectAfter, p.failureCount)
		p.probeTimer = eventloop.AfterSilence(s.loop, p.connection, timeouts, func(silence time.Duration) {
			p.disconnect(fmt.Errorf("no answer within %v", (s.config.SuspectAfter + silence).Round(s.config.SuspectAfter)))
		})
		s.discovery.start()
	})
}

// announceSuspicion schedules HandleSuspicion, unless the node is suspected already.
func (p *peer) announceSuspicion() {
	if p.isSuspected() {
		return
	}
	p.session.loop.Defer(func() {
		for _, listener := range p.session.listeners {
			listener.HandleSuspicion(p.id)
		}
	})
}

// handleHint applies this node's report that target is silent. A node that reports
// several neighbors at once is probably the one cut off, so its hints are ignored.
func (p *peer) handleHint(target *peer) {
	now, duration := p.session.loop.Now(), p.session.config.SuspicionDuration
	if target == p {
		p.announceSuspicion()
		p.reportedUntil = now + duration
		return
	}
	if previous := p.lastHintTarget; previous != nil && previous != target && now < p.lastHintAt+duration {
		p.hintsIgnoredUntil = now + duration
		if previous.hintSource == p {
			previous.hintedUntil = 0
		}
	}
	p.lastHintTarget, p.lastHintAt = target, now
	if now >= p.hintsIgnoredUntil {
		target.announceSuspicion()
		target.hintedUntil, target.hintSource = now+duration, p
	}
}

// HandleMessage implements eventloop.Handler.
func (p *peer) HandleMessage(_ eventloop.Connection, message wire.Message) {
	s := p.session
	stopTimer(&p.probeTimer)
	p.isSilent = false
	checkRequestValidity(p.id, message)
	switch message := message.(type) {
	case *wire.Refusal:
		p.disconnect(refusalError{message})
	case *wire.RingUpdate:
		p.handleRingUpdate(message)
	case *wire.Suspicion:
		if s.ring.FindNode(message.Node) != nil {
			p.handleHint(s.getPeer(message.Node))
		}
	default:
		for _, listener := range s.listeners {
			if listener.HandleMessage(p.id, message) {
				return
			}
		}
	}
}

func (p *peer) handleRingUpdate(update *wire.RingUpdate) {
	s := p.session
	received, err := s.resolveRing(update)
	if err != nil {
		p.disconnect(err)
		return
	}
	p.roundTrip.recordAnswer(s.loop.Now())
	p.passTime = min(update.PassTime, maxPassTime)
	if update.IdleWindow > 0 || !p.isEstablished {
		p.idleWindow = update.IdleWindow
	}
	if p.id == RelayID && !p.isEstablished && s.onRelayConnected != nil {
		s.loop.Defer(s.onRelayConnected)
	}
	p.isEstablished, p.failureCount, p.announcedVersion = true, 0, update.Version
	p.failure.cause, p.failure.isRefusal = nil, false
	s.discovery.stop()
	s.adoptRing(received)
	if update.Version > s.ring.Version {
		s.refreshRing()
	}
}

// HandleClose implements eventloop.Handler.
func (p *peer) HandleClose(_ eventloop.Connection, cause error) {
	p.session.crossRackBytes += p.countCrossRackBytes()
	p.connection = nil
	p.disconnect(cause)
}

func (p *peer) close() {
	if p.connection != nil {
		p.session.crossRackBytes += p.countCrossRackBytes()
		p.connection.Close()
	}
	p.connection, p.isEstablished, p.announcedVersion, p.roundTrip = nil, false, 0, roundTrip{}
	stopTimer(&p.probeTimer)
	stopTimer(&p.backoffTimer)
}

func (p *peer) disconnect(cause error) {
	p.session.recordFailure(&p.failure, p.address, cause)
	p.close()
	p.isSilent = true
	p.session.disconnectCount++
	p.startBackoff()
	p.session.discovery.start()
	p.announceDisconnect()
}

func (p *peer) announceDisconnect() {
	p.hasDroppedMessage = false
	for _, listener := range p.session.listeners {
		listener.HandleDisconnect(p.id)
	}
}

func (p *peer) startBackoff() {
	p.backoffTimer = p.session.loop.After(p.session.drawBackoff(p.failureCount), func() {
		p.backoffTimer = nil
		p.endBackoff()
	})
	p.failureCount++
}

// resetBackoff discards the count of failures, and ends a backoff at once.
func (p *peer) resetBackoff() {
	if p.failureCount = 0; p.backoffTimer != nil {
		stopTimer(&p.backoffTimer)
		p.endBackoff()
	}
}

func (p *peer) endBackoff() {
	p.redial()
	if p.hasDroppedMessage {
		p.announceDisconnect()
	}
}

// redial reconnects without waiting for a Send, which a suspected node would not get.
func (p *peer) redial() {
	if node := p.findNode(); node != nil && node.State.IsRunning() {
		p.connect()
	}
}
