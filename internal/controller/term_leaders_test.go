package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/availability"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// Two replicas elect a leader, and are then both rolled back, so no witness remains and the next leader gets the same term.
// One of them later returns with its original disk, whose entries have the terms and indexes of other entries.
func TestReplicaFollowsNoLeaderWhoseLogReusesItsTerm(t *testing.T) {
	reusedTermCount := 0
	for seed := range uint64(20) {
		c := newTestCluster(t, seed, 3)
		stale, original, other := c.nodes[seed%3], c.nodes[(seed+1)%3], c.nodes[(seed+2)%3]
		c.repeatUntilDone(c.newInitCommand())
		c.world.RunFor(3 * time.Second)
		stale.process.Kill()
		// The backups precede an exclusion of stale, which would prevent the second history.
		backups := map[*testNode]testDisk{}
		for _, node := range []*testNode{original, other} {
			node.process.Kill()
			backups[node] = node.durableDisk.clone()
			node.startOnceWithOverride()
		}
		c.openWriter("first-history")
		originalTerm := original.getProbe().Header.Term
		original.process.Kill()
		other.process.Kill()
		originalDisk := original.durableDisk.clone()

		clear(c.rings)
		original.wipeDisk()
		other.durableDisk = backups[other]
		// The empty node never reports to the leader, so the original replica stays in the group.
		c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.Heartbeat)
			return isHeartbeat && from == original.address
		})
		for _, node := range c.nodes {
			node.start()
		}
		// The original replica must return before the other two exclude it.
		c.world.RunFor(2 * time.Second)
		require.Positive(t, c.sendCommand(other, wire.Command{Action: wire.ActionOpenWriter, Name: "second-history"}).Epoch)
		if stale.getProbe().Header.Term != originalTerm {
			continue
		}
		reusedTermCount++

		original.process.Kill()
		c.world.HoldMessages(nil)
		original.durableDisk = originalDisk
		original.start()
		require.True(t, c.world.RunUntil(time.Second, func() bool { return original.hasReplica() }))
		replicaID, lastIndex := original.controller.member.GetReplicaID(), original.getProbe().Header.LastIndex
		c.world.RunFor(20 * time.Second)
		require.NoError(t, original.failure, "seed %d", seed)
		// Its exclusion of stale may keep the original replica from following that leader at all.
		if c.hasLostQuorumPeers(original) {
			c.requireNoLeader()
			require.Equal(t, lastIndex, original.getProbe().Header.LastIndex, "seed %d", seed)
			require.Len(t, c.recoverThrough(original).Lost, 1)
			c.openWriter("zone")
		}
		require.True(t, original.controller.member.GetReplicaID() != replicaID || !stale.hasReplica(), "seed %d: replicas of both histories remain in one group", seed)
		if !c.hasLeader() {
			require.Contains(t, c.sendCommand(stale, statusCommand).Cluster.Problems, availability.DescribeLostReplica(original.address))
			c.recoverThrough(original)
		}
		c.openWriter("zone")
	}
	require.GreaterOrEqual(t, reusedTermCount, 10)
}
