package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func (n *testNode) resumeDisk() {
	callbacks := n.stalledSyncs
	n.isDiskStalled, n.stalledSyncs = false, nil
	n.Sync(func() {
		for _, done := range callbacks {
			done()
		}
	})
}

func TestReplicaWithAStalledDiskIsNotExcluded(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, stalled, running, failed := startClusterOfThree(t, seed)
		stalled.isDiskStalled = true
		c.startCommand(running, wire.Command{Action: wire.ActionOpenWriter, Name: "other"}, func(wire.CommandReply) {})
		require.False(t, c.world.RunUntil(20*time.Second, c.hasExclusion))
		c.killNodes(failed)
		stalled.resumeDisk()
		require.Positive(t, c.tryOpenWriter(running))
	})
}

func TestExcludedReplicaReturnsWhileTheQuorumPeersDiskIsStalled(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, running, quorumPeer := startClusterOfThree(t, seed)
		c.killNodes(excluded)
		require.True(t, c.hasExclusion())
		quorumPeer.isDiskStalled = true
		c.tryOpenWriter(running)
		excluded.start()
		require.Positive(t, c.tryOpenWriter(running))
		quorumPeer.resumeDisk()
		c.waitUntilHealthy(time.Minute)
		require.False(t, c.hasExclusion())
	})
}

// The exclusion stays in force on the quorum peer's disk, while the other two work together.
func TestQuorumPeerWithAStalledDiskHidesNoRollback(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c, excluded, rolledBack, quorumPeer := startClusterOfThree(t, seed)
		c.killNodes(excluded)
		backup := rolledBack.disk.clone()
		quorumPeer.isDiskStalled = true
		c.tryOpenWriter(rolledBack)
		excluded.start()
		require.True(t, c.world.RunUntil(10*time.Second, func() bool { return rolledBack.getProbe().Header.Exclusion.IsWithdrawn }))
		if seed%2 == 0 {
			backup = rolledBack.disk.clone()
		}
		require.True(t, c.world.RunUntil(10*time.Second, func() bool { return rolledBack.getProbe().Header.Exclusion.ExcludedID == 0 }))
		for _, other := range []*testNode{excluded, rolledBack} {
			c.world.Reject(quorumPeer.address, other.address)
			c.world.Reject(other.address, quorumPeer.address)
		}
		require.Positive(t, c.tryOpenWriter(rolledBack))
		excluded.process.PowerOff()
		rolledBack.process.PowerOff()
		c.world.RunFor(time.Minute)
		if seed/2%2 == 0 {
			quorumPeer.process.PowerOff()
			quorumPeer.start()
			c.world.RunFor(time.Second)
		}
		// The write counters expose some of these rollbacks too.
		quorumPeer.getProbe().Header.WriteCounters = nil
		c.world.RunFor(time.Second)
		c.world.Heal()
		rolledBack.durableDisk = backup
		rolledBack.start()
		c.world.RunFor(time.Minute)
		require.True(t, rolledBack.getProbe().HasAttested(quorumPeer.controller.member.GetReplicaID()))
		require.False(t, *rolledBack.getProbe().IsVerified)
	})
}

func TestOnlyAFreshEchoOfTheOnlyQuorumPeerEndsAnExclusion(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount                                              int
		isStale, isFromExcluded, isEarlier, isInForce, isEnded bool
	}{
		"fresh echo":                  {nodeCount: 3, isEnded: true},
		"echo to an earlier process":  {nodeCount: 3, isStale: true},
		"echo of the excluded":        {nodeCount: 3, isFromExcluded: true},
		"earlier withdrawal":          {nodeCount: 3, isEarlier: true},
		"withdrawal of a copied disk": {nodeCount: 3, isInForce: true},
		"one of two quorum peers":     {nodeCount: 5},
	} {
		t.Run(name, func(t *testing.T) {
			c := startHealthyCluster(t, 1, test.nodeCount)
			c.world.RunFor(3 * time.Second)
			c.killNodes(c.nodes[test.nodeCount/2+1:]...)
			e := c.nodes[0].getProbe()
			own := &e.Header.Exclusion
			require.NotZero(t, own.ExcludedID)
			own.Number, own.IsWithdrawn = own.Number+1, !test.isInForce
			envelope := &wire.RaftEnvelope{From: own.QuorumPeerID, Exclusions: []wire.Exclusion{own.Exclusion}}
			envelope.Exclusions[0].IsWithdrawn = true
			if test.isFromExcluded {
				envelope.From = own.ExcludedID
			}
			if test.isEarlier {
				envelope.Exclusions[0].Number--
			}
			e.HandleExclusions(envelope, !test.isStale)
			require.Equal(t, test.isEnded, own.ExcludedID == 0)
		})
	}
}

// A quorum peer that has lost its withdrawal must not take this replica's Raft messages as a confirmation of the earlier exclusion.
func TestRestartedReplicaPublishesTheEndOfItsEarlierExclusions(t *testing.T) {
	c, first, restarted, second := startClusterOfThree(t, 1)
	c.killNodes(first)
	earlier := restarted.getProbe().Header.Exclusion
	second.isDiskStalled = true
	first.start()
	c.world.RunFor(10 * time.Second)
	c.killNodes(second)
	require.True(t, c.world.RunUntil(time.Minute, func() bool {
		return restarted.getProbe().GetKnownExclusions()[earlier.ReplicaID].ExcludedID == earlier.QuorumPeerID
	}))
	require.True(t, slices.ContainsFunc(c.restartInIsolation(restarted).ListKnownExclusions(), func(known wire.Exclusion) bool {
		return known.ReplicaID == earlier.ReplicaID && known.Number >= earlier.Number && known.ExcludedID == 0
	}))
}

// The stalled quorum peer still publishes an exclusion that the other two have ended.
func TestNewReplicaAcceptsNoEndedExclusion(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startHealthyCluster(t, seed, 4)
		c.world.RunFor(3 * time.Second)
		followers := c.listFollowers()
		excluded, quorumPeer := followers[0], followers[1]
		added := c.listNodes(func(node *testNode) bool { return !node.hasReplica() })[0]
		leaving := c.listNodes(func(node *testNode) bool { return node != excluded && node != quorumPeer && node != added })[0]
		c.killNodes(excluded)
		require.True(t, c.hasExclusion())
		quorumPeer.isDiskStalled = true
		excluded.start()
		require.Positive(t, c.tryOpenWriter(leaving))
		c.runCommand(wire.Command{Action: wire.ActionLeave, Address: leaving.address})
		c.world.RunFor(30 * time.Second)
		require.True(t, added.hasReplica())
		c.killNodes(excluded)
		excluded.start()
		require.Positive(t, c.tryOpenWriter(added), "after the restart")
	})
}
