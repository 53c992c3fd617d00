package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// In this seed, the periodic epoch checks of three relayed clients overlap, so that one is outstanding at every sample.
func TestConvergenceAcceptsOverlappingEpochChecks(t *testing.T) {
	t.Parallel()
	require.NoError(t, RunWithDeltas(27667, Options{}).Err)
}

func TestConvergenceReportsARequestThatIsNeverAnswered(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		zone := s.startWriter("zone")
		require.Empty(s.t, s.findDivergenceOrStuckRequest(s.Now()))
		// No request matches these replies, and the connections stay usable.
		observeSend := s.OnSend
		s.OnSend = func(from, to string, message wire.Message) {
			if reply, isReply := message.(*wire.FenceReply); isReply && to == zone.address {
				reply.RequestID = 0
			}
			observeSend(from, to, message)
		}
		zone.writer.CheckEpoch(func(error) {})
		require.Contains(s.t, s.findDivergenceOrStuckRequest(s.Now()), "outstanding requests")
		s.OnSend = observeSend
		zone.stop(losePower)
	})
}
