package control

import (
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// renewalLink is a connection to one node that carries only the renewals of leases. So none waits behind queued writes,
// at the client or at a relay. Each method takes the interval of the calling renewalGroup.
type renewalLink struct {
	client *Client
	node   ring.NodeID
	// connection is nil while the link is closed. dialTime is when the last one was dialed.
	connection eventloop.Connection
	dialTime   time.Duration
	// isAwaitingAnswer is set from a renewal at unansweredSince until the leader answers any.
	isAwaitingAnswer bool
	unansweredSince  time.Duration
	// failedNodes has the nodes that leaveFailedNode has left since the leader last answered on the link, oldest first.
	failedNodes []ring.NodeID
}

// connect dials node id if the link is closed, at most once in each interval.
func (l *renewalLink) connect(id ring.NodeID, interval time.Duration) {
	c := l.client
	if node := c.session.GetRing().FindNode(id); l.connection == nil && node != nil && c.loop.Now()-l.dialTime >= interval {
		l.node, l.dialTime, l.connection = id, c.loop.Now(), c.session.DialSeparately(node, l)
	}
}

func (l *renewalLink) close() {
	if l.connection != nil {
		l.connection.Close()
	}
	l.connection, l.isAwaitingAnswer = nil, false
}

// isOverdue reports whether the link has lacked an answer for interval.
func (l *renewalLink) isOverdue(interval time.Duration) bool {
	return l.isAwaitingAnswer && l.client.loop.Now()-l.unansweredSince >= interval
}

// isDialOverdue reports whether the link has lacked its format version for interval. The kernel of a paused node accepts a dial.
func (l *renewalLink) isDialOverdue(interval time.Duration) bool {
	return l.connection != nil && l.connection.GetFormatVersion() < wire.FormatVersion6 && l.client.loop.Now()-l.dialTime >= interval
}

// leaveFailedNode moves the link if the leader has not answered on it for interval, whether its node or relay is silent or lacks the leader.
// It needs no hedge or probe, which may wait behind writes. That time doubles with each move, since there may be no leader.
func (l *renewalLink) leaveFailedNode(interval time.Duration) {
	c := l.client
	timeout := interval << len(l.failedNodes)
	if hasMoveFailed := len(l.failedNodes) > 0 && l.isDialOverdue(timeout); !hasMoveFailed && !l.isOverdue(timeout) {
		return
	}
	l.failedNodes = append(l.failedNodes, l.node)
	l.close()
	recent := l.failedNodes[max(len(l.failedNodes)-len(c.session.GetRing().Nodes)+1, 0):]
	l.connect(c.ChooseNodeAmong(func(id ring.NodeID) bool { return !slices.Contains(recent, id) }), interval)
}

// sendRenewal reports false, and sends nothing, unless the link is established. It first leaves a node that has failed.
func (l *renewalLink) sendRenewal(request *wire.RenewLeases, interval time.Duration) bool {
	c := l.client
	l.leaveFailedNode(interval)
	// While every node is suspected, no other is better, and all clients would dial at once.
	if (l.isOverdue(interval) || l.isDialOverdue(interval)) && c.session.IsSuspected(l.node) && !c.session.IsSuspected(c.ChooseNode()) {
		l.close()
	}
	if l.connection == nil || l.connection.GetFormatVersion() < wire.FormatVersion6 {
		return false
	}
	if !l.isAwaitingAnswer {
		l.isAwaitingAnswer, l.unansweredSince = true, c.loop.Now()
	}
	l.connection.Send(request)
	return true
}

// handleOtherAnswer moves an overdue link to node id, through which a hedge has reached the leader.
func (l *renewalLink) handleOtherAnswer(id ring.NodeID, interval time.Duration) {
	if l.isOverdue(interval) {
		l.close()
		l.connect(id, interval)
	}
}

// HandleMessage implements eventloop.Handler.
func (l *renewalLink) HandleMessage(_ eventloop.Connection, message wire.Message) {
	switch message := message.(type) {
	case *wire.RenewLeasesReply:
		if message.Status == wire.StatusOK {
			l.isAwaitingAnswer, l.failedNodes = false, nil
		}
		l.client.handleRenewalReply(l.node, message, true)
	case *wire.Refusal:
		l.close()
	}
}

// HandleClose implements eventloop.Handler.
func (l *renewalLink) HandleClose(eventloop.Connection, error) {
	l.connection, l.isAwaitingAnswer = nil, false
}
