package storage

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// failFromOperation fails the I/O operation with the given number, and all later
// ones unless isSingle. It returns the count of operations so far.
func (h *harness) failFromOperation(number int, isSingle bool) *int {
	count := new(int)
	h.areReadErrorsExpected = true
	h.disk.SetFault(func(vfs.Operation, string) error {
		if *count++; *count == number || (*count > number && !isSingle) {
			return syscall.EIO
		}
		return nil
	})
	return count
}

func TestRandomMutationsAndCrashesMatchModel(t *testing.T) {
	var total Counters
	for seed := range testutil.GetSeedCount(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := startHarness(t, seed, getSmallConfig(seed))
			for range 12 {
				h.runWorkload(1 + h.random.IntN(400))
				h.checkContents()
				require.NoError(t, h.failure)
				stats := h.store.GetStats()
				total.MovedBytes += stats.MovedBytes
				total.CheckpointCount += stats.CheckpointCount
				total.RecycledSegmentCount += stats.RecycledSegmentCount
				h.runWorkload(h.random.IntN(10))
				if h.random.IntN(4) == 0 {
					h.closeStore()
					h.disk.Crash(0)
				} else {
					h.disk.SetFault(func(operation vfs.Operation, _ string) error {
						if operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory {
							return syscall.EIO
						}
						return nil
					})
					h.process.RunOutstandingWork()
					h.killProcess(h.random.IntN(3) == 0, h.random.Uint64N(8))
				}
				h.recoverStore()
			}
		})
	}
	testutil.SkipIfShort(t, "every seed for its coverage checks")
	require.Positive(t, total.MovedBytes)
	require.Positive(t, total.CheckpointCount)
	require.Positive(t, total.RecycledSegmentCount)
}

// TestCrashAtEachOperation stops a run at each I/O operation in turn, from the
// creation of the directory through checkpoints, cleaning and recycling. It then
// interrupts the recovery too, before the one that must succeed.
func TestCrashAtEachOperation(t *testing.T) {
	testutil.SkipIfShort(t, "a run for each operation")
	modes := []struct {
		name                          string
		seed                          uint64
		isTorn, isPowerKept, isSingle bool
	}{
		{name: "unsynced data dropped", seed: 0},
		{name: "unsynced data torn", seed: 12, isTorn: true},
		{name: "concurrent syncs torn", seed: 6, isTorn: true},
		{name: "process killed before the power loss", seed: 2, isTorn: true, isPowerKept: true},
		{name: "one failed operation", seed: 4, isTorn: true, isSingle: true},
	}
	for _, mode := range modes {
		t.Run(mode.name, func(t *testing.T) {
			t.Parallel()
			for number := 1; ; number++ {
				h := newHarness(t, mode.seed, getSmallConfig(mode.seed))
				count := h.failFromOperation(number, mode.isSingle)
				if h.openStore() == nil {
					h.runWorkload(300)
					h.world.RunFor(5 * time.Millisecond)
				}
				if *count < number {
					stats := h.store.GetStats()
					require.Positive(t, stats.MovedBytes)
					require.Positive(t, stats.RecycledSegmentCount)
					require.Greater(t, stats.CheckpointCount, int64(checkpointFileCount))
					t.Logf("crashed at each of %d operations", number-1)
					return
				}
				var crashSeed uint64
				if mode.isTorn {
					crashSeed = uint64(number)
				}
				h.process.RunOutstandingWork()
				h.killProcess(mode.isPowerKept, crashSeed)
				h.failFromOperation(1+number*7%60, false)
				if h.openStore() == nil {
					h.world.RunFor(5 * time.Millisecond)
				}
				h.killProcess(false, 2*crashSeed)
				h.recoverStore()
				h.runWorkload(15)
				h.killProcess(false, 3*crashSeed)
				h.recoverStore()
			}
		})
	}
}

func TestFailedSyncStopsStore(t *testing.T) {
	h := startHarness(t, 1, Config{SegmentBytes: 4096})
	h.world.RunFor(time.Second)
	h.failFromOperation(2, true)
	h.putValue("key", 10)
	h.store.Sync(func() { t.Error("Sync completed after a failed fsync") })
	h.world.RunFor(time.Second)
	require.ErrorIs(t, h.failure, syscall.EIO)

	h.putValue("key", 10)
	h.store.Sync(func() { t.Error("Sync completed on a stopped store") })
	h.world.RunFor(time.Second)
	require.Zero(t, h.store.GetDurable().Entry)
	require.ErrorIs(t, h.store.Close(), syscall.EIO)
}

// TestPowerLossAfterKillDuringSync kills the process in each sync of one kind, so
// that the next process starts from state that is visible but not durable.
func TestPowerLossAfterKillDuringSync(t *testing.T) {
	for operation, name := range map[vfs.Operation]string{vfs.OperationSync: "checkpoint", vfs.OperationSyncDirectory: "data"} {
		for number := 1; number <= 12; number++ {
			for _, mutationCount := range []int{1, 3, 6, 10, 15} {
				h, count := startHarness(t, 0, getSmallConfig(0)), 0
				h.disk.SetFault(func(actual vfs.Operation, path string) error {
					if actual == operation && strings.Contains(path, name) {
						if count++; count == number {
							return syscall.EIO
						}
					}
					return nil
				})
				h.runWorkload(2000)
				require.Error(t, h.failure)
				h.killProcess(true, 0)
				h.recoverStore()
				for range mutationCount {
					h.putValue("key", 300)
					h.waitUntilDurable()
				}
				h.killProcess(false, 0)
				h.recoverStore()
			}
		}
	}
}
