package sim

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithDeltasKeepEveryPromise(t *testing.T) {
	const groupCount, seedsPerGroup = 4, 25
	var mutex sync.Mutex
	var counts Counts
	t.Run("seeds", func(t *testing.T) {
		for group := range uint64(groupCount) {
			t.Run(fmt.Sprint(group), func(t *testing.T) {
				t.Parallel()
				for seed := 1 + group*seedsPerGroup; seed <= (group+1)*seedsPerGroup; seed++ {
					result := RunWithDeltas(seed, Options{})
					require.NoError(t, result.Err, "go run ./internal/testing/sim/cmd/ringkv-sim -deltas -replay %d", seed)
					mutex.Lock()
					counts.Add(&result.Counts)
					mutex.Unlock()
				}
			})
		}
	})
	for _, counter := range []Counter{DeltaWrites, DeltaChanges, MissingAnchors, Recoveries, Resyncs, Handoffs, Expiries, Backups, Commits, RelayFaults} {
		require.Positive(t, counts[counter], "no seed had any %s", counter)
	}
}
