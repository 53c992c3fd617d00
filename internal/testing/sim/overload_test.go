package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestOverloadOnFiniteHardwareEndsWithItsCause(t *testing.T) {
	testutil.SkipIfShort(t, "many simulated overloads")
	t.Parallel()
	// The seeds past the contiguous range once showed a window, a limit, a demotion or a message size that did not fit slow hardware.
	seeds := []uint64{22, 48, 68, 132, 192, 199, 361, 419, 446, 462, 1040, 1045}
	for seed := range uint64(20) {
		seeds = append(seeds, seed+1)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, RunOverload(seed, Options{}).Err, "go run ./internal/testing/sim/cmd/ringkv-sim -overload -replay %d", seed)
		})
	}
}

func TestDisksThatBecomeSlowDelayWritesOnlyByTheirSyncs(t *testing.T) {
	t.Parallel()
	const syncTime = 400 * millisecond
	runSlowDiskScenario(t, 3, func(c *cluster) {
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 6000}
		for index := range 20 {
			load.writers = append(load.writers, c.startLoadWriter(fmt.Sprint("zone", index), 1000, 1000))
		}
		load.runTick()
		c.advanceTime(2 * time.Second)
		for _, m := range c.machines {
			m.process.Hardware.SyncTime = syncTime
		}
		for _, maxLatency := range []time.Duration{7 * syncTime, 3 * syncTime} {
			c.advanceTime(14 * syncTime)
			for _, w := range load.writers {
				assert.Less(t, w.maxLatency, maxLatency, "simulated time")
				w.maxLatency = 0
			}
		}
	})
}
