package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// recoverWithoutRaftEntries runs change while one follower receives no Raft message, and then recovers from that node alone.
// Without keepsHistory, the follower also receives no change of the writer history, and so has only the fences.
func (s *scenario) recoverWithoutRaftEntries(keepsHistory bool, change func()) {
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	survivor := s.listMachines(func(m *machine) bool { return m != s.findLeader() })[0]
	s.HoldMessages(func(_, to string, message wire.Message) bool {
		request, isInspect := message.(*wire.Inspect)
		return to == survivor.address && (message.Kind().IsRaft() || !keepsHistory && isInspect && len(request.WriterChanges) > 0)
	})
	change()
	for _, m := range s.machines {
		s.stopNode(m, losePower)
	}
	s.HoldMessages(nil)
	s.startNode(survivor)
	var result *wire.CommandReply
	s.operator.receiver = survivor
	s.operator.runCommand(wire.Command{Action: wire.ActionRecover}, func(reply *wire.CommandReply) { result = reply })
	s.requireThat("the recovery", func() bool { return result != nil })
	s.operator.receiver = nil
	for _, m := range s.listMachines(func(m *machine) bool { return m != survivor }) {
		s.replaceDisk(m, vfs.NewMemory())
		s.startNode(m)
	}
	s.waitUntilHealthy()
}

// openIfEpoch reports whether a new client can open the name "zone" at epoch.
func (s *scenario) openIfEpoch(epoch uint64) bool {
	cl := s.startClient()
	s.requireThat("a ring", func() bool { return cl.session.GetRing() != nil })
	cl.openWriter("zone", writer.Options{IsConditional: true, ExpectedEpoch: epoch}, func() {})
	s.requireThat("the end of the open", func() bool { return !cl.isOpening })
	return cl.writer != nil
}

func runWithAndWithoutHistory(t *testing.T, run func(s *scenario, keepsHistory bool)) {
	for name, keepsHistory := range map[string]bool{"history": true, "fences": false} {
		t.Run(name, func(t *testing.T) { runDirected(t, 3, func(s *scenario) { run(s, keepsHistory) }) })
	}
}

func TestOutdatedEpochFencesNoWriterWhoseOpenARecoveryLost(t *testing.T) {
	runWithAndWithoutHistory(t, func(s *scenario, keepsHistory bool) {
		outdatedEpoch := s.startWriter("zone").writer.GetIdentity().Epoch
		var successor *client
		s.recoverWithoutRaftEntries(keepsHistory, func() { successor = s.startWriter("zone") })
		require.False(s.t, s.openIfEpoch(outdatedEpoch))
		s.saveThroughClient(successor, history.Put, s.key)

		lostEpoch := successor.writer.GetIdentity().Epoch
		closeWriter(successor, "")
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		require.True(s.t, s.openIfEpoch(lostEpoch))
	})
}

// The close leaves the same fence as the successor in the test above.
func TestWriterWhoseCloseARecoveryLostReopens(t *testing.T) {
	runWithAndWithoutHistory(t, func(s *scenario, keepsHistory bool) {
		stopped := s.startWriter("zone")
		epoch := stopped.writer.GetIdentity().Epoch
		s.recoverWithoutRaftEntries(keepsHistory, func() {
			closeWriter(stopped, "")
			s.advanceTime(s.settings.node.Controller.DemoteAfter / 3)
		})
		fence, _ := s.a.node.GetReplica().GetWriterFence("zone")
		require.Equal(s.t, epoch+1, fence)
		require.True(s.t, s.openIfEpoch(epoch))
	})
}
