package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/wire"
)

// The operator is cut off together with a node that holds no copy of the key, and recovers there.
func TestAbandonedNodesKeepTheirData(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		owner := s.startWriter("owner")
		s.saveThroughClient(owner, history.Put, s.key)
		isolated := s.listMachines(func(m *machine) bool { return m != s.a && m != s.b && m != s.c })[0]
		others := s.listMachines(func(m *machine) bool { return m != isolated })
		s.isolateMachine(isolated)
		for _, cl := range s.listClients() {
			s.Partition([]string{cl.address}, []string{isolated.address})
		}
		for _, m := range others {
			s.Partition([]string{m.address}, []string{"operator"})
		}
		// The checks follow the ring of the side that has kept its leader.
		s.ignoredMachine = isolated
		var result *wire.CommandReply
		s.operator.receiver = isolated
		s.operator.runCommand(wire.Command{Action: wire.ActionRecover}, func(reply *wire.CommandReply) { result = reply })
		s.requireThat("the recovery", func() bool { return result != nil })
		require.Len(s.t, result.AbandonedAddresses, len(others))
		s.operator.receiver = nil
		saved := s.saveThroughClient(owner, history.Put, s.key)

		s.Heal()
		s.requireThat("the stop of the recovered node", func() bool { return !isolated.isRunning() })
		s.requireThat("its start with an empty disk", isolated.isRunning)
		s.ignoredMachine = nil
		s.requireFinalContent(saved.Content)
	})
}

// The other lost machine answers nothing, so the returning node waits for it before it exits.
func TestAbandonedNodeRefusesClientsUntilItExits(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		s.stopNode(s.a, losePower)
		s.stopNode(s.b, losePower)
		s.isolateMachine(s.b)
		var result *wire.CommandReply
		s.operator.receiver = s.c
		s.operator.runCommand(wire.Command{Action: wire.ActionRecover}, func(reply *wire.CommandReply) { result = reply })
		s.requireThat("the recovery", func() bool { return result != nil })
		s.operator.receiver = nil

		s.startNode(s.a)
		var replies []wire.Message
		connection := s.operator.process.Dial(s.a.address, &eventloop.HandlerFuncs{
			OnMessage: func(message wire.Message) { replies = append(replies, message) }, OnClose: func(error) {},
		})
		connection.Send(&wire.Hello{ClientID: 1})
		s.requireThat("the refusal of the open connection", func() bool {
			return slices.ContainsFunc(replies, eventloop.IsType[*wire.Refusal]) || !s.a.isRunning()
		})
		require.True(s.t, s.a.isRunning(), "the node served the connection until its exit")
		var reply wire.Message
		s.operator.sendRequest(s.a.address, &wire.Hello{ClientID: 2}, func(message wire.Message) { reply = message })
		s.requireThat("the exit of the abandoned node", func() bool { return !s.a.isRunning() })
		require.IsType(s.t, &wire.Refusal{}, reply)
	})
}
