package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// startOverloadedClient returns a client of 3 voters that answered at once, and have since taken 2 to 2.5 s for each of 10 reads.
func startOverloadedClient(t *testing.T, seed uint64) *testClient {
	c := startClient(t, feedtest.NewCluster(seed, 3, feed.Config{}), clientAddress, Config{ReadTimeout: 10 * time.Second})
	c.Put("key", []byte("value"))
	c.World.RunFor(10 * time.Millisecond)
	c.countReadRequests(50)
	c.DiskReadShare, c.DiskDelay = 1, simnet.Delay{Minimum: 2 * time.Second, Maximum: 2500 * time.Millisecond}
	c.countReadRequests(10)
	return c
}

// countReadRequests makes readCount plain reads in sequence, and returns the number of their requests.
func (c *testClient) countReadRequests(readCount int) (requestCount int) {
	c.World.OnSend = func(_, _ string, message wire.Message) {
		if _, isRead := message.(*wire.Read); isRead {
			requestCount++
		}
	}
	for range readCount {
		c.getItem("key")
	}
	c.World.OnSend = nil
	return requestCount
}

func TestReadsOfEquallySlowVotersAreNotHedged(t *testing.T) {
	const readCount = 30
	for seed := range uint64(5) {
		require.LessOrEqual(t, startOverloadedClient(t, seed).countReadRequests(readCount), readCount*11/10, "seed %d", seed)
	}
}

func TestReadInAnOverloadReachesTheLastVoter(t *testing.T) {
	for index := range 3 {
		c := startOverloadedClient(t, 1)
		c.DiskDelay = simnet.Delay{Maximum: time.Second}
		c.World.HoldMessages(func(from, _ string, message wire.Message) bool {
			_, isReply := message.(*wire.ReadReply)
			return isReply && from != c.Nodes[index].Address
		})
		require.Equal(t, "value", string(c.getItem("key").Value))
	}
}

func TestReadInAnOverloadRepeatsNoRefusedHedge(t *testing.T) {
	c := startOverloadedClient(t, 1)
	source := c.findSourceNode("key")
	c.DiskDelay = simnet.Delay{Minimum: 8 * time.Second, Maximum: 8 * time.Second}
	c.World.OnDeliver = func(from, _ string, message wire.Message) {
		if reply, isReply := message.(*wire.ReadReply); isReply && from != source.Address {
			reply.Status = wire.StatusOverloaded
		}
	}
	c.World.After(time.Millisecond, func() { c.DiskReadShare = 0 })
	require.Equal(t, 3, c.countReadRequests(1))
}

func TestReadLeavesAPausedVoterQuicklyAfterAnOverload(t *testing.T) {
	c := startOverloadedClient(t, 1)
	c.DiskReadShare = 0
	c.countReadRequests(60)
	c.findSourceNode("key").Process.Pause()
	startTime := c.World.Now()
	c.getItem("key")
	require.Less(t, c.World.Now()-startTime, 20*time.Millisecond, "simulated time")
}

func TestReadsLeaveTheOneVoterThatStaysSlow(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, time.Second, 3 * time.Second} {
		c := startClient(t, feedtest.NewCluster(1, 3, feed.Config{}), clientAddress, Config{ReadTimeout: 10 * time.Second})
		c.Put("key", []byte("value"))
		c.World.RunFor(10 * time.Millisecond)
		c.countReadRequests(50)
		slow := c.findSourceNode("key")
		c.DiskDelay = simnet.Delay{Minimum: delay, Maximum: delay}
		c.DiskReadShare = 1
		c.countReadRequests(10)
		c.World.OnDeliver = func(_, to string, message wire.Message) {
			if _, isRead := message.(*wire.Read); isRead {
				if c.DiskReadShare = 0; to == slow.Address {
					c.DiskReadShare = 1
				}
			}
		}
		c.countReadRequests(100)
		startTime := c.World.Now()
		c.countReadRequests(10)
		require.Less(t, (c.World.Now()-startTime)/10, 30*time.Millisecond, "simulated time of a read beside a voter that takes %v", delay)
	}
}
