package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// measureOutage fails one voter of a key, and a second once isDue accepts the key's range and the first's ID. It returns the simulated time
// until the next write is saved. The timeouts are the production defaults, and the range is so small that its copy takes no time.
func measureOutage(t *testing.T, seed uint64, mode stopMode, replaceAfter time.Duration, isDue func(*ring.Range, ring.NodeID) bool) (outage time.Duration) {
	const key = "key"
	drawn := settings{world: simnet.Config{Seed: seed}, nodeCount: 8, keys: []string{key}, maxPaddingBytes: 1}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter, drawn.node.Controller.ReplaceAfter = 1<<20, 3*time.Second, replaceAfter
	result := runScenario(drawn, Options{}, func(c *cluster) {
		owner, voters := c.startWriter("owner"), slices.Repeat(c.listVoters(key), 2)[seed%3:]
		c.saveProbe(owner, key, "at the start")
		c.advanceTime(drawDuration(c.random, 0, time.Second))
		c.stopNode(voters[0], mode)
		c.waitUntil("the time of the second failure", func() bool { return isDue(c.ring.FindRange(ring.HashKey(key)), c.findMember(voters[0]).ID) })
		c.stopNode(voters[1], mode)
		start, write := c.Now(), owner.submitWrite(history.Put, key, 0)
		c.waitUntil("a write after the second failure", func() bool { return write.Outcome == history.Saved })
		outage = c.Now() - start
	})
	require.NoError(t, result.Err)
	return outage
}

func TestSecondFailureStopsRangeOnlyBriefly(t *testing.T) {
	t.Parallel()
	hasTwoVoters := func(current *ring.Range, _ ring.NodeID) bool {
		return len(current.Voters) == ring.QuorumSize && !current.IsChanging()
	}
	isCopying := func(current *ring.Range, failed ring.NodeID) bool {
		return len(current.Voters) == ring.QuorumSize && len(current.Learners) > 0 && !slices.Contains(current.Learners, failed)
	}
	for _, test := range []struct {
		name                         string
		replaceAfter, powerLossLimit time.Duration
		isDue                        func(*ring.Range, ring.NodeID) bool
	}{{"before the replacement", time.Hour, 4 * time.Second, hasTwoVoters}, {"during the copy", 5 * time.Second, 2 * time.Second, isCopying}} {
		for _, mode := range []stopMode{killProcess, losePower} {
			var outages []time.Duration
			for seed := uint64(1); seed <= testutil.GetSeedCount(12); seed++ {
				outages = append(outages, measureOutage(t, seed, mode, test.replaceAfter, test.isDue).Round(10*millisecond))
			}
			slices.Sort(outages)
			t.Logf("%s %s: %v", mode, test.name, outages)
			require.Less(t, slices.Max(outages), map[stopMode]time.Duration{killProcess: time.Second, losePower: test.powerLossLimit}[mode])
		}
	}
}
