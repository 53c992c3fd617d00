package standby

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestErrorAdvisesAPromotionOnlyAtAWholeCut(t *testing.T) {
	for _, cause := range []error{&archive.RecoveredError{Incarnation: 9}, archive.ErrCursorExpired} {
		require.ErrorContains(t, explainError(cause, wire.StandbyProgress{AppliedSequence: 2, StartedSequence: 2}), "promote")
		require.NotContains(t, explainError(cause, wire.StandbyProgress{AppliedSequence: 2, StartedSequence: 3}).Error(), "promote")
	}
}

func TestPromotionWaitsForTwiceTheSpacingOfTheLastCuts(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		gaps []time.Duration
		// expected is zero for a refusal.
		expected time.Duration
	}{
		{nil, minQuietDuration},
		{[]time.Duration{second / 2, second / 2, time.Hour}, minQuietDuration},
		{[]time.Duration{10 * second, 10 * second, second}, 20 * second},
		{[]time.Duration{second, second, second, second, time.Hour, time.Hour, time.Hour}, 0},
	} {
		a, cutTime := newTestArchive(t), time.Now()
		for _, gap := range append([]time.Duration{0}, test.gaps...) {
			cutTime = cutTime.Add(gap)
			_, err := a.publisher.Publish(t.Context(), archive.Draft{Time: cutTime})
			require.NoError(t, err)
		}
		if test.expected == 0 {
			require.ErrorContains(t, awaitLastCut(t.Context(), a.Archive, false), "--force")
			require.NoError(t, awaitLastCut(t.Context(), a.Archive, true))
			continue
		}
		actual, err := getQuietDuration(t.Context(), a.Archive, a.publisher.GetLastCut().Sequence)
		require.NoError(t, err)
		require.Equal(t, test.expected, actual)
	}
}
