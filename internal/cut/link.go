package cut

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

var (
	// ErrRefused reports a node that refuses the coordinator, as for its credential. A retry does not help.
	ErrRefused = errors.New("refused")
	// errNoSnapshot reports a node that will never serve the snapshot.
	errNoSnapshot = errors.New("no snapshot")
	errUnreadable = errors.New("a value is unreadable")
)

// minProgressBytes is more than the replies to commands add up to within a timeout.
const minProgressBytes = 16 << 10

// call is a request that waits for its reply.
type call struct {
	requestID uint64
	timer     eventloop.Timer
	done      func(*wire.SnapshotReply, error)
}

// link carries a coordinator's requests to one node, and reconnects when needed.
type link struct {
	coordinator *Coordinator
	node        ring.Node
	// connection is nil until the next request.
	connection    eventloop.Connection
	lastRequestID uint64
	calls         []*call
	// failureTime is the time of the last request's failure, or zero if it succeeded.
	failureTime time.Duration
}

func (l *link) getTarget() wire.SnapshotTarget {
	current := l.coordinator.config.Ring
	return wire.SnapshotTarget{ClusterID: current.ClusterID, Incarnation: current.Incarnation, Node: l.node.ID, CutID: l.coordinator.id}
}

func (l *link) sendCommand(action wire.SnapshotAction, duration, timeout time.Duration, done func(*wire.SnapshotReply, error)) {
	requestID := l.startCall(timeout, done)
	l.connection.Send(&wire.SnapshotCommand{RequestID: requestID, Target: l.getTarget(), Action: action, Duration: duration})
}

func (l *link) sendRead(request *wire.ReadSnapshot, done func(*wire.SnapshotReply, error)) {
	request.RequestID, request.Target = l.startCall(l.coordinator.config.RequestTimeout, done), l.getTarget()
	l.connection.Send(request)
}

func (l *link) startCall(timeout time.Duration, done func(*wire.SnapshotReply, error)) (requestID uint64) {
	config := &l.coordinator.config
	if l.connection == nil {
		l.connection = config.Network.Dial(l.node.Address, l)
	}
	l.lastRequestID++
	started := &call{requestID: l.lastRequestID, done: done}
	l.calls = append(l.calls, started)
	l.startTimer(started, timeout)
	return l.lastRequestID
}

// startTimer fails the link after timeout, unless pages are still arriving over a slow network.
func (l *link) startTimer(open *call, timeout time.Duration) {
	startBytes := l.connection.GetProgress().ReceivedBytes
	open.timer = l.coordinator.config.Loop.After(timeout, func() {
		if l.connection.GetProgress().ReceivedBytes-startBytes >= minProgressBytes {
			l.startTimer(open, timeout)
		} else {
			l.disconnect(fmt.Errorf("no reply within %v", timeout))
		}
	})
}

// HandleMessage implements eventloop.Handler.
func (l *link) HandleMessage(_ eventloop.Connection, message wire.Message) {
	switch reply := message.(type) {
	case *wire.Refusal:
		l.disconnect(fmt.Errorf("%w: %s", ErrRefused, reply.Reason))
	case *wire.SnapshotReply:
		index := slices.IndexFunc(l.calls, func(open *call) bool { return open.requestID == reply.RequestID })
		if index >= 0 {
			answered := l.calls[index]
			l.calls = slices.Delete(l.calls, index, index+1)
			l.endCall(answered, reply, convertStatus(reply))
		}
	}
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
		return errors.New("busy with another export")
	default:
		return errors.New("another node, cluster or incarnation answers at this address")
	}
}

// HandleClose implements eventloop.Handler.
func (l *link) HandleClose(_ eventloop.Connection, cause error) { l.disconnect(cause) }

// disconnect fails the open calls with cause.
func (l *link) disconnect(cause error) {
	if l.connection != nil {
		l.connection.Close()
	}
	failed := l.calls
	l.connection, l.calls = nil, nil
	for _, open := range failed {
		l.endCall(open, nil, cause)
	}
}

func (l *link) endCall(ended *call, reply *wire.SnapshotReply, err error) {
	ended.timer.Stop()
	l.failureTime = 0
	if err != nil {
		l.failureTime, err = l.coordinator.config.Loop.Now(), fmt.Errorf("node %s: %w", l.node.Address, err)
	}
	if !l.coordinator.isClosed {
		ended.done(reply, err)
	}
}
