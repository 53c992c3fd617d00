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
)

// StandbyLagPoller asks the nodes of a standby how far that is behind its primary, and passes the answers to the Reader. In any other cluster it sends nothing.
type StandbyLagPoller struct {
	core    Core
	loop    eventloop.Loop
	history standbylag.History
	// isAwaited is set from the first ring of a standby until the first query has ended. onFirstResult may be nil.
	isAwaited     bool
	onFirstResult func()
}

// AwaitFirstResult calls done once reads can have a known lag. The Session must have a ring.
func (p *StandbyLagPoller) AwaitFirstResult(done func()) {
	if p.isAwaited {
		p.onFirstResult = done
	} else {
		done()
	}
}

// HandleRing implements session.Listener.
func (p *StandbyLagPoller) HandleRing(previous, current *ring.Ring) {
	if previous == nil && current.Standby.IsFollowing {
		p.isAwaited = true
		p.core.Reader.SetStandbyLag(new(standbylag.History))
		p.loop.Defer(p.sendQuery)
	} else if previous != nil && previous.Standby.IsFollowing && !current.Standby.IsFollowing {
		p.core.Reader.SetStandbyLag(nil)
	}
}

func (p *StandbyLagPoller) sendQuery() {
	connections, commands, sentTime := p.core.Session, p.core.Dispatcher.Control, p.loop.Now()
	id := commands.ChooseNodeAmong(func(id ring.NodeID) bool { return connections.IsConnected(id) && !connections.IsSuspected(id) })
	if id == 0 {
		id = commands.ChooseNode()
	}
	commands.RunCommandAt(id, wire.Command{Action: wire.ActionGetStandbyLag}, standbyLagTimeout, func(reply *wire.CommandReply, err error) {
		if connections.GetRing().Standby.IsFollowing {
			if err == nil && reply.StandbyLag != nil {
				p.history = p.history.AddAges(reply.StandbyLag.Ages, sentTime, p.loop.Now())
				p.core.Reader.SetStandbyLag(new(p.history))
			}
			p.loop.After(standbyLagInterval, p.sendQuery)
		}
		if done := p.onFirstResult; done != nil {
			done()
		}
		p.isAwaited, p.onFirstResult = false, nil
	})
}

// HandleMessage implements session.Listener.
func (*StandbyLagPoller) HandleMessage(ring.NodeID, wire.Message) bool { return false }

// HandleDisconnect implements session.Listener.
func (*StandbyLagPoller) HandleDisconnect(ring.NodeID) {}

// HandleSuspicion implements session.Listener.
func (*StandbyLagPoller) HandleSuspicion(ring.NodeID) {}
