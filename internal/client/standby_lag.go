package client

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/standbylag"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

const (
	// standbyLagInterval is the pause between two queries. After standbyLagTimeout another node is asked.
	standbyLagInterval = 200 * time.Millisecond
	standbyLagTimeout  = time.Second
	// maxFirstQueries is the number of queries that follow each other at once while no node has known the lag.
	maxFirstQueries = 4
)

// StandbyLagPoller asks the nodes of a standby how far that is behind its primary, and passes the answers to the Reader.
// A replica or a relay can stay behind a promotion, so the history outlasts that, and a client that connects later asks for it once.
// In a cluster that never was a standby it sends nothing.
type StandbyLagPoller struct {
	core    Core
	loop    eventloop.Loop
	history standbylag.History
	// isPromoted is set once the client has a ring from after the promotion, which it got at ringTime.
	isPromoted bool
	ringTime   time.Duration
	// firstQueryCount is the number of the first queries that remain. onFirstResult may be nil.
	firstQueryCount int
	onFirstResult   func()
}

// AwaitFirstResult calls done once reads can have a known lag. The Session must have a ring.
func (p *StandbyLagPoller) AwaitFirstResult(done func()) {
	if p.firstQueryCount > 0 {
		p.onFirstResult = done
	} else {
		done()
	}
}

// HandleRing implements session.Listener.
func (p *StandbyLagPoller) HandleRing(previous, current *ring.Ring) {
	// A node of 0.5 does not say when it was promoted.
	if previous == nil && (current.Standby.IsFollowing || current.Standby.IsPromoted() && current.FormatVersion >= wire.FormatVersion6) {
		p.firstQueryCount = maxFirstQueries
		p.loop.Defer(p.sendQuery)
	} else if previous == nil || !previous.Standby.IsFollowing || current.Standby.IsFollowing {
		return
	}
	p.isPromoted, p.ringTime = !current.Standby.IsFollowing, p.loop.Now()
	p.publishHistory()
}

func (p *StandbyLagPoller) publishHistory() {
	history := p.history
	if p.isPromoted {
		history = history.AddPromotion(p.ringTime)
	}
	p.core.Reader.SetStandbyLag(&history)
}

func (p *StandbyLagPoller) sendQuery() {
	connections, commands, sentTime := p.core.Session, p.core.Control, p.loop.Now()
	id := commands.ChooseNodeAmong(func(id ring.NodeID) bool { return connections.IsConnected(id) && !connections.IsSuspected(id) })
	if id == 0 || p.firstQueryCount > 0 && p.firstQueryCount < maxFirstQueries {
		id = commands.ChooseNode()
	}
	commands.RunCommandAt(id, wire.Command{Action: wire.ActionGetStandbyLag}, standbyLagTimeout, func(reply *wire.CommandReply, err error) {
		if err == nil && reply.StandbyLag != nil {
			p.history = p.history.AddAges(reply.StandbyLag.Ages, sentTime, p.loop.Now())
			p.publishHistory()
		}
		if p.firstQueryCount--; p.firstQueryCount > 0 && (len(p.history) == 0 || p.isPromoted && !p.history.HasPromotion()) {
			p.loop.Defer(p.sendQuery)
			return
		}
		if p.firstQueryCount = 0; !p.isPromoted {
			p.loop.After(standbyLagInterval, p.sendQuery)
		}
		if done := p.onFirstResult; done != nil {
			p.onFirstResult = nil
			done()
		}
	})
}

// HandleMessage implements session.Listener.
func (*StandbyLagPoller) HandleMessage(ring.NodeID, wire.Message) bool { return false }

// HandleDisconnect implements session.Listener.
func (*StandbyLagPoller) HandleDisconnect(ring.NodeID) {}

// HandleSuspicion implements session.Listener.
func (*StandbyLagPoller) HandleSuspicion(ring.NodeID) {}
