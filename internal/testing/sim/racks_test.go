package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startRackRun has 6 nodes and 6 clients in 3 racks. Client cN is in rack N%3, and watches the keys of the next 3 clients.
func startRackRun(t *testing.T, getDistance func(from, to string) time.Duration) *latencyRun {
	return startLatencyRun(t, latencySettings{
		nodeCount: 6, rackCount: 3, clientCount: 6, watchedClientCount: 3, keysPerClient: 50, valueBytes: 100, writesPerSecond: 600,
		prefersRacks: true, getDistance: getDistance,
	})
}

// measureCrossRackShare runs for duration, with a plain read by each client every 10 ms. It returns the share of the clients'
// writes, reads and batches that crossed racks.
func (r *latencyRun) measureCrossRackShare(duration time.Duration) float64 {
	racks := map[string]string{}
	for _, m := range r.machines {
		racks[m.address] = m.rack
	}
	for index, address := range r.addresses {
		racks[address] = fmt.Sprint("rack-", index%3)
	}
	var totalCount, crossingCount float64
	r.OnSend = func(from, to string, message wire.Message) {
		switch message.(type) {
		case *wire.Write, *wire.Prepare, *wire.Read, *wire.FeedBatch:
			if slices.Contains(r.addresses, from) || slices.Contains(r.addresses, to) {
				if totalCount++; racks[from] != racks[to] {
					crossingCount++
				}
			}
		}
	}
	for end := r.Now() + duration; r.Now() < end; r.advanceTime(10 * millisecond) {
		for _, reader := range r.readers {
			reader.Get([]string{pickElement(r.random, r.keys...).name}, func(_ []view.Item, err error) { require.NoError(r.t, err) })
		}
	}
	r.OnSend = nil
	return crossingCount / totalCount
}

func TestClientsLeaveTheirRackOnlyDuringAFault(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*latencyRun, *machine) (heal func()){
		"pause": func(_ *latencyRun, m *machine) func() { m.process.Pause(); return m.process.Resume },
		"slow link": func(_ *latencyRun, m *machine) func() {
			m.process.Hardware.LinkDelay.Minimum = 40 * millisecond
			return func() { m.process.Hardware.LinkDelay.Minimum = 0 }
		},
		"rack cut off": func(r *latencyRun, m *machine) func() { r.isolateRack(m.rack); return r.Heal },
	} {
		t.Run(name, func(t *testing.T) {
			r := startRackRun(t, nil)
			require.Less(t, r.measureCrossRackShare(2*time.Second), 0.005)
			placement, start := r.machines[0].node.GetRing(), r.Now()
			heal := injectFault(r, r.machines[1])
			require.Greater(t, r.measureCrossRackShare(5*time.Second), 0.1)
			heal()
			r.advanceTime(15 * time.Second)
			require.Less(t, r.measureCrossRackShare(2*time.Second), 0.005)
			r.finish()
			for second := range 20 {
				require.Less(t, r.computeWorstP99(placement, start+time.Duration(second)*time.Second), maxFaultP99, "second %d", second)
			}
		})
	}
}

// With 6 nodes in 3 racks, all sources of a client are in one rack, even if it prefers none.
func TestViewsLeaveASilentRackAsFastAsASilentNode(t *testing.T) {
	t.Parallel()
	for _, prefersRacks := range []bool{false, true} {
		r := startLatencyRun(t, latencySettings{
			nodeCount: 6, rackCount: 3, clientCount: 9, watchedClientCount: 3, keysPerClient: 50, valueBytes: 100, writesPerSecond: 600, prefersRacks: prefersRacks,
		})
		placement, start := r.machines[0].node.GetRing(), r.Now()
		r.isolateRack("rack-1")
		r.advanceTime(time.Second)
		r.finish()
		require.Less(t, r.computeWorstP99(placement, start), 80*millisecond, "prefersRacks: %v", prefersRacks)
	}
}

// computeP99 returns the p99 of the time until a write from start on is visible, for the keys that isIncluded accepts.
func (r *latencyRun) computeP99(start time.Duration, isIncluded func(key string, subscriber int) bool) time.Duration {
	var latencies []time.Duration
	for _, sample := range r.samples {
		if sample.writeTime >= start && isIncluded(sample.key.name, sample.subscriber) {
			latencies = append(latencies, sample.latency)
		}
	}
	require.Greater(r.t, len(latencies), 100)
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func TestRackInAnotherRegionDelaysOnlyItsOwnClientsUntilANearVoterFails(t *testing.T) {
	t.Parallel()
	const roundTrip = 80 * millisecond
	farAddresses := []string{"n3:1", "n6:1", "c2", "c5"}
	r := startRackRun(t, func(from, to string) time.Duration {
		if slices.Contains(farAddresses, from) == slices.Contains(farAddresses, to) {
			return 0
		}
		return roundTrip / 2
	})
	hasNearWriter := func(key string) bool { return key[1] != '2' && key[1] != '5' }
	isNear := func(key string, subscriber int) bool { return hasNearWriter(key) && subscriber%3 != 2 }
	r.advanceTime(5 * time.Second)
	placement, start := r.machines[0].node.GetRing(), r.Now()
	require.Less(t, r.measureCrossRackShare(30*time.Second), 0.02)
	nearP99 := r.computeP99(start, isNear)
	farP99 := r.computeP99(start, func(key string, subscriber int) bool { return hasNearWriter(key) && subscriber%3 == 2 })
	farWriterP99 := r.computeP99(start, func(key string, _ int) bool { return !hasNearWriter(key) })
	t.Logf("visible p99: %v near, %v at far clients, %v from far writers; far lag %v", nearP99, farP99, farWriterP99, r.views[2].GetLag())
	require.Less(t, nearP99, 5*millisecond)
	require.Less(t, farP99, roundTrip)
	require.Less(t, farWriterP99, 2*roundTrip)
	require.Equal(t, placement.Version, r.machines[0].node.GetRing().Version, "the far voters must keep their votes")

	failed := r.machines[0]
	failedID := placement.Nodes[slices.IndexFunc(placement.Nodes, func(member ring.Node) bool { return member.Address == failed.advertisedAddress })].ID
	failed.process.Kill()
	start = r.Now()
	r.advanceTime(10 * time.Second)
	r.finish()
	hasFailedVoter := func(key string) bool { return placement.FindRange(ring.HashKey(key)).HasVoter(failedID) }
	affectedP99 := r.computeP99(start, func(key string, subscriber int) bool { return isNear(key, subscriber) && hasFailedVoter(key) })
	otherP99 := r.computeP99(start, func(key string, subscriber int) bool { return isNear(key, subscriber) && !hasFailedVoter(key) })
	t.Logf("visible p99 after a near voter's failure: %v in its ranges, %v in the others", affectedP99, otherP99)
	require.InDelta(t, 2*roundTrip, affectedP99, float64(roundTrip))
	require.Less(t, otherP99, 5*millisecond)
}

// The lag then often passes the limit from which other voters are probed, and is the same at all of them.
func TestViewsKeepTheirSourcesWhenAllLinksAreLong(t *testing.T) {
	t.Parallel()
	for _, oneWay := range []time.Duration{40 * millisecond, 80 * millisecond} {
		for _, writesPerSecond := range []int{1, 200} {
			r := startLatencyRun(t, latencySettings{
				nodeCount: 6, clientCount: 4, watchedClientCount: 2, keysPerClient: 20, valueBytes: 20, writesPerSecond: writesPerSecond,
				getDistance: func(from, to string) time.Duration {
					if from[0] == 'c' || to[0] == 'c' {
						return oneWay
					}
					return 80 * millisecond
				},
			})
			r.advanceTime(30 * time.Second)
			for _, reader := range r.readers {
				require.Zero(t, reader.GetStats().SourceChanges, "clients %v away, %d writes/s", oneWay, writesPerSecond)
			}
		}
	}
}
