package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// putLargeValues puts 12 keys in sequence, and returns the longest simulated latency.
func (c *scriptedCluster) putLargeValues(target *writer.Writer, valueBytes int) (longest time.Duration) {
	c.t.Helper()
	for index := range 12 {
		startTime, isDone := c.world.Now(), false
		target.Submit(&writer.Operation{Key: fmt.Sprint("key", index), Value: make([]byte, valueBytes), Handler: writer.HandlerFunc(func(result writer.Result) {
			require.NoError(c.t, result.Err)
			isDone = true
		})})
		c.runUntil(func() bool { return isDone })
		longest = max(longest, c.world.Now()-startTime)
	}
	return longest
}

func TestLargeValueIsHedgedSoonAfterItsLinkFails(t *testing.T) {
	for name, links := range map[string][][2]string{
		"to the node":   {{"client", "node2:7000"}},
		"from the node": {{"node2:7000", "client"}},
		"both":          {{"client", "node2:7000"}, {"node2:7000", "client"}},
	} {
		for valueBytes, maxLatency := range map[int]time.Duration{70_000: 40 * time.Millisecond, 2 << 20: 80 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", valueBytes), func(t *testing.T) {
				c, w := startWriter(t)
				c.runLoad(w, 12, time.Millisecond)
				for _, link := range links {
					c.world.Block(link[0], link[1])
				}
				require.Less(t, c.putLargeValues(w, valueBytes), maxLatency, "simulated time")
				require.Positive(t, c.dispatcher.GetStats().Hedges)
			})
		}
	}
}

func TestLargeValueIsNotHedgedBesideASlowPart(t *testing.T) {
	for name, slowDown := range map[string]func(c *scriptedCluster, client *simnet.Process){
		"link of the client": func(_ *scriptedCluster, client *simnet.Process) { client.Hardware.LinkBytesPerSecond = 1 << 20 },
		"link of a node":     func(c *scriptedCluster, _ *simnet.Process) { c.nodes[1].Hardware.LinkBytesPerSecond = 5 << 20 },
		"disk of a node":     func(c *scriptedCluster, _ *simnet.Process) { c.nodes[1].replyDelay = 500 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			c := newScriptedCluster(t, writer.Config{})
			w := c.openWriter("zone", writer.Options{})
			c.runLoad(w, 12, time.Millisecond)
			slowDown(c, c.client)
			require.Greater(t, c.putLargeValues(w, 400_000), 70*time.Millisecond, "no value met the slow part")
			c.world.RunFor(time.Second)
			require.Zero(t, c.dispatcher.GetStats().Hedges)
		})
	}
}

// On a full uplink, probes are late, and each lost segment silences one connection while the others answer.
func TestLargeValueIsNotHedgedWhileItsFullUplinkLosesSegments(t *testing.T) {
	for _, stallTime := range []time.Duration{100 * time.Millisecond, 600 * time.Millisecond} {
		c, w := startWriter(t)
		c.runLoad(w, 12, time.Millisecond)
		c.client.Hardware.LinkBytesPerSecond = 1 << 20
		for index := range 30 {
			c.world.After(time.Duration(index+1)*time.Second, func() { c.client.StallRandomConnection(stallTime) })
		}
		c.putLargeValues(w, 2<<20)
		require.Zero(t, c.dispatcher.GetStats().Hedges, "stalls of %v", stallTime)

		c.client.Hardware.LinkBytesPerSecond = 0
		c.world.RunFor(time.Minute)
		c.world.Block("client", "node2:7000")
		require.Less(t, c.putLargeValues(w, 70_000), 40*time.Millisecond, "simulated time after the uplink has recovered")
	}
}
