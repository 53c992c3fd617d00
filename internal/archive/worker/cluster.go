package worker

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/control"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/security"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

const (
	// ringProbeInterval is the time between two checks of the connection on which new rings are announced.
	ringProbeInterval = 500 * time.Millisecond
	// maxPagesPerLane bounds the pages that one lane reads ahead. Each has up to pageKeyCount keys, and usually 256 KiB.
	maxPagesPerLane, pageKeyCount = 8, 512
)

var errNoRing = errors.New("no node has sent the ring")

// cluster runs the state machines of package cut, on a loop of their own so that large pages delay no lease.
// Its fields belong to that loop.
type cluster struct {
	loop    *transport.Loop
	network *transport.Network
	session *session.Session
	control *control.Client
	// marker takes cuts and keeps their snapshots, while reader reads them.
	marker, reader reusedCoordinator
}

// reusedCoordinator keeps its connections from one round to the next.
type reusedCoordinator struct {
	*cut.Coordinator
	requestTimeout time.Duration
}

func connectCluster(addresses []string, clusterID uint64, credentials *security.Credentials) *cluster {
	c := &cluster{loop: transport.NewLoop()}
	c.network = transport.NewNetwork(c.loop, transport.Config{ClientTLS: credentials.GetClientTLS()})
	c.loop.Call(func() {
		c.session = session.New(session.Config{Loop: c.loop, Network: c.network, Addresses: addresses, ClusterID: clusterID})
		c.control = control.NewClient(c.loop, c.session)
		c.session.AddListener(c.control)
		c.followRing(0)
	})
	return c
}

func (c *cluster) close() { c.loop.Close() }

// followRing keeps a connection to source, or to another node once that fails.
func (c *cluster) followRing(source ring.NodeID) {
	if c.session.GetRing() != nil {
		if !c.session.IsConnected(source) || c.session.IsSuspected(source) {
			source = c.control.ChooseNode()
		}
		c.session.Connect(source)
		c.session.Probe(source)
	}
	c.loop.After(ringProbeInterval, func() { c.followRing(source) })
}

// prepareCoordinator replaces the coordinator in reused unless it fits the present ring and requestTimeout.
func (c *cluster) prepareCoordinator(reused *reusedCoordinator, requestTimeout time.Duration) {
	current := c.session.GetRing()
	if reused.Coordinator != nil {
		if reused.requestTimeout == requestTimeout && reused.HasNodesOf(current) {
			return
		}
		reused.Close()
	}
	*reused = reusedCoordinator{cut.NewCoordinator(cut.Config{
		Loop: c.loop, Network: c.network, Ring: current, RequestTimeout: requestTimeout, StallTimeout: 2 * requestTimeout,
		MaxOpenPages: maxPagesPerLane, PageKeyCount: pageKeyCount,
	}), requestTimeout}
}

// runOnLoop calls start on the loop once there is a ring, and returns what that passes to done. If ctx ends first, it calls the result of start.
func runOnLoop[T any](ctx context.Context, c *cluster, start func(done func(T, error)) (cancel func())) (T, error) {
	var value, none T
	errs, cancel := make(chan error, 1), func() {}
	c.loop.Call(func() {
		if c.session.GetRing() == nil {
			errs <- errNoRing
			return
		}
		cancel = start(func(result T, err error) {
			value = result
			errs <- err
		})
	})
	select {
	case err := <-errs:
		return value, err
	case <-ctx.Done():
		c.loop.Call(cancel)
		return none, context.Cause(ctx)
	}
}

// listAdoptions returns the reply to wire.ActionListAdoptions.
func (c *cluster) listAdoptions(ctx context.Context, timeout time.Duration, needsRetiredNames bool) (*wire.CommandReply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := runOnLoop(ctx, c, func(done func(*wire.CommandReply, error)) func() {
		cancelCommand := c.control.RunCommand(wire.Command{Action: wire.ActionListAdoptions, NeedsRetiredNames: needsRetiredNames}, control.HedgeDelay, done)
		return func() { cancelCommand(context.Canceled) }
	})
	if err != nil {
		return nil, fmt.Errorf("list the adoptions at the controller's leader: %w", err)
	}
	return reply, nil
}

// markedCut is the result of markCut.
type markedCut struct {
	cut.Plan
	incarnation, firstGeneration uint64
}

// markCut takes the cut that is to follow last. The caller must call releaseCut.
func (c *cluster) markCut(ctx context.Context, last archive.Cut, requestTimeout time.Duration) (markedCut, error) {
	return runOnLoop(ctx, c, func(done func(markedCut, error)) func() {
		incarnation, firstGeneration := c.session.GetRing().Incarnation, c.session.GetRing().Standby.FirstGeneration
		if incarnation < last.Incarnation {
			// The nodes that a recovery has given up must not overwrite the history of those that it has kept.
			done(markedCut{}, fmt.Errorf("the archive continues in incarnation %d, and these nodes are in the earlier incarnation %d", last.Incarnation, incarnation))
			return func() {}
		}
		c.prepareCoordinator(&c.marker, requestTimeout)
		marker, lastNumber := c.marker.Coordinator, wire.CutNumber{Counter: last.Number[0], Nonce: last.Number[1]}
		marker.MarkCut(lastNumber, incarnation != last.Incarnation, last.IsIncomplete, func(plan cut.Plan, err error) { done(markedCut{plan, incarnation, firstGeneration}, err) })
		return func() {
			marker.Close()
			c.marker = reusedCoordinator{}
		}
	})
}

func (c *cluster) releaseCut() {
	c.loop.Call(func() {
		if c.marker.Coordinator != nil {
			c.marker.ReleaseCut()
		}
	})
}
