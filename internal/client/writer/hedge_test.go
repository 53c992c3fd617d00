package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// runLoad puts keys 0 to keyCount-1, one every interval, and returns the longest simulated latency.
func (c *scriptedCluster) runLoad(target *writer.Writer, keyCount int, interval time.Duration) time.Duration {
	c.t.Helper()
	var calls []*call
	for index := range keyCount {
		calls = append(calls, c.submit(target, fmt.Sprintf("put key%d value", index)))
		c.world.RunFor(interval)
	}
	c.waitFor(calls...)
	var longest time.Duration
	for _, completed := range calls {
		require.NoError(c.t, completed.Err)
		longest = max(longest, completed.latency)
	}
	return longest
}

func (c *scriptedCluster) countWritesByNode() map[ring.NodeID]int {
	counts := map[ring.NodeID]int{}
	for _, write := range c.writes {
		counts[write.node]++
	}
	return counts
}

func TestOriginsShareTheLoad(t *testing.T) {
	c, w := startWriter(t)
	c.runLoad(w, 3000, 100*time.Microsecond)
	for _, node := range c.nodes {
		require.InDelta(t, 1000, c.countWritesByNode()[node.id], 150)
	}
	c.nodes[0].Kill()
	c.writes = nil
	c.runLoad(w, 3000, 100*time.Microsecond)
	for _, node := range c.nodes[1:] {
		require.InDelta(t, 1500, c.countWritesByNode()[node.id], 150)
	}
}

// idleStreams makes each range keep its source.
type idleStreams struct{ router.Streams }

func (idleStreams) ReopenStreams(*router.Range) (isWatched, hasOpenStream bool) { return true, false }
func (idleStreams) MoveStreams(*router.Range)                                   {}
func (idleStreams) IsSettled(*router.Range) bool                                { return false }
func (idleStreams) RunMaintenance(time.Duration)                                {}

func TestOnlyAModeratelyBusyClientWritesToItsSource(t *testing.T) {
	for interval, expectedShare := range map[time.Duration]float64{10 * time.Millisecond: 1.0 / 3, time.Millisecond: 1, 100 * time.Microsecond: 1.0 / 3} {
		c := newScriptedCluster(t, writer.Config{})
		c.router.SetStreams(idleStreams{})
		for _, watched := range c.router.ListRanges() {
			c.router.MoveRange(watched, 2)
		}
		w := c.openWriter("zone", writer.Options{})
		c.runLoad(w, 2000, interval)
		c.writes = nil
		c.runLoad(w, 2000, interval)
		require.InDelta(t, expectedShare, float64(c.countWritesByNode()[2])/2000, 0.05, "one write in %v", interval)
		c.nodes[1].Kill()
		c.runLoad(w, 500, interval)
	}
}

func TestFailedNodeFailsNoWriteAndRetriesKeepTheVersion(t *testing.T) {
	for name, fail := range map[string]func(*scriptedNode){
		"kill":      func(node *scriptedNode) { node.Kill() },
		"pause":     func(node *scriptedNode) { node.Pause() },
		"power off": func(node *scriptedNode) { node.PowerOff() },
		"slow disk": func(node *scriptedNode) { node.replyDelay = 100 * time.Millisecond },
	} {
		// An interval of zero is a tick's burst, which is sent before any write is late.
		for _, interval := range []time.Duration{0, time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				c, w := startWriter(t)
				c.runLoad(w, 1000, 100*time.Microsecond)
				c.writes = nil
				fail(c.nodes[0])
				require.Less(t, c.runLoad(w, 1000, interval), 20*time.Millisecond, "simulated time")
				for _, write := range c.writes {
					require.Equal(t, record.Version{Generation: 1, Counter: 2}, write.Version)
				}
				if interval > 0 {
					require.Less(t, c.dispatcher.GetStats().Hedges, uint64(50), "new writes must avoid the node")
				}
			})
		}
	}
}

func TestOnlyTheNodeItselfCanAskToBeAvoided(t *testing.T) {
	for reporterOffset, isAvoided := range []bool{true, false} {
		c, w := startWriter(t)
		require.NoError(t, c.run(w, "put k a").Err)
		origin := c.writes[0].node
		reporter := c.nodes[(int(origin)-1+reporterOffset)%len(c.nodes)]
		reporter.clients[len(reporter.clients)-1].Send(&wire.Suspicion{Node: origin})
		c.world.RunFor(time.Millisecond)
		require.NoError(t, c.run(w, "put k b").Err)
		require.Equal(t, isAvoided, c.writes[1].node != origin)
	}
}

func TestNodesThatAskToBeAvoidedGetWritesIfTheThirdIsSlowerAndFull(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{MaxWindow: 10 * wire.GetRequestCost(0)})
	w := c.openWriter("zone", writer.Options{})
	c.runLoad(w, 500, 100*time.Microsecond)
	c.nodes[0].replyDelay = time.Second
	var sendReports func()
	sendReports = func() {
		for _, node := range c.nodes[1:] {
			node.clients[len(node.clients)-1].Send(&wire.Suspicion{Node: node.id})
		}
		c.world.After(10*time.Millisecond, sendReports)
	}
	sendReports()
	startTime := c.world.Now()
	c.runLoad(w, 500, 100*time.Microsecond)
	require.Less(t, c.world.Now()-startTime, 500*time.Millisecond, "simulated time")
}

func TestSlowClusterIsNotFloodedWithHedges(t *testing.T) {
	c, w := startWriter(t)
	c.runLoad(w, 4000, 100*time.Microsecond)
	for _, node := range c.nodes {
		node.replyDelay = 40 * time.Millisecond
	}
	c.writes = nil
	c.runLoad(w, 4000, 100*time.Microsecond)
	require.Less(t, len(c.writes), 4400)
	require.Greater(t, c.dispatcher.GetStats().HedgeDelay, 40*time.Millisecond)
}

func TestOutstandingRequestsAreBounded(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{MaxWindow: 2 * wire.GetRequestCost(0)})
	w := c.openWriter("zone", writer.Options{})
	c.world.OnDeliver = func(string, string, wire.Message) {
		require.LessOrEqual(t, c.dispatcher.GetStats().OutstandingRequests, 12)
	}
	c.world.After(5*time.Millisecond, c.nodes[1].Pause)
	c.runLoad(w, 500, 0)
}

func TestIgnoredRequestsAreRepeated(t *testing.T) {
	c, w := startWriter(t)
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		_, isWrite := message.(*wire.Write)
		return isWrite && len(c.writes) <= ring.ReplicaCount
	}
	require.NoError(t, c.run(w, "put k a").Err)
}

func TestWritesLeaveSlowerOriginAndReturn(t *testing.T) {
	c, w := startSlowWriter(t)
	c.runLoad(w, 3000, time.Millisecond)
	// This is under the hedge delay, so no single request is late.
	c.nodes[0].replyDelay, c.writes = 2*slowSaveTime, nil
	c.runLoad(w, 3000, time.Millisecond)
	require.Less(t, c.countWritesByNode()[c.nodes[0].id], 300)
	c.nodes[0].replyDelay, c.writes = slowSaveTime, nil
	c.runLoad(w, 3000, time.Millisecond)
	require.InDelta(t, 1000, c.countWritesByNode()[c.nodes[0].id], 200)
}

func TestEquallyOverloadedVotersKeepTheirWrites(t *testing.T) {
	c, w := startSlowWriter(t)
	c.runLoad(w, 1000, time.Millisecond)
	c.window = 16 << 20
	origins := map[string]ring.NodeID{}
	for _, write := range c.writes {
		origins[write.Key] = write.node
	}
	for _, node := range c.nodes {
		node.replyDelay = 20 * slowSaveTime
	}
	c.runLoad(w, 1000, time.Millisecond)
	c.writes = nil
	c.runLoad(w, 1000, time.Millisecond)
	require.Len(t, c.writes, 1000, "a write was hedged")
	for _, write := range c.writes {
		require.Equal(t, origins[write.Key], write.node, "origin of %s", write.Key)
	}
}

func TestHedgedWriteOfFencedWriterFailsDefinitely(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put k a").Err)
	// The second group is empty, so its record is the hedge.
	calls, held := c.sendRecords(w, []string{"put k b"}, nil)
	held[0].answer(wire.StatusFenced)
	c.world.RunFor(100 * time.Millisecond)
	held[1].answer(wire.StatusFenced)
	c.waitFor(calls...)
	requireOnly(t, calls[0].Err, writer.ErrFenced)
}
