package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/history"
)

func TestReleaseIsRepeatedAfterThePrecedingValueExpiredAndWasPurged(t *testing.T) {
	runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 100*millisecond)
		s.holdWrites(owner)
		release := owner.submitWrite(history.Release, s.key, 0)
		s.advanceTime(millisecond)
		owner.process.Pause()
		s.awaitPurge(s.a, s.b, s.c)
		owner.process.Resume()
		s.loseReplies(owner)
		require.Equal(s.t, history.Saved, s.awaitOutcome(release))
	})
}
