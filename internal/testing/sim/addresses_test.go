package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func TestWriterOutlivesMoveOfAllNodes(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		owner, before := s.startWriter("owner"), s.ring
		s.saveThroughClient(owner, history.Put, s.key)
		var addresses []string
		for index := range s.machines {
			addresses = append(addresses, fmt.Sprintf("moved%d:1", index))
		}
		s.moveMachines(s.machines, addresses)
		for _, m := range s.machines {
			s.startNode(m)
		}
		s.requireFinalContent(s.saveThroughClient(owner, history.Put, s.key).Content)
		for _, member := range before.Nodes {
			require.Equal(s.t, member.DiskID, s.ring.FindNode(member.ID).DiskID)
			require.Equal(s.t, s.findMachineByID(member.ID).advertisedAddress, s.ring.FindNode(member.ID).Address)
		}
	})
}

// One node that answers under two names must not count as a quorum.
func TestStaleNameDoesNotCountOneNodeTwice(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		predecessor := s.startWriter("zone")
		s.isolateMachine(s.c)
		s.saveThroughClient(predecessor, history.Put, s.key)
		// The client keeps the connection on which it gets its first ring, so the name is stale before that.
		staleLookup := lookup{fmt.Sprint("c", len(s.clients)+1), s.b.address}
		s.staleLookups[staleLookup] = s.c
		successor := s.startClient()
		require.Equal(s.t, staleLookup, lookup{successor.address, s.b.address})
		s.requireThat("a ring", func() bool { return successor.session.GetRing() != nil })
		successor.session.Connect(s.getID(s.b))
		s.advanceTime(200 * millisecond)
		require.False(s.t, successor.session.IsConnected(s.getID(s.b)))
		clear(s.staleLookups)
		s.requireThat("a connection to the right node", func() bool { return successor.session.IsConnected(s.getID(s.b)) })
	})
}

func TestNeighborRefusesCopyOfConnectedNode(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		original := s.findMember(s.a)
		var reply wire.Message
		hello := &wire.PeerHello{ClusterID: s.ring.ClusterID, From: original.ID, To: s.getID(s.b), DiskID: original.DiskID, Address: "copy:1"}
		s.operator.sendRequest(s.b.address, hello, func(received wire.Message) { reply = received })
		s.requireThat("an answer", func() bool { return reply != nil })
		require.Equal(s.t, &wire.Refusal{Reason: fmt.Sprintf("node %d is connected from %s", original.ID, s.a.address)}, reply)
	})
}

// The leader's machine accepts the connections that the other two replicas mean for each other, and never refuses them.
func TestReplicasLeaveAConnectionToTheWrongPausedNode(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		isLeader := func(m *machine) bool { return m.node.GetController().GetStats().IsLeader }
		leader, followers := s.listMachines(isLeader)[0], s.listMachines(func(m *machine) bool { return !isLeader(m) })
		leader.process.Pause()
		s.staleLookups[lookup{followers[0].address, followers[1].address}] = leader
		followers[0].process.ResetConnections(followers[1].address)
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		clear(s.staleLookups)
		s.requireThat("a new leader", func() bool { return isLeader(followers[0]) || isLeader(followers[1]) })
		leader.process.Resume()
	})
}
