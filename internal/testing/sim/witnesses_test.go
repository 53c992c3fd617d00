package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// The restarted replica waits for a witness, but its exclusion makes the cluster refuse the recovery without data loss.
func TestOperatorStartsAnIncarnationIfAReplicaRestartsWithoutItsPartner(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		created, _ := s.createKey()
		s.requireThat("three controller replicas", func() bool { return len(s.ring.Controllers) == ring.ReplicaCount })
		replicas := s.listMachines(func(m *machine) bool { return slices.Contains(s.ring.Controllers, s.getID(m)) })
		restarted, partner, excluded := replicas[0], replicas[1], replicas[2]
		s.stopNode(excluded, killProcess)
		s.requireThat("the exclusion", func() bool {
			return s.hasAgreed(restarted.address, partner.address) && s.hasAgreed(partner.address, restarted.address)
		})
		s.stopNode(partner, losePower)
		partner.isRetired = true
		s.stopNode(restarted, losePower)
		s.startNodesExcept(partner)
		firstIncarnation, faults := s.ring.Incarnation, &injector{cluster: s.cluster}
		faults.followStatusAdvice()
		s.requireThat("a resumed incarnation", func() bool { return s.ring.Incarnation > firstIncarnation && faults.hasEnded() })
		require.Empty(s.t, s.recoveredSpans)
		s.requireFinalContent(created.Content)
	})
}
