package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlannedMoveKeepsQuorumThroughAnyOneFailure(t *testing.T) {
	t.Parallel()
	var failureCount uint64
	for seed := uint64(9); seed < 600; seed += 10 {
		result := runScenario(drawSettings(seed), Options{}, func(c *cluster) {
			(&injector{cluster: c}).checkPlannedMove()
			c.checkConvergence(func() bool { return true })
		})
		require.NoError(t, result.Err, "seed %d", seed)
		failureCount += result.Counts[FailuresDuringMoves]
	}
	require.Greater(t, failureCount, uint64(40))
}
