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

// StandbyLagPoller asks the nodes of a standby how far that is behind its primary, and passes the answers to the Reader. In any other cluster it sends nothing.
type StandbyLagPoller struct {
	core    Core
	loop    eventloop.Loop
	history standbylag.History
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
	if previous == nil && current.Standby.IsFollowing {
		p.firstQueryCount = maxFirstQueries
		p.core.Reader.SetStandbyLag(new(standbylag.History))
		p.loop.Defer(p.sendQuery)
	} else if previous != nil && previous.Standby.IsFollowing && !current.Standby.IsFollowing {
		p.core.Reader.SetStandbyLag(nil)
	}
}

func (p *StandbyLagPoller) sendQuery() {
	connections, commands, sentTime := p.core.Session, p.core.Control, p.loop.Now()
	id := commands.ChooseNodeAmong(func(id ring.NodeID) bool { return connections.IsConnected(id) && !connections.IsSuspected(id) })
	if id == 0 || p.firstQueryCount > 0 && p.firstQueryCount < maxFirstQueries {
		id = commands.ChooseNode()
	}
	commands.RunCommandAt(id, wire.Command{Action: wire.ActionGetStandbyLag}, standbyLagTimeout, func(reply *wire.CommandReply, err error) {
		isFollowing := connections.GetRing().Standby.IsFollowing
		if isFollowing && err == nil && reply.StandbyLag != nil {
			p.history = p.history.AddAges(reply.StandbyLag.Ages, sentTime, p.loop.Now())
			p.core.Reader.SetStandbyLag(new(p.history))
		}
		if p.firstQueryCount--; isFollowing && p.firstQueryCount > 0 && len(p.history) == 0 {
			p.loop.Defer(p.sendQuery)
			return
		}
		if p.firstQueryCount = 0; isFollowing {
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
