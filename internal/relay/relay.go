// Package relay serves many clients on behalf of the nodes, with no disk, no vote and no entry in the ring.
//
// Towards the nodes it is one view of all that its clients watch (cache.go). Towards its clients it is a node's feed over
// that view, and holds each request of a stream until the view can answer it (gate.go). Everything else that a client
// sends is in a channel to a node, which it forwards unchanged (forwarder.go). See journal/decisions/relays.md.
//
// It is a deterministic state machine: call every method on the loop.
package relay

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/channel"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// Config configures a Relay. A zero tuning field selects its default.
type Config struct {
	Loop    eventloop.Loop
	Network eventloop.Network
	// Addresses lists at least one node. ClusterID, unless zero, is the only cluster that the relay may serve.
	Addresses []string
	ClusterID uint64
	Logger    *slog.Logger
	// Authorize, if set, returns the handler that checks each message of a client before the relay gets it.
	Authorize func(eventloop.Handler) eventloop.Handler
	// OnRing, if set, gets each new ring.
	OnRing func(*ring.Ring)

	// MaxBytes (1 GiB) limits the records and the watches. New watches may use half. The rest is for growth, and for the clients of a relay that fails.
	MaxBytes int64
	// DeliveryInterval (10 ms) is the time for which a node collects changes for the relay.
	DeliveryInterval time.Duration
	// CheckInterval (20 ms) is the time between two probes of some node.
	CheckInterval time.Duration
	// StaleAfter (1 s) is the lag from which a range counts as stale, and a first load no longer waits for an optional barrier.
	StaleAfter time.Duration
	// Retention (30 s) is how long a key or prefix stays cached after its last client has gone, which may be restarting.
	Retention time.Duration

	// Only Session.Rack and the tuning fields of these are read.
	Session session.Config
	Router  router.Config
	View    view.Config
	Feed    feed.Config
}

// Stats is a snapshot of a Relay's state and counters.
type Stats struct {
	Session session.Stats
	Router  router.Stats
	Feed    feed.Stats
	// ClientCount counts the clients that use the relay, and not those that keep it as their standby.
	ClientCount int
	// CachedWatchCount counts distinct keys and prefixes. UsedBytes is what Config.MaxBytes limits.
	CachedWatchCount    int
	UsedBytes, MaxBytes int64
	// HeldRequestCount counts the requests of streams that wait for the nodes.
	HeldRequestCount int
	// Lag is the highest lag of any range.
	Lag time.Duration
	// UnreachableRangeCount is the part of StaleRangeCount of which no quorum of voters answers.
	StaleRangeCount, UnreachableRangeCount int
	// ReceivedRecords counts the changes and first loads that have reached the cache.
	ReceivedRecords, ForwardedMessages, RefusedWatches uint64
	// MessageChecks counts the tests of whether the cache can answer a stream's message.
	MessageChecks uint64
}

// Relay handles the connections that its server accepts.
type Relay struct {
	config  Config
	loop    eventloop.Loop
	id      uint64
	session *session.Session
	router  *router.Router
	reader  *view.Reader

	acceptor     *channel.Acceptor
	probeHandler eventloop.Handler
	forwarder    *forwarder
	gate         *gate

	checkTask *eventloop.Task
	// heardAt is when a node last sent anything, as of the last call of updateHeardAt.
	heardAt time.Duration
	// probedIndex is the last node of the ring to be probed.
	probedIndex                            int
	lag                                    time.Duration
	staleRangeCount, unreachableRangeCount int
	isDraining                             bool
}

// New returns a Relay that has started to look for the ring.
func New(config Config) *Relay {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxBytes = cmp.Or(config.MaxBytes, 1<<30)
	config.DeliveryInterval = cmp.Or(config.DeliveryInterval, 10*time.Millisecond)
	config.CheckInterval = cmp.Or(config.CheckInterval, 20*time.Millisecond)
	config.StaleAfter = cmp.Or(config.StaleAfter, time.Second)
	config.Retention = cmp.Or(config.Retention, 30*time.Second)
	r := &Relay{config: config, loop: config.Loop, id: config.Loop.Random().Uint64() | 1, heardAt: config.Loop.Now()}

	config.Session.Loop, config.Session.Network, config.Session.Logger = config.Loop, config.Network, config.Logger
	config.Session.Addresses, config.Session.ClusterID = config.Addresses, config.ClusterID
	r.session = session.New(config.Session)
	r.router = router.New(config.Loop, r.session, config.Router)
	config.View.Loop, config.View.Session, config.View.Router = config.Loop, r.session, r.router
	r.reader = view.NewReader(config.View)
	r.session.AddListener(ringListener{r})

	r.forwarder = newForwarder(config.Loop, config.Network)
	r.gate = newGate(&r.config, r.reader)
	authorize := config.Authorize
	if authorize == nil {
		authorize = func(handler eventloop.Handler) eventloop.Handler { return handler }
	}
	r.acceptor, r.probeHandler = channel.NewAcceptor(config.Loop, authorize(channelHandler{r})), authorize(probeHandler{r})
	r.checkTask = eventloop.NewTask(config.Loop, r.checkState)
	return r
}

// Drain makes the clients change to another relay, if they have one.
func (r *Relay) Drain() {
	r.isDraining = true
	r.forwarder.isStopping, r.forwarder.connectTime = true, 0
}

// SetListenAddress has the nodes list the relay for operators, under address.
func (r *Relay) SetListenAddress(address string) { r.forwarder.listenAddress = address }

// GetStats returns the current state.
func (r *Relay) GetStats() Stats {
	stats := r.gate.getStats()
	stats.Session, stats.Router, stats.ForwardedMessages = r.session.GetStats(), r.router.GetStats(), r.forwarder.messageCount
	stats.Lag, stats.StaleRangeCount, stats.UnreachableRangeCount = r.lag, r.staleRangeCount, r.unreachableRangeCount
	return stats
}

// FindProblem returns why the relay should get no client, or nil. One that is cut off from the nodes still serves its cache.
func (r *Relay) FindProblem() error {
	switch {
	case r.isDraining:
		return errors.New("the relay is shutting down")
	case r.session.GetRing() == nil:
		return r.session.Explain(errors.New("the relay has no ring yet"))
	}
	if cause := r.session.FindOtherCluster(); cause != nil {
		return fmt.Errorf("the relay reaches only another cluster than its own; restart it if that has replaced its own: %w", cause)
	}
	return nil
}

// HandleMessage implements eventloop.Handler.
func (r *Relay) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if message.Kind().IsChannel() {
		r.acceptor.HandleMessage(connection, message)
	} else if eventloop.IsType[*wire.RelayProbe](message) {
		r.probeHandler.HandleMessage(connection, message)
	} else {
		r.refuse(connection, &wire.Refusal{Reason: "the address is a relay's, not a node's: pass it as Config.Relays or --relays"})
	}
}

// HandleClose implements eventloop.Handler.
func (r *Relay) HandleClose(connection eventloop.Connection, cause error) {
	r.acceptor.HandleClose(connection, cause)
}

func (r *Relay) refuse(connection eventloop.Connection, refusal *wire.Refusal) {
	connection.Send(refusal)
	connection.Close()
	r.HandleClose(connection, refusal.ToError())
}

// checkCluster returns the Refusal for a client that expects another cluster than that of current, or nil. A zero expectedID accepts any.
func checkCluster(current *ring.Ring, expectedID uint64) *wire.Refusal {
	if current == nil || expectedID == 0 || expectedID == current.ClusterID {
		return nil
	}
	return &wire.Refusal{Cause: wire.RefusalWrongCluster, Reason: fmt.Sprintf("the relay serves cluster %d, not %d", current.ClusterID, expectedID)}
}

func (r *Relay) handleProbe(connection eventloop.Connection, probe *wire.RelayProbe) {
	current := r.session.GetRing()
	if refusal := checkCluster(current, probe.ClusterID); refusal != nil {
		r.refuse(connection, refusal)
		return
	}
	now := r.loop.Now()
	if now-r.heardAt > r.config.CheckInterval {
		r.updateHeardAt()
	}
	status := &wire.RelayStatus{
		RelayID: r.id, Rack: r.config.Session.Rack, NodeSilence: max(now-r.heardAt, 0), UnreachableRangeCount: r.unreachableRangeCount, IsBusy: r.gate.stats.HeldRequestCount >= busyRequestCount,
		Lag: r.lag, ClientCount: len(r.gate.clients), UsedBytes: r.gate.getUsedBytes(), MaxBytes: r.config.MaxBytes,
	}
	if err := r.FindProblem(); err != nil {
		status.Problem = err.Error()
	} else if probe.Incarnation > current.Incarnation {
		status.Problem = "the relay has not joined the incarnation that ringkv recover has started"
	} else {
		r.gate.preloadPrefixes(probe.PreloadedPrefixes, now)
	}
	connection.Send(status)
}

func (r *Relay) updateHeardAt() {
	if current := r.session.GetRing(); current != nil {
		for index := range current.Nodes {
			r.heardAt = max(r.heardAt, r.session.GetProgress(current.Nodes[index].ID).ReceivedAt)
		}
	}
}

// checkState runs at every Config.CheckInterval, once there is a ring.
func (r *Relay) checkState() {
	now := r.loop.Now()
	r.checkTask.RunAt(now + r.config.CheckInterval)
	r.probeNextNode()
	r.lag, r.staleRangeCount = r.gate.cache.measureLag(now)
	r.unreachableRangeCount = r.countUnreachableRanges(now)
	r.gate.checkState(now)
	r.forwarder.connectToNodes(now)
}

// countUnreachableRanges omits a range that lags although a quorum of its voters answers. Its nodes are overloaded, which no other relay helps.
func (r *Relay) countUnreachableRanges(now time.Duration) (count int) {
	if r.staleRangeCount == 0 {
		return 0
	}
	isHeard := func(id ring.NodeID) bool {
		return r.session.IsConnected(id) && now-r.session.GetProgress(id).ReceivedAt <= r.config.StaleAfter
	}
	for _, current := range r.session.GetRing().Ranges {
		heardCount := 0
		for _, id := range current.Voters {
			if isHeard(id) {
				heardCount++
			}
		}
		if heardCount < ring.QuorumSize {
			count++
		}
	}
	return min(count, r.staleRangeCount)
}

// probeNextNode keeps the silence of the nodes short unless the relay is cut off. Their heartbeats are too rare for that.
func (r *Relay) probeNextNode() {
	nodes := r.session.GetRing().Nodes
	for range nodes {
		r.probedIndex = (r.probedIndex + 1) % len(nodes)
		if id := nodes[r.probedIndex].ID; r.session.IsConnected(id) && !r.session.IsSuspected(id) {
			r.session.Probe(id)
			return
		}
	}
}

// probeHandler gets the probes that Config.Authorize has passed.
type probeHandler struct{ *Relay }

func (h probeHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	h.handleProbe(connection, message.(*wire.RelayProbe))
}

// channelHandler divides the channels of clients between the gate and the forwarder.
type channelHandler struct{ *Relay }

func (h channelHandler) HandleMessage(connection eventloop.Connection, message wire.Message) {
	switch inbound := connection.(*channel.Channel); {
	case h.session.GetRing() == nil:
		inbound.CloseWithReason(h.FindProblem().Error())
	case inbound.GetAddress() == wire.RelayAddress:
		h.gate.handleMessage(inbound, message)
	default:
		h.forwarder.forwardToNode(inbound, message)
	}
}

func (h channelHandler) HandleClose(connection eventloop.Connection, cause error) {
	inbound, reason := connection.(*channel.Channel), ""
	if eventloop.IsTimeout(cause) {
		reason = "the client's connection to the relay has timed out"
	}
	h.gate.handleClose(inbound)
	h.forwarder.handleClose(inbound, reason)
}

// ringListener implements session.Listener. It follows the Reader, so the cache has each ring before the gate.
type ringListener struct{ *Relay }

func (l ringListener) HandleRing(_, current *ring.Ring) {
	l.gate.handleRing(current)
	l.forwarder.handleRing(current)
	l.checkTask.Defer()
	if l.config.OnRing != nil {
		l.config.OnRing(current)
	}
}

func (ringListener) HandleMessage(ring.NodeID, wire.Message) bool { return false }
func (ringListener) HandleDisconnect(ring.NodeID)                 {}
func (ringListener) HandleSuspicion(ring.NodeID)                  {}
