package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startClusterWithSlowLearner makes node 4 a learner of keyCount records, which its link carries in 5 s.
func startClusterWithSlowLearner(t *testing.T, keyCount, keyBytes, valueBytes int) *testCluster {
	c := startCluster(t, Config{})
	for index := range keyCount {
		for _, voter := range c.nodes[1:4] {
			voter.store.AppendSaved(c.buildWrite(fmt.Sprint(strings.Repeat("k", keyBytes), index), 1, 1, make([]byte, valueBytes)).Record)
		}
	}
	c.world.RunFor(3 * time.Second)
	c.nodes[4].process.Hardware.LinkBytesPerSecond = keyCount * (keyBytes + valueBytes) / 5
	c.addLearner(2, 1, 2, 3)
	return c
}

func TestLearnerKeepsItsSourceWhileALargeReplyArrives(t *testing.T) {
	for name, size := range map[string]struct {
		keyCount, keyBytes, valueBytes int
		broadcastDuration              time.Duration
	}{"values": {400, 1, 10_000, 0}, "keys": {900, 1000, 1, 0}, "values between other messages": {200, 1, 10_000, 3 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSlowLearner(t, size.keyCount, size.keyBytes, size.valueBytes)
			for end := c.world.Now() + size.broadcastDuration; c.world.Now() < end; c.world.RunFor(4 * time.Millisecond) {
				for _, voter := range c.nodes[1:4] {
					voter.replica.node.Peers.Broadcast(&wire.Space{})
				}
			}
			c.requireCopy(4)
			require.EqualValues(t, 1, c.nodes[4].replica.engine.GetStats().Resyncs)
		})
	}
}

func TestLearnerReplacesASourceThatSendsOnlyOtherMessages(t *testing.T) {
	for _, isRefusing := range []bool{false, true} {
		c := startClusterWithSlowLearner(t, 400, 1, 10_000)
		var source *testNode
		c.waitUntil("a connection to the source", func() bool {
			for _, neighbor := range c.nodes[4].replica.node.Peers.List() {
				if neighbor.IsOpen() {
					source = c.nodes[neighbor.ID]
				}
			}
			return source != nil
		})
		link := source.replica.node.Peers.Find(4).Link
		c.world.OnDeliver = func(from, to string, message wire.Message) {
			if reply, isReply := message.(wire.PeerReplyMessage); isReply && from == getAddress(source.id) && to == getAddress(4) {
				if reply.GetPeerReply().IsRefused = isRefusing; !isRefusing {
					reply.GetPeerReply().RequestID = 0 // The learner ignores this reply.
				}
			}
		}
		for range 30 {
			if isRefusing {
				link.SendBulk(&wire.Space{})
			} else {
				link.Send(&wire.Space{})
			}
			c.world.RunFor(50 * time.Millisecond)
		}
		learner := c.nodes[4].replica
		require.False(t, learner.engine.IsFollowing(learner.node.Peers.Find(source.id)), "isRefusing=%v", isRefusing)
	}
}
