package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Only the newest names are forgettable, as when all older ones are open.
func TestForgettingVisitsABoundedNumberOfNamesInOneStep(t *testing.T) {
	c := startCluster(t, Config{})
	const maxVisitedCount = 4 * fence.MaxForgottenNames
	fences := c.fillWriterTable()
	require.Greater(t, len(fences), 2*maxVisitedCount)
	open, ended := fences[:len(fences)-10], fences[len(fences)-10:]
	var listedEpoch uint64
	for hasEnded, stepCount := false, 0; !hasEnded; stepCount++ {
		require.Less(t, stepCount, 10)
		visitedCount := 0
		hasEnded = c.nodes[1].replica.ForgetWriters(math.MaxUint64, func(fence record.Writer) bool {
			visitedCount++
			return fence.Epoch >= ended[0].Epoch
		}, func(firstEpoch, lastEpoch uint64) []record.Writer {
			require.Equal(t, listedEpoch, firstEpoch)
			listedEpoch = lastEpoch
			return nil
		})
		require.LessOrEqual(t, visitedCount, maxVisitedCount, "names visited in one step of the event loop")
	}
	require.NotZero(t, c.getWriterFence(1, open[len(open)-1].Name))
	require.Zero(t, c.getWriterFence(1, ended[0].Name)+c.getWriterFence(1, ended[len(ended)-1].Name))
	require.Equal(t, ended[len(ended)-1].Epoch, listedEpoch)
}
