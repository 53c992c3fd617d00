package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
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

// A is a learner with every write, B returns on a snapshot from before the delete, and C is lost.
func TestRecoveryBesideACompleteLearnerRevivesNoKey(t *testing.T) {
	t.Parallel()
	liveCopyCount := 0
	require.NoError(t, runScenario(drawDirectedSettings(1, 5), Options{}, func(c *cluster) {
		voters := c.listVoters(c.settings.keys[0])
		s := &scenario{cluster: c, t: t, key: c.settings.keys[0], a: voters[0], b: voters[1], c: voters[2]}
		_, next := s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		backup := snapshot{contents: s.b.disk.Clone()}
		s.saveWrite(s.b, firstWriter, history.Delete, next)
		s.awaitPurge(voters...)
		runCommand := func(command wire.Command) (result *wire.CommandReply) {
			s.operator.runCommand(command, func(reply *wire.CommandReply) { result = reply })
			s.requireThat("the reply to "+string(command.Action), func() bool { return result != nil })
			return result
		}
		runCommand(wire.Command{Action: wire.ActionStartMaintenance, Address: s.a.address})
		require.Zero(t, s.countLiveCopies())
		s.stopNode(s.c, losePower)
		s.replaceDisk(s.b, backup.restoreContents())
		s.startNode(s.b)
		s.advanceTime(6 * s.settings.node.Controller.DemoteAfter)
		require.NotEmpty(t, runCommand(wire.Command{Action: wire.ActionRecover}).Recovered)
		s.startNode(s.c)
		runCommand(wire.Command{Action: wire.ActionStopMaintenance, Address: s.a.address})
		s.waitUntilHealthy()
		liveCopyCount = s.countLiveCopies()
	}).Err)
	require.Zero(t, liveCopyCount, "copies of the deleted key")
}
