package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The controller marks a replaced node as up before it assigns ranges to it.
func TestReplacedNodeIsReadyOnlyOnceItVotesAgain(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		m := s.machines[4]
		id := s.getID(m)
		s.isolateMachine(m)
		s.requireThat("the replacement", func() bool { return s.ring.FindNode(id).State == ring.NodeReplaced })
		s.advanceTime(3000 * millisecond)
		s.Heal()
		s.requireThat("the readiness", m.node.IsReady)
		require.NotEmpty(s.t, m.node.GetReplica().GetRangeStatuses(), "node %d is ready without a range", id)
	})
}
