package cut

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

var (
	// errNoSnapshot reports a node that will never serve the snapshot.
	errNoSnapshot = errors.New("no snapshot")
	errUnreadable = errors.New("a value is unreadable")
)

// minProgressBytes is more than the replies to commands add up to within a timeout. It means that pages are arriving over a slow network.
const minProgressBytes = 16 << 10

// link carries a coordinator's requests to one node.
type link struct {
	eventloop.Caller
	coordinator   *Coordinator
	node          ring.NodeID
	lastRequestID uint64
	// failureTime is the time of the last request's failure, or zero if it succeeded.
	failureTime time.Duration
}

func newLink(c *Coordinator, node ring.Node) *link {
	return &link{coordinator: c, node: node.ID, Caller: eventloop.Caller{
		Loop: c.config.Loop, Dial: c.config.Network.Dial, Address: node.Address, MinProgressBytes: minProgressBytes,
		ConvertRefusal: (*wire.Refusal).ToError,
	}}
}

func (l *link) getTarget() wire.SnapshotTarget {
	current := l.coordinator.config.Ring
	return wire.SnapshotTarget{ClusterID: current.ClusterID, Incarnation: current.Incarnation, Node: l.node, CutID: l.coordinator.id}
}

func (l *link) sendCommand(command wire.SnapshotCommand, timeout time.Duration, done func(*wire.SnapshotReply, error)) {
	l.lastRequestID++
	command.RequestID, command.Target, command.Series = l.lastRequestID, l.getTarget(), l.coordinator.series
	l.sendRequest(&command, command.RequestID, timeout, done)
}

func (l *link) sendRead(request *wire.ReadSnapshot, done func(*wire.SnapshotReply, error)) {
	l.lastRequestID++
	request.RequestID, request.Target = l.lastRequestID, l.getTarget()
	l.sendRequest(request, request.RequestID, l.coordinator.config.RequestTimeout, done)
}

func (l *link) sendRequest(request wire.Message, requestID uint64, timeout time.Duration, done func(*wire.SnapshotReply, error)) {
	isReply := func(message wire.Message) bool {
		reply, isSnapshotReply := message.(*wire.SnapshotReply)
		return isSnapshotReply && reply.RequestID == requestID
	}
	l.StartCall(timeout, isReply, func(message wire.Message, err error) {
		reply, _ := message.(*wire.SnapshotReply)
		if err == nil {
			err = convertStatus(reply)
		}
		l.failureTime = 0
		if err != nil {
			l.failureTime, err = l.Loop.Now(), fmt.Errorf("node %s: %w", l.Address, err)
		}
		if !l.coordinator.isClosed {
			done(reply, err)
		}
	}, request)
}

func convertStatus(reply *wire.SnapshotReply) error {
	switch reply.Status {
	case wire.StatusOK:
		return nil
	case wire.StatusWrongNode:
		return fmt.Errorf("%w: %s", errNoSnapshot, reply.Reason)
	case wire.StatusUnavailable:
		return errUnreadable
	case wire.StatusOverloaded:
		return errors.New(cmp.Or(reply.Reason, "busy with another export"))
	default:
		return errors.New("another node, cluster or incarnation answers at this address")
	}
}
