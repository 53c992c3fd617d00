package session

import (
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// GetProgress returns the progress of the connection to node id, which is zero without one.
func (s *Session) GetProgress(id ring.NodeID) eventloop.Progress {
	if target := s.peers[id]; target != nil && target.connection != nil {
		return target.connection.GetProgress()
	}
	return eventloop.Progress{}
}

// GetBacklogTime returns the latest eventloop.Progress.GetBacklogTime of the connections to ids. A request to
// those nodes makes progress until then, although it has no reply.
func (s *Session) GetBacklogTime(ids ...ring.NodeID) (latest time.Duration) {
	for _, id := range ids {
		latest = max(latest, s.GetProgress(id).GetBacklogTime(s.loop.Now()))
	}
	return latest
}

// maxBacklogDelay is the longest TLS handshake.
const maxBacklogDelay = time.Minute

// AfterTimeout runs callback after timeout, for a call that may need any node. A backlog of any connection, such as the
// handshakes of a mass start, restarts the timeout during the first maxBacklogDelay.
func (s *Session) AfterTimeout(timeout time.Duration, callback func()) eventloop.Timer {
	lastRestartTime := s.loop.Now() + maxBacklogDelay
	return eventloop.AfterStall(s.loop, timeout, func() (latest time.Duration) {
		for _, connection := range s.listConnections() {
			latest = max(latest, connection.GetProgress().GetBacklogTime(s.loop.Now()))
		}
		return min(latest, lastRestartTime)
	}, callback)
}

// listConnections returns the connections of the peers and of the discovery, in no order.
func (s *Session) listConnections() (connections []eventloop.Connection) {
	for _, target := range s.peers {
		if target.connection != nil {
			connections = append(connections, target.connection)
		}
	}
	for _, dial := range s.discovery.dials {
		connections = append(connections, dial.connection)
	}
	return connections
}
