package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// In each seed one of four nodes lags for seconds while the load is at the cluster's capacity. In the last two it has other hardware.
func TestSaturatedLinksOfEqualNodesDemoteNoNode(t *testing.T) {
	testutil.SkipIfShort(t, "many simulated overloads")
	t.Parallel()
	for _, seed := range []uint64{73000144, 73000184, 1484, 1413, 1415, 1453, 1335, 1209, 1305} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.NoError(t, RunOverload(seed, Options{}).Err)
		})
	}
}

// The first of four nodes has flushes of 400 ms, and rightly loses its votes just before the spike.
func TestSpikeBesideTheSparesOfASlowNodeKeepsItsRate(t *testing.T) {
	testutil.SkipIfShort(t, "many seeds to find its expected failure")
	t.Parallel()
	const maxSeedCount = 20
	_, load := drawOverloadSettings(1099)
	var err error
	for seed := uint64(1099); seed < 1099+maxSeedCount && err == nil; seed++ {
		drawn, _ := drawOverloadSettings(seed)
		drawn.nodeCount = len(load.hardware)
		err = runOverload(drawn, load, Options{}).Err
	}
	knownissue.Expect(t, "the spike saved", func(t require.TestingT) { require.NoError(t, err) })
}

// The first of four nodes has a link of 8 Mbit/s, and keeps its votes under the base load. Only some seeds demote it in the spike.
func TestSpikeDemotesNoNodeThatCarriesTheBaseLoad(t *testing.T) {
	testutil.SkipIfShort(t, "many seeds to find its expected failure")
	t.Parallel()
	const firstSeed, maxSeedCount, symptom = 1044, 40, "the ring changed"
	drawn, load := drawOverloadSettings(1040)
	load.hardware[0].LinkBytesPerSecond = 8_000_000 / 8
	var err error
	for seed := uint64(firstSeed); seed < firstSeed+maxSeedCount && !strings.Contains(fmt.Sprint(err), symptom); seed++ {
		drawn.world.Seed = seed
		err = runOverload(drawn, load, Options{}).Err
	}
	knownissue.Expect(t, symptom, func(t require.TestingT) { require.NoError(t, err) })
}
