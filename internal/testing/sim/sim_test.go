package sim

import (
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestSeedsKeepEveryPromise(t *testing.T) {
	const groupCount, seedsPerGroup = 8, 50
	var mutex sync.Mutex
	var counts Counts
	t.Run("seeds", func(t *testing.T) {
		for group := range uint64(groupCount) {
			firstSeed := 1 + group*seedsPerGroup
			t.Run(fmt.Sprint(firstSeed), func(t *testing.T) {
				t.Parallel()
				for seed := firstSeed; seed < firstSeed+testutil.GetSeedCount(seedsPerGroup); seed++ {
					result := Run(seed, Options{})
					require.NoError(t, result.Err, "go run ./internal/testing/sim/cmd/ringkv-sim -replay %d", seed)
					mutex.Lock()
					counts.Add(&result.Counts)
					mutex.Unlock()
				}
			})
		}
	})
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	for _, counter := range []Counter{
		SavedWrites, UnknownWrites, Takeovers, Recoveries, Purges, DroppedKeys, Handoffs, Replacements, DiskLosses, Backups, ResumedBackups, ContinuedBackups, IncompleteCuts,
		Transfers, AddressChanges, OutageRollbacks, UnmountedStarts, AvailabilityChecks, FailuresDuringMoves, RefusedFormerOwners, AcquisitionsAtOrigin,
		ArchivedCuts, ArchiveResyncs, CheckedAcknowledgements, SplitUpdates, WholeSlots,
	} {
		require.Positive(t, counts[counter], "no seed had any %s", counter)
	}
}

// No seed of TestSeedsKeepEveryPromise has a pass time.
func TestSeedsWithAPassTimeKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := uint64(4001); seed <= 4000+testutil.GetSeedCount(40); seed++ {
		drawn := drawSettings(seed)
		require.Positive(t, drawn.node.PassTimePerClient)
		require.NoError(t, Run(seed, Options{}).Err, "go run ./internal/testing/sim/cmd/ringkv-sim -replay %d", seed)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for seed := uint64(1001); seed <= 1000+testutil.GetSeedCount(30); seed++ {
		first, replay := Run(seed, Options{}), Run(seed, Options{Log: io.Discard, LogsMessages: seed%10 == 0})
		require.Equal(t, first.TraceHash, replay.TraceHash, "seed %d", seed)
		require.Equal(t, first.Counts, replay.Counts, "seed %d", seed)
	}
}
