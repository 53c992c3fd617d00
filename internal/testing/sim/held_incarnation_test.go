package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// Until the resume, only the lost node serves the client. It has no ring of the new incarnation, with which to explain a fence.
func TestLostNodeLearnsNoFenceOfTheHeldIncarnation(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone := s.startLeasedWriter("zone")
		ended := zone.writer
		s.saveThroughClient(zone, history.Put, s.key)
		s.stopNode(s.c, killProcess)
		request := s.recoverWithout(true, s.c)
		s.startNode(s.c)
		s.advanceTime(4 * testLease)
		require.False(s.t, s.isFencedAt(s.c, ended.GetIdentity()))

		s.destroyMachine(s.c)
		s.resumeAfter(request, false)
		s.requireThat("the end of the writer", ended.IsStopped)
		require.ErrorIs(s.t, ended.Err(), writer.ErrRecovered)
	})
}
