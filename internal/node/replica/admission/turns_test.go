package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/admission"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// pausableClient is a testClient that follows wire.WindowGrant. It ignores the timeout of a pause.
type pausableClient struct {
	testClient
	isPaused, isStopped bool
	// messageCount counts the messages in both directions.
	messageCount int
	// answerDelay is added to the time from a message until the controller reads the answer.
	answerDelay time.Duration
	// hasUnansweredGrant is set for that time after a grant.
	hasUnansweredGrant bool
}

// startWarmController returns a path of 5,000 writes/s, whose latency the controller has measured under a light load.
func startWarmController() (*writePath, *admission.Controller) {
	path := newWritePath(200*time.Microsecond, time.Millisecond)
	controller := admission.New(path.loop, path, admission.Limits{})
	light := path.startClient(controller, 0, 1)
	path.world.RunFor(time.Second)
	light.maxOutstanding = 0
	return path, controller
}

func (p *writePath) startPausableClients(controller *admission.Controller, clientCount, maxOutstanding int) (clients []*pausableClient) {
	for range clientCount {
		client := &pausableClient{testClient: testClient{path: p, controller: controller, window: controller.GetIdleWindow(10_000), maxOutstanding: maxOutstanding}}
		p.loop.After(0, client.fillWindow)
		clients = append(clients, client)
	}
	return clients
}

func (*pausableClient) GetFormatVersion() uint8 { return wire.FormatVersion6 }

func (*pausableClient) GetProgress() eventloop.Progress { return eventloop.Progress{} }

func (c *pausableClient) fillWindow() {
	for !c.isPaused && c.outstandingCount < c.maxOutstanding && c.outstandingCount*wire.GetRequestCost(0) < c.window {
		c.outstandingCount++
		c.messageCount++
		c.controller.HandleWrite(c, &wire.Write{RequestID: uint64(c.path.loop.Now()), HasBacklog: c.maxOutstanding > 1 && c.outstandingCount*wire.GetRequestCost(0) >= c.window})
	}
}

func (c *pausableClient) Send(message wire.Message) {
	c.messageCount++
	if grant, isGrant := message.(*wire.WindowGrant); isGrant && grant.Window > 0 {
		c.hasUnansweredGrant = true
	}
	c.path.loop.After(100*time.Microsecond+c.answerDelay, func() {
		switch message := message.(type) {
		case *wire.WindowGrant:
			c.hasUnansweredGrant = c.hasUnansweredGrant && message.Window == 0
			if c.isPaused = message.Window == 0; !c.isPaused {
				c.window = message.Window
			}
		case *wire.WriteReply:
			if c.outstandingCount, c.window = c.outstandingCount-1, message.Window; message.Status == wire.StatusOK {
				c.savedCount++
				c.maxLatency = max(c.maxLatency, c.path.loop.Now()-time.Duration(message.RequestID))
			}
		}
		if !c.isStopped {
			c.fillWindow()
		}
	})
}

// measureTurns returns the writes that clients save in each second of duration, and the messages for each write.
func (p *writePath) measureTurns(duration time.Duration, clients []*pausableClient) (rate, messagesPerWrite float64) {
	for _, client := range clients {
		client.savedCount, client.messageCount, client.maxLatency = 0, 0, 0
	}
	p.world.RunFor(duration)
	savedCount, messageCount := 0, 0
	for _, client := range clients {
		savedCount, messageCount = savedCount+client.savedCount, messageCount+client.messageCount
	}
	return float64(savedCount) / duration.Seconds(), float64(messageCount) / float64(savedCount)
}

func TestPausedClientsCostNothingAndEachGetsATurn(t *testing.T) {
	for name, test := range map[string]struct{ backloggedCount, singleCount int }{
		"backlogs": {1500, 0}, "single writes": {0, 5000}, "both": {300, 3000},
	} {
		t.Run(name, func(t *testing.T) {
			path, controller := startWarmController()
			clients := append(path.startPausableClients(controller, test.backloggedCount, 1<<20), path.startPausableClients(controller, test.singleCount, 1)...)
			path.world.RunFor(5 * time.Second)
			rate, messagesPerWrite := path.measureTurns(25*time.Second, clients)
			require.Greater(t, rate, 4900.0)
			require.Less(t, messagesPerWrite, 3.0, "a request and its reply are 2")
			for index, client := range clients {
				require.Positive(t, client.savedCount, "client %d", index)
				require.Less(t, client.maxLatency, 2*time.Second, "simulated time at the node, which is far below a timeout")
			}
		})
	}
}

func TestClientWithOneWritePassesPausedBacklogs(t *testing.T) {
	path, controller := startWarmController()
	path.startPausableClients(controller, 10_000, 1<<20)
	quiet := path.startPausableClients(controller, 1, 1)
	path.world.RunFor(2 * time.Second)
	require.Positive(t, quiet[0].savedCount, "it is paused behind all others at the start")
	path.world.RunFor(5 * time.Second)
	rate, _ := path.measureTurns(2*time.Second, quiet)
	require.Greater(t, rate, 20.0)
	require.Greater(t, controller.GetStats().PausedFlowCount, 9900)
}

func TestStoppedAndClosedClientsKeepNoTurn(t *testing.T) {
	path, controller := startWarmController()
	clients := path.startPausableClients(controller, 1500, 1<<20)
	path.world.RunFor(time.Second)
	for index, client := range clients {
		if client.isStopped = index%3 > 0; index%3 == 1 {
			controller.HandleClose(client)
		}
	}
	rate, _ := path.measureTurns(5*time.Second, clients)
	require.Greater(t, rate, 4500.0)
	for _, client := range clients {
		client.isStopped = true
		controller.HandleClose(client)
	}
	path.world.RunFor(time.Second)
	require.Zero(t, controller.GetStats().PausedFlowCount)
}

// measureLongestGap returns the longest time in which one of clients saves no write, to the next second.
func (p *writePath) measureLongestGap(duration time.Duration, clients []*pausableClient) (longestGap time.Duration) {
	gaps := make([]time.Duration, len(clients))
	for range duration / time.Second {
		p.measureTurns(time.Second, clients)
		for index, client := range clients {
			if gaps[index] += time.Second; client.savedCount > 0 {
				gaps[index] = 0
			}
			longestGap = max(longestGap, gaps[index])
		}
	}
	return longestGap
}

func TestClientsWithFewWritesWaitInProportionToThem(t *testing.T) {
	for writeCount, clientCount := range map[int]int{2: 2500, 5: 1500} {
		path, controller := startWarmController()
		clients := path.startPausableClients(controller, clientCount, writeCount)
		meanWait := time.Duration(clientCount*writeCount) * path.serviceTime
		require.LessOrEqual(t, path.measureLongestGap(12*time.Second, clients), 4*meanWait, "%d writes in each client", writeCount)
		rate, _ := path.measureTurns(time.Second, clients)
		require.Greater(t, rate, 4500.0)
	}
}

func TestEachOfThousandsOfBacklogsGetsATurnWithinTheClientTimeout(t *testing.T) {
	path, controller := startWarmController()
	longestGap := path.measureLongestGap(15*time.Second, path.startPausableClients(controller, 2500, 1<<20))
	knownissue.Expect(t, "a backlog waits for over 10 s", func(t require.TestingT) {
		require.Less(t, longestGap, 10*time.Second, "a backlog waits for over 10 s")
	})
}

func TestPausedClientsGetTurnsBesideClientsThatCannotBePaused(t *testing.T) {
	path, controller := startWarmController()
	for range 1500 {
		path.startClient(controller, 3000, 4).hasBacklog = true
	}
	path.world.RunFor(time.Second)
	clients := path.startPausableClients(controller, 10, 2)
	require.LessOrEqual(t, path.measureLongestGap(6*time.Second, clients), time.Second)
}

func TestClientsWithOneWriteDoNotKeepPassingPausedOnes(t *testing.T) {
	path, controller := startWarmController()
	passing := path.startPausableClients(controller, 200, 1)
	path.world.RunFor(time.Second)
	path.startPausableClients(controller, 1500, 2)
	path.world.RunFor(5 * time.Second)
	rate, _ := path.measureTurns(3*time.Second, passing)
	require.Less(t, rate, 1500.0, "an equal share of 200 clients is about 600 writes/s")
}

func TestReturnedTurnStillCoversOneHedge(t *testing.T) {
	path, controller := startWarmController()
	for range 1500 {
		path.startClient(controller, 3000, 1)
	}
	path.world.RunFor(time.Second)
	hedging := &pausableClient{testClient: testClient{path: path, controller: controller}, isStopped: true}
	controller.HandleWrite(hedging, &wire.Write{})
	for step := 0; hedging.messageCount < 3; step++ {
		require.Less(t, step, 1000, "expected a pause, a refusal and a grant")
		path.world.RunFor(time.Millisecond)
	}
	controller.HandleWindowRequest(hedging, &wire.WindowRequest{})
	controller.HandleWrite(hedging, &wire.Write{})
	path.world.RunFor(time.Second)
	require.Equal(t, 1, hedging.savedCount)
}

// unreadSocketsLoop reports enough unread sockets to delay requests, and too few to pause a client.
type unreadSocketsLoop struct{ eventloop.Loop }

func (unreadSocketsLoop) GetUnreadClientCount() int { return 100 }

func TestDelayInSocketsNeitherExpiresGrantsNorRestartsTurns(t *testing.T) {
	const turnWindow, turnRequestCount = 64 << 10, 32
	path := newWritePath(200*time.Microsecond, time.Millisecond)
	controller := admission.New(unreadSocketsLoop{path.loop}, path, admission.Limits{})
	clients := path.startPausableClients(controller, 3000, 1<<20)
	path.world.RunFor(2 * time.Second)
	for _, client := range clients {
		client.answerDelay = 2500 * time.Millisecond
	}
	path.world.RunFor(8 * time.Second)
	rate, _ := path.measureTurns(15*time.Second, clients)
	require.Positive(t, rate)
	grantCount, maxSavedCount := 0, 0
	for _, client := range clients {
		if maxSavedCount = max(maxSavedCount, client.savedCount); client.hasUnansweredGrant {
			grantCount++
		}
	}
	assert.LessOrEqual(t, grantCount, controller.GetStats().OpenCostLimit/turnWindow+1, "unanswered grants")
	assert.Less(t, maxSavedCount, 2*turnRequestCount, "writes of one client, while most have had no turn")
}

// Each client has 48 KiB of requests, which fit in the window of a turn. A pass over all of them takes 4.3 s.
func TestEachSmallBacklogGetsATurnWithinTheClientTimeout(t *testing.T) {
	path, controller := startWarmController()
	longestGap := path.measureLongestGap(25*time.Second, path.startPausableClients(controller, 1800, 12))
	knownissue.Expect(t, "a backlog waits for over 10 s", func(t require.TestingT) {
		require.Less(t, longestGap, 10*time.Second, "a backlog waits for over 10 s")
	})
}
