package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// writePath is a Proposer with one queue of fixed throughput, followed by a fixed latency.
type writePath struct {
	world                *simnet.World
	loop                 eventloop.Loop
	serviceTime, latency time.Duration
	// networkLatency is the part of latency that no disk explains, and diskLatency the other part, as of the last reply.
	networkLatency, diskLatency time.Duration
	idleAt                      time.Duration
	requestCount                int
	hasLaggingVoter             bool
}

func newWritePath(serviceTime, latency time.Duration) *writePath {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	return &writePath{world: world, loop: world.StartProcess("node"), serviceTime: serviceTime, latency: latency}
}

func (p *writePath) HandleWrite(connection eventloop.Connection, request *wire.Write) {
	p.requestCount++
	p.idleAt = max(p.idleAt, p.loop.Now()) + p.serviceTime
	diskLatency, requestID := p.latency-p.networkLatency, request.RequestID
	p.loop.After(p.idleAt+p.latency-p.loop.Now(), func() {
		p.diskLatency = diskLatency
		connection.Send(&wire.WriteReply{RequestID: requestID})
	})
}

func (p *writePath) HasLaggingVoter() bool { return p.hasLaggingVoter }

func (p *writePath) GetDiskLatency() time.Duration { return p.diskLatency }

func (*writePath) HandlePrepare(eventloop.Connection, *wire.Prepare) { panic("unexpected Prepare") }

// testClient keeps up to maxOutstanding writes outstanding, within its window.
type testClient struct {
	eventloop.Connection
	path                                     *writePath
	controller                               *admission.Controller
	value                                    []byte
	window, outstandingCount, maxOutstanding int
	savedCount, refusedCount                 int
	maxLatency                               time.Duration
	hasBacklog                               bool
}

func (p *writePath) startClient(controller *admission.Controller, valueBytes, maxOutstanding int) *testClient {
	client := &testClient{path: p, controller: controller, value: make([]byte, valueBytes), window: 1 << 20, maxOutstanding: maxOutstanding}
	p.loop.After(0, client.fillWindow)
	return client
}

func (c *testClient) fillWindow() {
	for c.outstandingCount < c.maxOutstanding && c.outstandingCount*wire.GetRequestCost(len(c.value)) < c.window {
		c.outstandingCount++
		c.controller.HandleWrite(c, &wire.Write{RequestID: uint64(c.path.loop.Now()), Record: record.Record{Value: c.value}, HasBacklog: c.hasBacklog})
	}
}

// GetFormatVersion makes the client one that cannot be paused. turns_test.go has the others.
func (*testClient) GetFormatVersion() uint8 { return wire.FormatVersion5 }

func (c *testClient) Send(message wire.Message) {
	reply := *message.(*wire.WriteReply)
	delay := 100 * time.Microsecond
	if reply.Status != wire.StatusOK {
		delay = 100 * time.Millisecond
	}
	c.path.loop.After(delay, func() {
		c.outstandingCount, c.window = c.outstandingCount-1, reply.Window
		if reply.Status == wire.StatusOK {
			c.savedCount++
			c.maxLatency = max(c.maxLatency, c.path.loop.Now()-time.Duration(reply.RequestID))
		} else {
			c.refusedCount++
		}
		c.fillWindow()
	})
}

// measure returns the writes that clients save in each second of duration.
func (p *writePath) measure(duration time.Duration, clients ...*testClient) float64 {
	for _, client := range clients {
		client.savedCount, client.refusedCount, client.maxLatency = 0, 0, 0
	}
	p.world.RunFor(duration)
	savedCount := 0
	for _, client := range clients {
		savedCount += client.savedCount
	}
	return float64(savedCount) / duration.Seconds()
}

func TestOverloadKeepsThroughputAndServesAQuietClient(t *testing.T) {
	for _, test := range []struct {
		serviceTime, latency, maxQuietLatency time.Duration
		nodeCount, clientCount                int
	}{
		{100 * time.Microsecond, time.Millisecond, 150 * time.Millisecond, 1, 1},
		{100 * time.Microsecond, time.Millisecond, 150 * time.Millisecond, 1, 100},
		{100 * time.Microsecond, time.Millisecond, 250 * time.Millisecond, 3, 20},
		{5 * time.Millisecond, time.Millisecond, 2 * time.Second, 1, 10},
		{400 * time.Microsecond, 800 * time.Millisecond, 2500 * time.Millisecond, 1, 10},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			path := newWritePath(test.serviceTime, test.latency)
			var clients []*testClient
			for range test.nodeCount {
				controller := admission.New(path.loop, path, admission.Limits{})
				clients = append(clients, path.startClient(controller, 3000, 1))
			}
			path.world.RunFor(2 * time.Second)
			for index := range test.nodeCount * test.clientCount {
				clients = append(clients, path.startClient(clients[index%test.nodeCount].controller, 3000, 1<<20))
			}
			path.world.RunFor(max(15*time.Second, 20*test.latency))
			rate := path.measure(10*time.Second, clients...)
			t.Logf("%.0f writes/s, quiet client's latency %v, %+v", rate, clients[0].maxLatency, clients[0].controller.GetStats())
			require.Greater(t, rate, 0.95/test.serviceTime.Seconds())
			require.Positive(t, clients[0].savedCount)
			require.Less(t, clients[0].maxLatency, test.maxQuietLatency, "simulated time")
			for _, client := range clients {
				require.Zero(t, client.refusedCount)
			}
		})
	}
}

func TestOverloadWaitsInTheClientsMoreThanInTheNode(t *testing.T) {
	path := newWritePath(25*time.Microsecond, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	clients := []*testClient{path.startClient(controller, 1700, 1)}
	path.world.RunFor(time.Second)
	for range 20 {
		clients = append(clients, path.startClient(controller, 1700, 1<<20))
	}
	path.world.RunFor(2 * time.Second)
	queuedCost, limit := 0, 0
	for range 100 {
		path.world.RunFor(7 * time.Millisecond)
		queuedCost, limit = queuedCost+controller.GetStats().QueuedCost, limit+controller.GetStats().OpenCostLimit
	}
	require.Less(t, queuedCost, limit/2)
	require.Greater(t, path.measure(time.Second, clients...), 39_000.0)
}

func TestLimitFollowsADiskThatBecomesSlow(t *testing.T) {
	for _, test := range []struct{ latency, timeBeforeOverload time.Duration }{
		{30 * time.Millisecond, 2 * time.Second}, {50 * time.Millisecond, 2 * time.Second}, {100 * time.Millisecond, 0}, {800 * time.Millisecond, 0},
	} {
		latency := test.latency
		path := newWritePath(100*time.Microsecond, time.Millisecond)
		client := path.startClient(admission.New(path.loop, path, admission.Limits{}), 3000, 3)
		path.world.RunFor(time.Second)
		path.latency = latency
		path.world.RunFor(test.timeBeforeOverload)
		client.maxOutstanding = 1 << 20
		path.world.RunFor(20 * latency)
		// The highest limit admits 4,700 of these writes.
		require.Greater(t, path.measure(5*time.Second, client), 0.9*min(10_000, 4500/latency.Seconds()), "latency %v", latency)
	}
}

func TestNetworkThatBecomesSlowKeepsTheUsualThroughput(t *testing.T) {
	for _, delay := range []time.Duration{10 * time.Millisecond, 30 * time.Millisecond, 40 * time.Millisecond, 60 * time.Millisecond, 200 * time.Millisecond} {
		path := newWritePath(100*time.Microsecond, time.Millisecond)
		client := path.startClient(admission.New(path.loop, path, admission.Limits{}), 3000, 5)
		path.world.RunFor(2 * time.Second)
		usualRate := path.measure(time.Second, client)
		path.latency, path.networkLatency, client.maxOutstanding = path.latency+delay, delay, 1<<20
		path.world.RunFor(time.Second + 40*delay)
		assert.Greater(t, path.measure(5*time.Second, client), usualRate, "delay %v", delay)
	}
}

func TestStalledProposerBoundsTheQueueAndSkipsExpiredRequests(t *testing.T) {
	const maxQueuedCost = 8 << 20
	path := newWritePath(0, 5*time.Second)
	controller := admission.New(path.loop, path, admission.Limits{MaxQueuedCost: maxQueuedCost})
	var clients []*testClient
	for range 50 {
		clients = append(clients, path.startClient(controller, 30_000, 1<<20))
	}
	path.world.RunFor(10 * time.Millisecond)
	stats, admittedCount := controller.GetStats(), path.requestCount
	require.Positive(t, stats.QueuedCost)
	require.Less(t, stats.QueuedCost, maxQueuedCost)
	require.Positive(t, stats.RequestsShed)

	for _, client := range clients {
		client.maxOutstanding = 0
		controller.HandleClose(client)
	}
	path.world.RunFor(10 * time.Second)
	require.Zero(t, controller.GetStats().QueuedCost)
	require.Equal(t, admittedCount, path.requestCount)
}

func TestRequestExpiresInTheQueue(t *testing.T) {
	path := newWritePath(0, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	client := path.startClient(controller, 4<<20, 1)
	path.latency = 7 * time.Second
	late := path.startClient(controller, 4<<20, 1)
	path.world.RunFor(time.Second)
	client.maxOutstanding, late.maxOutstanding = 0, 0
	small := path.startClient(controller, 10, 1)
	path.world.RunFor(time.Millisecond)
	small.maxOutstanding = 0
	require.Equal(t, 2, path.requestCount, "a small value does not wait behind large ones")
	path.world.RunFor(10 * time.Second)
	require.Equal(t, 1, client.refusedCount+late.refusedCount)
	require.Equal(t, 2, path.requestCount)
}

func TestLaggingVoterPausesOnlyAnOverloadedNodeAndWithinABudget(t *testing.T) {
	path := newWritePath(100*time.Microsecond, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	quiet := path.startClient(controller, 3000, 1)
	path.hasLaggingVoter = true
	path.measure(time.Second, quiet)
	require.Less(t, quiet.maxLatency, 5*time.Millisecond, "simulated time")

	path.hasLaggingVoter = false
	loud := path.startClient(controller, 3000, 1<<20)
	path.world.RunFor(2 * time.Second)
	path.hasLaggingVoter = true
	require.Less(t, path.measure(150*time.Millisecond, quiet, loud), 3000.0)
	path.world.RunFor(time.Second)
	require.Greater(t, path.measure(2*time.Second, quiet, loud), 9000.0)
}
