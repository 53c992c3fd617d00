package activity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/eventloop"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func newTestSampler() (*simnet.World, *Sampler) {
	world := simnet.NewWorld(simnet.Config{Seed: 1})
	return world, NewSampler(world.StartProcess("node"), func(eventloop.Connection) uint64 { return 1 })
}

func TestSamplesEstimateRatesAtAnyLoad(t *testing.T) {
	// The pattern repeats, which a fixed distance between samples would miss or exaggerate.
	keys := []string{"cold:0", "cold:1", "cold:2", "hot/{a}/x", "hot/{a}/x", "cold:3", "cold:4", "hot/{a}/x", "cold:5", "cold:6"}
	for _, rate := range []int{10, 2000, 1_000_000} {
		world, sampler := newTestSampler()
		for range 15 {
			world.After(time.Second, func() {})
			world.RunUntil(time.Second, func() bool { return false })
			for index := range rate {
				sampler.AddRecord(nil, keys[index%len(keys)], 100)
			}
			sampler.AdaptInterval()
		}
		samples := sampler.CopySamples()
		require.Less(t, len(samples), 3*samplesPerSecond*int(Window.Seconds()))
		report := Report{Clients: []Client{{ID: 1}}}
		report.AddSamples(samples, nil, Window, 1)
		require.Equal(t, "hot/{a}/x", string(report.Keys[0].Name))
		require.InEpsilon(t, 0.3*float64(rate), report.Keys[0].Writes, 0.15)
		require.InEpsilon(t, rate, report.Clients[0].Writes, 0.11)
		require.Equal(t, [][]byte{[]byte("cold:"), []byte("hot/"), []byte("hot/{a}")}, [][]byte{report.Prefixes[0].Name, report.Prefixes[1].Name, report.Prefixes[2].Name})
	}
}

func TestMergeCountsEachClientAndRangeOnce(t *testing.T) {
	low, high := RangeSize{ring.Span{Last: 99}, 1, 10}, RangeSize{ring.Span{First: 100, Last: ring.SlotCount - 1}, 2, 20}
	summary := MergeReports([]*Report{
		{
			Clients: []Client{{ID: 1, Writers: []string{"a"}, WatchedKeyCount: 3, WatchedPrefixCount: 1}},
			History: []Point{{Ranges: []RangeSize{low}}, {Load{SavedWritesPerSecond: 5, SaveP99: 2}, []RangeSize{low}}},
		},
		{
			Clients: []Client{{ID: 1, Writers: []string{"a", "b"}, WatchedKeyCount: 4, WatchedPrefixCount: 1}, {ID: 2, Lag: time.Second}},
			History: []Point{{Load{SavedWritesPerSecond: 6, SaveP99: 1}, []RangeSize{high, low}}},
		},
	})
	require.Equal(t, []Client{{ID: 2, Writers: []string{}, Lag: time.Second}, {ID: 1, Writers: []string{"a", "b"}, WatchedKeyCount: 7, WatchedPrefixCount: 1}}, summary.Clients)
	require.False(t, summary.History[0].HasSize)
	require.Equal(t, ClusterPoint{Load{SavedWritesPerSecond: 11, SaveP99: 2}, 3, 30, true}, summary.History[1])
}

// BenchmarkAddRecord is the cost for each write at a million writes a second.
func BenchmarkAddRecord(b *testing.B) {
	_, sampler := newTestSampler()
	for count := 1; b.Loop(); count++ {
		if sampler.AddRecord(nil, "player/12345/position", 300); count%1_000_000 == 0 {
			sampler.AdaptInterval()
		}
	}
}
