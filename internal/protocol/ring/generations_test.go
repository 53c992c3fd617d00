package ring

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryThatMissedEveryImportPassesAllOfTheirGenerations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var known Standby
	for range 10 {
		lost, importCount := known, 0
		for ; ; importCount++ {
			distance, err := lost.DrawImportDistance(1<<36, random.Uint64())
			if err != nil {
				require.ErrorContains(t, err, "no room for another")
				break
			}
			lost.FirstGeneration += distance
		}
		require.Greater(t, importCount, 1500)
		firstReserved := lost.FirstGeneration/generationBlockSize*generationBlockSize + reserveOffset
		require.True(t, IsReservedGeneration(firstReserved) && !IsReservedGeneration(firstReserved-1))
		require.GreaterOrEqual(t, firstReserved-lost.FirstGeneration, uint64(1<<47))
		for _, randomNumber := range []uint64{0, math.MaxUint64} {
			recovered, err := known.DrawRecoveredGeneration(randomNumber)
			require.NoError(t, err)
			require.GreaterOrEqual(t, recovered, firstReserved+1<<47)
			require.Greater(t, known.FirstGeneration+GenerationStep, firstReserved+1<<47)
		}
		known.FirstGeneration, _ = known.DrawRecoveredGeneration(random.Uint64())
	}
}
