// Package session keeps a client's ring, its connections to nodes and its
// opinion of which nodes are failing. The read and write sides share one Session.
//
// It is a deterministic state machine: call every method on the loop. No method
// calls a Listener before it returns.
package session

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config configures a Session. A zero duration selects its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	// Tick, if set, says when Loop is parked.
	Tick *eventloop.TickSchedule
	// Addresses lists at least one node to get the first ring from.
	Addresses []string
	// ClusterID, unless zero, is the only cluster whose ring is accepted. Otherwise the first ring decides.
	ClusterID uint64
	// Rack, if set, is the rack of the nodes that the client prefers.
	Rack string
	// UsesRelay says that Network leads through a relay, which is then the peer RelayID.
	UsesRelay bool
	// IsTool is sent as wire.Hello.IsTool.
	IsTool bool
	// Logger, if set, receives the failures of connections.
	Logger *slog.Logger
	// OnDiscoveryError, if set, receives each failure to get a ring from an address.
	OnDiscoveryError func(address string, cause error)

	// MinBackoff (20 ms) and MaxBackoff (500 ms) bound the delay before a redial.
	MinBackoff, MaxBackoff time.Duration
	// SuspectAfter (200 ms) is how long a Hello may go unanswered before its node is suspected.
	SuspectAfter time.Duration
	// ProbeTimeout (5 s) is how long an established connection may be silent after a Hello before it is closed.
	// One whose peer's kernel still acknowledges has at least eventloop.ReachableTimeoutFactor times as long.
	ProbeTimeout time.Duration
	// SuspicionDuration (450 ms) is how long one hint or report keeps a node suspected.
	SuspicionDuration time.Duration
}

// Listener receives the events of a Session.
type Listener interface {
	// HandleMessage reports whether it consumed message.
	HandleMessage(id ring.NodeID, message wire.Message) bool
	// HandleDisconnect reports that no message sent to id so far will be answered.
	HandleDisconnect(id ring.NodeID)
	// HandleSuspicion reports that id has become suspected without a disconnect.
	HandleSuspicion(id ring.NodeID)
	// HandleRing reports a newer ring. For the first ring, previous is nil.
	HandleRing(previous, current *ring.Ring)
}

// Stats is a snapshot of a Session's counters.
type Stats struct {
	RingVersion                    uint64
	ConnectedNodes, SuspectedNodes int
	Disconnects                    uint64
	// CrossRackBytes counts the bytes sent to and received from the nodes outside Config.Rack.
	CrossRackBytes uint64
}

// Session is one client's link to a cluster.
type Session struct {
	config    Config
	loop      eventloop.Loop
	clientID  uint64
	ring      *ring.Ring
	listeners []Listener
	peers     map[ring.NodeID]*peer
	discovery discovery
	// refreshTimer is set while a request for a newer ring is outstanding.
	refreshTimer    eventloop.Timer
	lastRequestID   uint64
	disconnectCount uint64
	// crossRackBytes covers the connections that have ended.
	crossRackBytes uint64
	isClosed       bool
	// onRelayConnected may be nil.
	onRelayConnected func()
}

// New returns a Session that has started to look for the ring. With Config.UsesRelay, it starts at the first EndBackoffs.
func New(config Config) *Session {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Tick = cmp.Or(config.Tick, new(eventloop.TickSchedule))
	config.MinBackoff = cmp.Or(config.MinBackoff, 20*time.Millisecond)
	config.MaxBackoff = cmp.Or(config.MaxBackoff, 500*time.Millisecond)
	config.SuspectAfter = cmp.Or(config.SuspectAfter, 200*time.Millisecond)
	config.ProbeTimeout = cmp.Or(config.ProbeTimeout, 5*time.Second)
	config.SuspicionDuration = cmp.Or(config.SuspicionDuration, 450*time.Millisecond)
	s := &Session{config: config, loop: config.Loop, clientID: config.Loop.Random().Uint64() | 1, peers: map[ring.NodeID]*peer{}}
	s.discovery = discovery{session: s, nextIndex: s.loop.Random().IntN(len(config.Addresses))}
	if !config.UsesRelay {
		s.discovery.start()
	}
	return s
}

// AddListener subscribes listener to all later events.
func (s *Session) AddListener(listener Listener) { s.listeners = append(s.listeners, listener) }

// GetRing returns the newest ring, or nil before the first has arrived.
func (s *Session) GetRing() *ring.Ring { return s.ring }

// GetTickSchedule returns Config.Tick, which is never nil.
func (s *Session) GetTickSchedule() *eventloop.TickSchedule { return s.config.Tick }

// GetLogger returns Config.Logger, which is never nil.
func (s *Session) GetLogger() *slog.Logger { return s.config.Logger }

// NewRequestID returns a positive ID that no other request of this Session has.
func (s *Session) NewRequestID() uint64 {
	s.lastRequestID++
	return s.lastRequestID
}

// Send sends message to node id, dialing it if necessary. While the node is in
// backoff, message is dropped and HandleDisconnect follows when the backoff ends.
func (s *Session) Send(id ring.NodeID, message wire.Message) {
	if connection := s.getConnection(id); connection != nil {
		connection.Send(message)
	}
}

// SendBulk is Send on the connection's bulk stream, which later messages overtake.
func (s *Session) SendBulk(id ring.NodeID, message wire.Message) {
	if connection := s.getConnection(id); connection != nil {
		connection.SendBulk(message)
	}
}

// SendAfterEarlier makes message follow every message that was sent to node id on its present connection, established
// or not. It may arrive twice. Without a connection it does nothing.
func (s *Session) SendAfterEarlier(id ring.NodeID, message wire.Message) {
	target := s.peers[id]
	if target == nil || target.connection == nil {
		return
	}
	target.connection.Send(message)
	if progress := target.connection.GetProgress(); progress.BulkDeliveredBytes < progress.BulkQueuedBytes {
		target.connection.SendBulk(message)
	}
}

// getConnection returns the connection for a message to node id, or nil if it must be dropped.
func (s *Session) getConnection(id ring.NodeID) eventloop.Connection {
	target := s.getPeer(id)
	target.connect()
	if target.connection == nil {
		target.hasDroppedMessage = true
	}
	return target.connection
}

// Connect dials node id, unless it has a connection or is in backoff.
func (s *Session) Connect(id ring.NodeID) { s.getPeer(id).connect() }

// IsConnected reports whether node id has answered on its current connection.
func (s *Session) IsConnected(id ring.NodeID) bool {
	target := s.peers[id]
	return target != nil && target.isEstablished
}

// IsSuspected reports whether node id is better avoided: it has been silent since
// a disconnect or a probe, or it or a neighbor has just reported it.
func (s *Session) IsSuspected(id ring.NodeID) bool {
	target := s.peers[id]
	return target != nil && target.isSuspected()
}

// IsReported reports whether node id or a neighbor has just asked for it to be avoided. Unlike silence, the client's own link cannot cause that.
func (s *Session) IsReported(id ring.NodeID) bool {
	target := s.peers[id]
	return target != nil && target.isReported()
}

// HasReportedItself reports whether node id has just asked to be avoided: it is
// draining, is cut off from its neighbors, or waits for its disk.
func (s *Session) HasReportedItself(id ring.NodeID) bool {
	target := s.peers[id]
	return target != nil && s.loop.Now() < target.reportedUntil
}

// Probe checks the connection to node id, if there is one. The node becomes
// suspected after SuspectAfter of silence, and is disconnected as Config.ProbeTimeout describes.
func (s *Session) Probe(id ring.NodeID) { s.getPeer(id).probe() }

// GetStats returns the current counters.
func (s *Session) GetStats() Stats {
	stats := Stats{Disconnects: s.disconnectCount, CrossRackBytes: s.crossRackBytes}
	if s.ring != nil {
		stats.RingVersion = s.ring.Version
	}
	for _, target := range s.peers {
		stats.CrossRackBytes += target.countCrossRackBytes()
		if target.isEstablished {
			stats.ConnectedNodes++
		}
		if target.isSuspected() {
			stats.SuspectedNodes++
		}
	}
	return stats
}

// Close ends all connections. Listeners get no further call.
func (s *Session) Close() {
	s.isClosed = true
	s.listeners = nil
	s.discovery.stop()
	stopTimer(&s.refreshTimer)
	for _, target := range s.listPeers() {
		target.close()
	}
}

func (s *Session) getPeer(id ring.NodeID) *peer {
	target := s.peers[id]
	if target == nil {
		target = &peer{session: s, id: id}
		s.peers[id] = target
	}
	return target
}

func (s *Session) drawBackoff(failureCount int) time.Duration {
	return eventloop.DrawBackoff(s.loop, s.config.MinBackoff, s.config.MaxBackoff, failureCount)
}

func stopTimer(timer *eventloop.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}
