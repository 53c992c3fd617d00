package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// startWithTwoVoters returns a cluster with the voters 1 and 2, and the generation of its key.
func startWithTwoVoters(t *testing.T) (*testCluster, uint64) {
	c := startCluster(t, Config{})
	c.demoteThirdVoter()
	generation := c.put(1, "key", []byte("old"))
	c.world.RunFor(time.Second)
	return c, generation
}

// restartVotersWithoutTheirLink starts node 1 with firstDisk, and node 2 with its own. Both must be down.
func (c *testCluster) restartVotersWithoutTheirLink(firstDisk *vfs.Memory) {
	c.cutLink(1, 2)
	c.restartBothVoters(firstDisk)
}

func (c *testCluster) restartBothVoters(firstDisk *vfs.Memory) {
	firstDisk.Crash(0)
	for index, disk := range []*vfs.Memory{firstDisk, c.nodes[2].disk} {
		id := ring.NodeID(index + 1)
		c.startNode(id, disk)
		c.nodes[id].replica.ConfirmDisk()
	}
}

func TestTunnelEndsOnceBothVotersHavePulled(t *testing.T) {
	for _, blocked := range [][][2]ring.NodeID{{{1, 2}}, {{2, 1}}, {{1, 2}, {2, 1}}} {
		c, _ := startWithTwoVoters(t)
		for _, link := range blocked {
			c.world.Block(getAddress(link[0]), getAddress(link[1]))
		}
		c.cutPower(2)
		c.restartBothVoters(c.cutPower(1))
		c.waitUntil(fmt.Sprint("both vote without ", blocked), func() bool { return c.canVote(1) && c.canVote(2) })
		c.world.RunFor(time.Second)
		c.world.OnSend = func(_, _ string, message wire.Message) {
			require.NotEqual(t, new(wire.TunnelFrame).Kind(), message.Kind())
		}
		c.world.RunFor(5 * time.Second)
	}
}

func TestRollbackIsDetectedThroughALearner(t *testing.T) {
	c, generation := startWithTwoVoters(t)
	backup := c.nodes[1].disk.Clone()
	require.Equal(t, wire.StatusOK, c.write(1, "key", generation, 2, []byte("new")))
	c.world.RunFor(time.Second)
	c.cutPower(1)
	c.cutPower(2)
	c.restartVotersWithoutTheirLink(backup)
	c.waitUntil("the refusal of the disk", func() bool {
		require.False(t, c.canVote(1))
		return c.nodes[1].invalidated != nil
	})
}

// Node 2 stops before it has stored its witness of the write, so only the pull can return that to node 1.
func TestUnwitnessedWriteReturnsThroughATunnelThatLosesAFrame(t *testing.T) {
	for lostNumber := range 40 {
		c, generation := startWithTwoVoters(t)
		backup := c.nodes[1].disk.Clone()
		require.Equal(t, wire.StatusOK, c.write(1, "key", generation, 2, []byte("new")))
		c.cutPower(1)
		c.cutPower(2)
		frameCount := 0
		c.world.OnSend = func(_, _ string, message wire.Message) {
			if frame, isFrame := message.(*wire.TunnelFrame); isFrame {
				if frameCount++; frameCount == lostNumber {
					frame.To = 0
				}
			}
		}
		c.restartVotersWithoutTheirLink(backup)
		c.waitUntil("node 1 votes", func() bool { return c.canVote(1) })
		require.NoError(t, c.nodes[1].invalidated)
		held, _ := c.nodes[1].store.Get("key")
		require.EqualValues(t, 2, held.GetNewest().Version.Counter)
	}
}

func TestTunnelDeliversOnlyAPrefixOfADial(t *testing.T) {
	c, _ := startWithTwoVoters(t)
	c.cutPower(1)
	c.world.RunFor(5 * time.Second)
	receiver := c.nodes[2].replica
	relay, dialer := receiver.node.Peers.Find(3), receiver.node.Peers.Find(1)
	deliverFrame := func(frame wire.TunnelFrame, message wire.Message) {
		frame.To, frame.Payload = 2, new(wire.Codec).Encode(nil, message)
		receiver.handleTunnelFrame(relay, &frame)
	}
	hello := &wire.PeerHello{ClusterID: c.ring.ClusterID, From: 1, To: 2, DiskID: getDiskID(1)}
	deliverFrame(wire.TunnelFrame{From: 1, TunnelID: 1}, hello)
	deliverFrame(wire.TunnelFrame{From: 4, TunnelID: 1, IsFromDialer: true}, hello)
	require.False(t, dialer.IsOpen())
	deliverFrame(wire.TunnelFrame{From: 1, TunnelID: 2, IsFromDialer: true}, hello)
	deliverFrame(wire.TunnelFrame{From: 1, TunnelID: 1, Sequence: 1, IsFromDialer: true}, &wire.Space{IsDiskFull: true})
	require.True(t, dialer.IsOpen())
	require.Zero(t, dialer.GetSpace())
	deliverFrame(wire.TunnelFrame{From: 1, TunnelID: 2, Sequence: 2, IsFromDialer: true}, &wire.Space{})
	require.False(t, dialer.IsOpen())
}

// A build between 0.3 and 0.4 has format version 4, offers no tunnel, and closes a connection on which it gets a TunnelFrame.
func TestEarlierBuildGetsNoTunnelFrame(t *testing.T) {
	holder, learners := []string{getAddress(2)}, []string{getAddress(3), getAddress(4)}
	for _, earlierAddresses := range [][]string{holder, learners} {
		c, _ := startWithTwoVoters(t)
		replyCount := 0
		c.world.OnSend = func(from, to string, message wire.Message) {
			switch sent := message.(type) {
			case *wire.RelayReply:
				if sent.IsTunnelOffer() && (slices.Contains(earlierAddresses, from) || slices.Contains(earlierAddresses, to)) {
					*sent = wire.RelayReply{}
				} else if to == getAddress(1) && sent.End.Entry != 0 {
					replyCount++
				}
			case *wire.TunnelFrame:
				require.NotContains(t, earlierAddresses, to)
			}
		}
		c.cutPower(2)
		c.restartVotersWithoutTheirLink(c.cutPower(1))
		c.waitUntil("three relayed replies", func() bool { return replyCount >= 3 })
		c.world.Heal()
		c.waitUntil("both vote", func() bool { return c.canVote(1) && c.canVote(2) })
	}
}
