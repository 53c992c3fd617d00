package session_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// fixture is a Session, its Listener, and four nodes that answer Hello.
type fixture struct {
	*session.Session
	t     *testing.T
	world *simnet.World
	ring  ring.Ring
	nodes map[ring.NodeID]*fakeNode
	// sentRingCount counts the full rings that nodes have sent.
	sentRingCount           int
	disconnects, suspicions []ring.NodeID
	discoveryErrors         []error
	onDisconnect            func(ring.NodeID)
}

type fakeNode struct {
	*simnet.Process
	fixture *fixture
	id      ring.NodeID
	// client is the connection of the last Hello.
	client eventloop.Connection
}

func getAddress(id ring.NodeID) string { return fmt.Sprintf("node%d:7000", id) }

func newFixture(t *testing.T, addresses ...string) *fixture {
	t.Helper()
	voters := []ring.NodeID{1, 2, 3}
	f := &fixture{t: t, world: simnet.NewWorld(simnet.Config{Seed: 1}), nodes: map[ring.NodeID]*fakeNode{}}
	f.ring = ring.Ring{ClusterID: 7, Version: 1, Incarnation: 1, Controllers: voters, Ranges: []ring.Range{
		{Span: ring.Span{Last: ring.SlotCount - 1}, Epoch: 1, Voters: voters, Target: voters},
	}}
	for id := ring.NodeID(1); id <= 4; id++ {
		f.ring.Nodes = append(f.ring.Nodes, ring.Node{ID: id, Address: getAddress(id), State: ring.NodeUp, DiskID: 1})
		f.startNode(id)
	}
	client := f.world.StartProcess("client")
	f.Session = session.New(session.Config{Loop: client, Network: client, Addresses: addresses, OnDiscoveryError: func(_ string, cause error) {
		f.discoveryErrors = append(f.discoveryErrors, cause)
	}})
	f.AddListener(f)
	return f
}

func newConnectedFixture(t *testing.T) *fixture {
	t.Helper()
	f := newFixture(t, getAddress(1))
	f.connectAllNodes()
	return f
}

func (f *fixture) startNode(id ring.NodeID) {
	f.nodes[id] = &fakeNode{Process: f.world.StartProcess(getAddress(id)), fixture: f, id: id}
	f.nodes[id].Listen(f.nodes[id])
}

func (f *fixture) runUntil(isDone func() bool) {
	f.t.Helper()
	require.True(f.t, f.world.RunUntil(time.Minute, isDone), "condition not met within a simulated minute")
}

func (f *fixture) announceRing() {
	f.ring.Version++
	for _, node := range f.ring.Nodes {
		f.nodes[node.ID].client.Send(&wire.RingUpdate{Version: f.ring.Version})
	}
}

func (*fixture) HandleMessage(ring.NodeID, wire.Message) bool { return false }
func (*fixture) HandleRing(_, _ *ring.Ring)                   {}
func (f *fixture) HandleSuspicion(id ring.NodeID)             { f.suspicions = append(f.suspicions, id) }

func (f *fixture) HandleDisconnect(id ring.NodeID) {
	if f.disconnects = append(f.disconnects, id); f.onDisconnect != nil {
		f.onDisconnect(id)
	}
}

func (*fakeNode) HandleClose(eventloop.Connection, error) {}

func (n *fakeNode) HandleMessage(connection eventloop.Connection, message wire.Message) {
	if hello, isHello := message.(*wire.Hello); isHello {
		if refusal := wire.CheckReceiver(n.GetAddress(), n.fixture.ring.ClusterID, n.id, hello.ClusterID, hello.Node); refusal != nil {
			connection.Send(refusal)
			connection.Close()
			return
		}
		update := &wire.RingUpdate{Version: n.fixture.ring.Version}
		if hello.RingVersion < update.Version {
			update.Ring = &n.fixture.ring
			n.fixture.sentRingCount++
		}
		n.client = connection
		connection.Send(update)
	}
}

func TestBootstrapPassesDeadAndPausedAddresses(t *testing.T) {
	f := newFixture(t, "nowhere:1", getAddress(1), getAddress(2), getAddress(3))
	f.nodes[1].Pause()
	f.nodes[2].PowerOff()
	f.runUntil(func() bool { return f.IsConnected(3) })
	require.Less(t, f.world.Now(), 200*time.Millisecond, "simulated time")
	require.False(t, f.IsConnected(4), "connections are lazy")
}

func TestInvalidRingIsReportedAndNotAdopted(t *testing.T) {
	f := newFixture(t, getAddress(1))
	f.ring.Ranges[0].Last--
	f.runUntil(func() bool { return len(f.discoveryErrors) > 0 })
	require.ErrorContains(t, f.discoveryErrors[0], "invalid ring")
	require.Nil(t, f.GetRing())
	f.ring.Ranges[0].Last++
	f.runUntil(func() bool { return f.GetRing() != nil })
}

func TestRingOfAnotherClusterIsNotAdopted(t *testing.T) {
	f := newConnectedFixture(t)
	f.ring.ClusterID++
	f.announceRing()
	f.world.RunFor(5 * time.Second)
	require.EqualValues(t, 1, f.GetRing().Version)
	require.NotEmpty(t, f.disconnects)
	require.ErrorIs(t, f.Explain(session.ErrUnavailable), session.ErrWrongCluster)
}

func TestRefreshAsksOneNode(t *testing.T) {
	f := newConnectedFixture(t)
	f.sentRingCount = 0
	f.announceRing()
	f.world.RunFor(5 * time.Second)
	require.EqualValues(t, 2, f.GetRing().Version)
	require.Equal(t, 1, f.sentRingCount)
}

func TestRefreshPassesSilentNodes(t *testing.T) {
	f := newConnectedFixture(t)
	f.world.HoldMessages(func(_, to string, _ wire.Message) bool { return to != "client" && to != getAddress(4) })
	f.announceRing()
	f.runUntil(func() bool { return f.GetRing().Version == 2 })
	require.Empty(t, f.disconnects)
}

func TestLosingEveryConnectionTriesTheRingsNodes(t *testing.T) {
	f := newFixture(t, getAddress(1))
	f.runUntil(func() bool { return f.IsConnected(1) })
	for _, node := range f.ring.Nodes {
		f.nodes[node.ID].Kill()
	}
	f.world.RunFor(time.Minute)
	f.ring.Version++
	f.startNode(4)
	f.runUntil(func() bool { return f.GetRing().Version == 2 && f.IsConnected(4) })
}

func TestResendingOnDisconnectIsPacedByBackoff(t *testing.T) {
	f := newConnectedFixture(t)
	f.onDisconnect = func(id ring.NodeID) { f.Send(id, &wire.Fence{}) }
	f.nodes[2].Kill()
	f.world.RunFor(5 * time.Second)
	require.InDelta(t, 35, len(f.disconnects), 25)
	require.True(t, f.IsSuspected(2))
	f.startNode(2)
	f.runUntil(func() bool { return f.IsConnected(2) && !f.IsSuspected(2) })
}

func TestProbeSuspectsAndThenDisconnectsASilentNode(t *testing.T) {
	f := newConnectedFixture(t)
	f.nodes[2].Pause()
	f.Probe(2)
	f.Probe(3)
	f.world.RunFor(time.Second)
	require.Equal(t, []ring.NodeID{2}, f.suspicions)
	require.Empty(t, f.disconnects)
	f.runUntil(func() bool { return slices.Contains(f.disconnects, 2) })
	f.nodes[2].Resume()
	f.runUntil(func() bool { return !f.IsSuspected(2) })
}

func TestHintsExpireAndAnIsolatedNodesHintsAreIgnored(t *testing.T) {
	f := newConnectedFixture(t)
	f.nodes[1].client.Send(&wire.Suspicion{Node: 2})
	f.runUntil(func() bool { return f.IsSuspected(2) })
	f.nodes[1].client.Send(&wire.Suspicion{Node: 3})
	f.nodes[4].client.Send(&wire.Suspicion{Node: 1})
	f.world.RunFor(10 * time.Millisecond)
	require.Equal(t, []bool{true, false, false}, []bool{f.IsSuspected(1), f.IsSuspected(2), f.IsSuspected(3)})
	f.world.RunFor(time.Second)
	require.False(t, f.IsSuspected(1))
}

func TestRemovedNodeIsDisconnected(t *testing.T) {
	f := newConnectedFixture(t)
	f.ring.Nodes = f.ring.Nodes[:3]
	f.announceRing()
	f.world.RunFor(5 * time.Second)
	require.Equal(t, []ring.NodeID{4}, f.disconnects)
	require.False(t, f.IsConnected(4))
}

func TestIdleAndClosedSessionsRunNoTimers(t *testing.T) {
	f := newConnectedFixture(t)
	requireIdle := func() {
		f.world.RunFor(time.Second)
		eventCount := f.world.GetEventCount()
		f.world.RunFor(time.Minute)
		require.Equal(t, eventCount, f.world.GetEventCount())
	}
	requireIdle()
	f.nodes[2].Kill()
	f.world.RunFor(time.Second)
	f.Close()
	requireIdle()
}

func TestAddressThatLeadsToAnotherNodeIsNotUsed(t *testing.T) {
	f := newFixture(t, getAddress(1))
	f.runUntil(func() bool { return f.IsConnected(1) })
	f.nodes[2].id = 3
	f.Connect(2)
	f.world.RunFor(time.Second)
	require.False(t, f.IsConnected(2))
	require.ErrorContains(t, f.Explain(session.ErrUnavailable), "reached node 3 at node2:7000; expected node 2")
	require.NotErrorIs(t, f.Explain(session.ErrUnavailable), session.ErrWrongCluster)

	f.nodes[2].id = 2
	f.runUntil(func() bool { return f.IsConnected(2) })
	require.Equal(t, session.ErrUnavailable, f.Explain(session.ErrUnavailable))
}

func TestSilentNodeIsDialedAtItsNewAddress(t *testing.T) {
	f := newConnectedFixture(t)
	f.nodes[2].Pause()
	f.Probe(2)
	f.runUntil(func() bool { return f.IsSuspected(2) })
	moved := &fakeNode{Process: f.world.StartProcess("moved:7000"), fixture: f, id: 2}
	moved.Listen(moved)
	f.ring.Nodes[1].Address = moved.GetAddress()
	f.ring.Version++
	f.nodes[1].client.Send(&wire.RingUpdate{Version: f.ring.Version})
	require.True(t, f.world.RunUntil(100*time.Millisecond, func() bool { return moved.client != nil }))
}

func TestMovedNodeIsDialedWithoutTheBackoffOfItsOldAddress(t *testing.T) {
	// At the old address, either another node refuses each dial, or a dial is open.
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			f := newFixture(t, getAddress(1))
			f.runUntil(func() bool { return f.IsConnected(1) })
			f.nodes[2].id = 3
			f.Connect(2)
			f.runUntil(func() bool { return len(f.disconnects) >= 10 })
			if isPaused {
				f.nodes[2].Pause()
				f.world.RunFor(600 * time.Millisecond)
			}
			moved := &fakeNode{Process: f.world.StartProcess("moved:7000"), fixture: f, id: 2}
			moved.Listen(moved)
			f.ring.Nodes[1].Address = moved.GetAddress()
			f.ring.Version++
			f.nodes[1].client.Send(&wire.RingUpdate{Version: f.ring.Version})
			require.True(t, f.world.RunUntil(50*time.Millisecond, func() bool { return f.IsConnected(2) }))
		})
	}
}

// countingNetwork counts the connections that a session has dialed, and those that it has open.
type countingNetwork struct {
	eventloop.Network
	dialCount, openCount int
}

type countedConnection struct {
	eventloop.Connection
	eventloop.Handler
	network *countingNetwork
}

func (n *countingNetwork) Dial(address string, handler eventloop.Handler) eventloop.Connection {
	n.dialCount++
	n.openCount++
	counted := &countedConnection{Handler: handler, network: n}
	counted.Connection = n.Network.Dial(address, counted)
	return counted
}

func (c *countedConnection) CheckReachability(timeout time.Duration) bool {
	return eventloop.CheckReachability(c.Connection, timeout)
}

func (c *countedConnection) Close() {
	c.network.openCount--
	c.Connection.Close()
}

func (c *countedConnection) HandleClose(connection eventloop.Connection, cause error) {
	c.network.openCount--
	c.Handler.HandleClose(connection, cause)
}

// restartSession replaces the session by one that knows every address, and whose handshakes take handshakeTime.
func (f *fixture) restartSession(handshakeTime time.Duration) *countingNetwork {
	f.Close()
	client := f.world.StartProcess("other client")
	client.Hardware.HandshakeTime = handshakeTime
	network := &countingNetwork{Network: client}
	f.Session = session.New(session.Config{Loop: client, Network: network, Addresses: []string{getAddress(1), getAddress(2), getAddress(3), getAddress(4)}})
	return network
}

func (f *fixture) connectAllNodes() {
	f.t.Helper()
	f.runUntil(func() bool { return f.GetRing() != nil })
	for _, node := range f.ring.Nodes {
		f.Connect(node.ID)
	}
	f.runUntil(func() bool { return f.GetStats().ConnectedNodes == len(f.nodes) })
}

func TestEachNodeIsDialedOnceHoweverLongItsHandshakeTakes(t *testing.T) {
	for _, handshakeTime := range []time.Duration{0, 100 * time.Millisecond, 3 * time.Second, 20 * time.Second} {
		f := newFixture(t, getAddress(1))
		network := f.restartSession(handshakeTime)
		f.connectAllNodes()
		require.Equal(t, len(f.nodes), network.dialCount, "handshakes of %v", handshakeTime)
	}
}

func TestSlowHandshakeRestartsTheTimeoutOfACall(t *testing.T) {
	f := newFixture(t, getAddress(1))
	f.restartSession(3 * time.Second)
	startTime, hasExpired := f.world.Now(), false
	f.AfterTimeout(time.Second, func() { hasExpired = true })
	f.runUntil(func() bool { return hasExpired })
	require.InDelta(t, 4, (f.world.Now() - startTime).Seconds(), 0.1)
}

func TestSessionThatIsCutOffHasOneConnectionForEachNode(t *testing.T) {
	f := newFixture(t, getAddress(1))
	network := f.restartSession(0)
	f.connectAllNodes()
	f.world.Partition([]string{"other client"}, []string{getAddress(1), getAddress(2), getAddress(3), getAddress(4)})
	for _, node := range f.ring.Nodes {
		f.Probe(node.ID)
	}
	f.world.RunFor(time.Second)
	explained := f.Explain(session.ErrUnavailable)
	require.ErrorContains(t, explained, getAddress(1)+": the node is connected, but has not answered; "+getAddress(2))
	require.ErrorContains(t, explained, "and 1 more nodes")
	require.False(t, f.world.RunUntil(time.Minute, func() bool { return network.openCount > len(f.nodes) }))
	f.world.Heal()
	f.connectAllNodes()
}

func TestSessionDialsASilentNodeLessAndLessOften(t *testing.T) {
	f := newFixture(t, getAddress(1))
	network := f.restartSession(0)
	f.connectAllNodes()
	f.nodes[1].Pause()
	countDials := func(duration time.Duration) int {
		previousCount := network.dialCount
		for end := f.world.Now() + duration; f.world.Now() < end; f.world.RunFor(100 * time.Millisecond) {
			f.Connect(1)
			f.Probe(1)
		}
		return network.dialCount - previousCount
	}
	require.Zero(t, countDials(25*time.Second), "dials in the first 25 s")
	earlyCount := countDials(135 * time.Second)
	require.Equal(t, 2, earlyCount, "dials in the next 135 s")
	require.LessOrEqual(t, countDials(160*time.Second), earlyCount/2, "dials in the 160 s after those")
}

func TestSessionLeavesAnUnreachableNodeAfterProbeTimeout(t *testing.T) {
	for name, startFault := range map[string]func(*fixture){
		"power loss":         func(f *fixture) { f.nodes[1].PowerOff() },
		"lost requests":      func(f *fixture) { f.world.Block("client", getAddress(1)) },
		"lost replies":       func(f *fixture) { f.world.Block(getAddress(1), "client") },
		"pause and then off": func(f *fixture) { f.nodes[1].Pause(); f.world.After(4*time.Second, f.nodes[1].PowerOff) },
	} {
		f := newConnectedFixture(t)
		startFault(f)
		f.Probe(1)
		f.world.RunFor(5*time.Second + time.Millisecond)
		require.Equal(t, []ring.NodeID{1}, f.disconnects, name)
	}
}
