package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// checkImpairedVoterIsReplaced has a second voter crash after impair has hit one of a and b, which keeps reaching the controller.
func checkImpairedVoterIsReplaced(t *testing.T, impair func(s *scenario)) {
	runDirected(t, 7, func(s *scenario) {
		owner := s.startWriter("owner")
		impair(s)
		s.saveThroughClient(owner, history.Put, s.key)
		isReplaced := func(member ring.Node) bool { return member.State == ring.NodeReplaced }
		s.requireThat("a replacement", func() bool {
			return slices.ContainsFunc(s.ring.Nodes, isReplaced) && slices.Equal(s.getRange().Voters, s.getRange().Target) && !s.getRange().IsChanging()
		})
		require.False(s.t, s.getRange().HasVoter(s.getID(s.a)) && s.getRange().HasVoter(s.getID(s.b)))
		s.advanceTime(3 * s.settings.node.Controller.DemoteAfter)
		require.Len(s.t, slices.DeleteFunc(slices.Clone(s.ring.Nodes), func(member ring.Node) bool { return member.State == ring.NodeUp }), 1,
			"exactly one node is replaced, and does not take back its arc")

		s.stopNode(s.listVoters(s.key)[0], killProcess)
		s.saveThroughClient(owner, history.Put, s.key)
		s.stopNode(s.a, losePower)
	})
}

// cutFromPeers stops every message between m and others, except for the messages of the controller's sessions and Raft group.
func (s *scenario) cutFromPeers(m *machine, others ...string) {
	s.HoldMessages(func(from, to string, message wire.Message) bool {
		_, isProbeReply := message.(*wire.InspectReply)
		return (from == m.address && slices.Contains(others, to) || to == m.address && slices.Contains(others, from)) &&
			(isProbeReply || message.Kind().IsReplication())
	})
}

func TestVoterWithHungDiskIsReplaced(t *testing.T) {
	checkImpairedVoterIsReplaced(t, func(s *scenario) { s.a.process.ExtraBlockingDelay = time.Hour })
}

func TestVoterCutOffFromItsNeighborsIsReplaced(t *testing.T) {
	checkImpairedVoterIsReplaced(t, func(s *scenario) { s.cutFromPeers(s.a, s.listAddresses()...) })
}

func TestOneEndOfCutLinkIsReplaced(t *testing.T) {
	checkImpairedVoterIsReplaced(t, func(s *scenario) { s.cutFromPeers(s.a, s.b.address) })
}

// New connections work until their first large message, as on a path with a wrong MTU.
func TestVoterWhoseLargePacketsAreLostIsReplaced(t *testing.T) {
	checkImpairedVoterIsReplaced(t, func(s *scenario) {
		var codec wire.Codec
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			isOnLink := from == s.a.address && to == s.b.address || from == s.b.address && to == s.a.address
			_, isRaft := message.(*wire.RaftEnvelope)
			_, isProbe := message.(*wire.Inspect)
			return isOnLink && !isRaft && (message.Kind() == new(wire.PullReply).Kind() || isProbe && len(codec.Encode(nil, message)) > 1400)
		})
	})
}

// The successors cannot connect to the member either, which must demote none of them.
func TestVoterThatAcceptsNoConnectionIsReplaced(t *testing.T) {
	runDirected(t, 7, func(s *scenario) {
		owner := s.startWriter("owner")
		resolveAddress := s.ResolveAddress
		s.ResolveAddress = func(_, address string) string {
			if address == s.a.address {
				return "unused:1"
			}
			return address
		}
		require.False(s.t, s.RunUntil(4*s.settings.node.Controller.ReplaceAfter, func() bool {
			return slices.ContainsFunc(s.ring.Nodes, func(member ring.Node) bool { return member.Address != s.a.address && member.State != ring.NodeUp })
		}), "another node counts as down")
		for _, current := range s.ring.Ranges {
			require.Equal(s.t, current.Target, current.Voters)
			require.False(s.t, current.HasVoter(s.getID(s.a)))
		}
		s.saveThroughClient(owner, history.Put, s.key)
		s.ResolveAddress = resolveAddress
	})
}

// A simulated connection has no handshake, so the test delays each probe by the three round trips of a link with 200 ms each way.
func TestRestartedNodeVotesAgainOverASlowLink(t *testing.T) {
	t.Parallel()
	runSlowDiskScenario(t, 3, func(c *cluster) {
		c.stopNode(c.machines[2], killProcess)
		c.advanceTime(10 * time.Second)
		isProbe := func(message wire.Message) bool {
			request, isInspect := message.(*wire.Inspect)
			return isInspect && request.Padding != ""
		}
		sentAt := map[[2]string]time.Duration{}
		c.OnSend = func(from, to string, message wire.Message) {
			if isProbe(message) {
				sentAt[[2]string{from, to}] = c.Now()
			}
		}
		c.startNode(c.machines[2])
		for range 300 {
			c.HoldMessages(func(from, to string, message wire.Message) bool {
				return isProbe(message) && c.Now()-sentAt[[2]string{from, to}] < 1200*millisecond
			})
			c.advanceTime(100 * millisecond)
		}
		for _, current := range c.machines[0].node.GetRing().Ranges {
			require.Len(t, current.Voters, ring.ReplicaCount)
		}
	})
}

// hasSpareAfterVoterCrash stops one rack, kills one of a range's two voters, and reports whether a spare votes within a minute.
// If isCutFromLeader, the other voter loses its link to the controller leader at the time of the kill.
func hasSpareAfterVoterCrash(t *testing.T, isCutFromLeader bool) (hasSpare bool) {
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 9, rackCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 1<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		leader := (&scenario{cluster: c}).findLeader()
		stoppedRack := c.listMachines(func(m *machine) bool { return m.rack != leader.rack })[0].rack
		for _, m := range c.listMachines(func(m *machine) bool { return m.rack == stoppedRack }) {
			c.stopNode(m, killProcess)
		}
		c.advanceTime(35 * time.Second)
		degraded := c.ring.Ranges[slices.IndexFunc(c.ring.Ranges, func(current ring.Range) bool { return !current.HasVoter(c.findMember(leader).ID) })]
		require.Len(t, degraded.Voters, ring.QuorumSize)
		if isCutFromLeader {
			c.Partition([]string{c.findMachineByID(degraded.Voters[0]).address}, []string{leader.address})
		}
		c.stopNode(c.findMachineByID(degraded.Voters[1]), killProcess)
		deadline := c.Now() + time.Minute
		if isCutFromLeader {
			c.waitUntil("the silence of the last voter", func() bool { return c.ring.FindNode(degraded.Voters[0]).State == ring.NodeDown })
		}
		require.True(t, leader.node.GetController().GetStats().IsLeader)
		hasSpare = c.RunUntil(deadline-c.Now(), func() bool {
			return slices.ContainsFunc(c.ring.FindRange(degraded.First).Voters, func(id ring.NodeID) bool { return !degraded.HasVoter(id) })
		})
		require.Equal(t, !isCutFromLeader, leader.node.GetController().GetStats().IsLeader)
	}).Err)
	return hasSpare
}

func TestLastVoterCutOffFromTheLeaderGetsSpare(t *testing.T) {
	t.Parallel()
	require.True(t, hasSpareAfterVoterCrash(t, false))
	require.True(t, hasSpareAfterVoterCrash(t, true), "no spare votes")
}

func TestTwoRestartedVotersResumeWithoutTheirLink(t *testing.T) {
	t.Parallel()
	countWaitingNodes := func(isLinkDown bool) (waitingCount int) {
		require.NoError(t, runScenario(drawDirectedSettings(1, 3), Options{}, func(c *cluster) {
			s := &scenario{cluster: c, t: t, key: c.settings.keys[0], a: c.machines[0], b: c.machines[1], c: c.machines[2]}
			s.createKey()
			s.advanceTime(s.settings.node.Controller.DemoteAfter)
			s.stopNode(s.a, killProcess)
			s.requireThat("the removal of a voter", func() bool { return len(c.listVoters(s.key)) == ring.QuorumSize })
			s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
			s.stopNode(s.b, killProcess)
			s.stopNode(s.c, killProcess)
			if isLinkDown {
				s.Partition([]string{s.b.address}, []string{s.c.address})
			}
			for _, m := range s.machines {
				s.startNode(m)
			}
			s.advanceTime(10 * s.settings.node.Controller.DemoteAfter)
			for _, m := range s.machines {
				waitingCount += min(1, len(m.node.GetReport().DiskWaits))
			}
			s.saveWrite(s.a, firstWriter, history.Put, s.acquireVersion(s.a, firstWriter))
			s.Heal()
			s.waitUntilHealthy()
		}).Err)
		return waitingCount
	}
	require.Zero(t, countWaitingNodes(false))
	require.Zero(t, countWaitingNodes(true), "voters wait for each other")
}
