package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// Every move resends recent changes, so views that keep moving would add to the congestion that moves them.
func TestViewsAddLittleTrafficToACongestedNetwork(t *testing.T) {
	t.Parallel()
	const subscriberCount, writesPerSecond, secondCount = 6, 1500, 8
	r := startLatencyRun(t, latencySettings{
		nodeCount: 9, clientCount: 12, watchedClientCount: subscriberCount, keysPerClient: 300, valueBytes: 20, writesPerSecond: writesPerSecond,
		networkDelay: simnet.Delay{Minimum: 2 * millisecond, Maximum: 6 * millisecond},
	})
	countRecords := func() (count int) {
		for _, m := range r.machines {
			count += int(m.node.GetFeed().GetStats().SentRecords)
		}
		return count
	}
	initialCount := countRecords()
	r.Config.NetworkDelay = simnet.Delay{Minimum: 5 * millisecond, Maximum: 20 * millisecond, TailProbability: 0.01, Tail: 2 * time.Second}
	r.advanceTime(secondCount * time.Second)
	require.Less(t, countRecords()-initialCount, subscriberCount*writesPerSecond*secondCount*14/10)
	r.Config.NetworkDelay.Tail = 0
	r.finish()
}

func TestViewsLeaveAFailedSourceWithinFortyMilliseconds(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*latencyRun, *machine){
		"kill":       func(_ *latencyRun, m *machine) { m.process.Kill() },
		"pause":      func(_ *latencyRun, m *machine) { m.process.Pause() },
		"power loss": func(_ *latencyRun, m *machine) { m.process.PowerOff() },
		"hung disk":  func(_ *latencyRun, m *machine) { m.process.ExtraBlockingDelay = time.Minute },
		"cut off from the nodes": func(r *latencyRun, m *machine) {
			for _, other := range r.machines {
				if other != m {
					r.Partition([]string{m.address}, []string{other.address})
				}
			}
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			r := startLatencyRun(t, latencySettings{nodeCount: 6, clientCount: 4, watchedClientCount: 2, keysPerClient: 200, valueBytes: 20, writesPerSecond: 2000})
			start := r.Now()
			injectFault(r, r.machines[1])
			r.advanceTime(500 * millisecond)
			r.finish()
			var worst time.Duration
			for _, sample := range r.samples {
				if sample.writeTime >= start {
					worst = max(worst, sample.latency)
				}
			}
			t.Logf("slowest write-to-visible latency: %v", worst)
			require.Less(t, worst, 40*millisecond)
		})
	}
}

// A message to a client costs a system call, on the nodes that have to take over the failed one's load.
func TestNeighborsReportAFailureOnceAndInSlices(t *testing.T) {
	t.Parallel()
	const clientCount = 100
	r := startLatencyRun(t, latencySettings{nodeCount: 3, clientCount: clientCount, watchedClientCount: 1, keysPerClient: 10, valueBytes: 20, writesPerSecond: 1000})
	hintCounts := map[time.Duration]int{}
	r.OnSend = func(from, _ string, message wire.Message) {
		if hint, isHint := message.(*wire.Suspicion); isHint && from == r.machines[0].address && hint.Node != r.machines[0].node.GetID() {
			hintCounts[r.Now().Truncate(millisecond)]++
		}
	}
	r.machines[1].process.PowerOff()
	r.advanceTime(2 * time.Second)
	r.finish()
	totalCount := 0
	for _, count := range hintCounts {
		require.Less(t, count, clientCount/2)
		totalCount += count
	}
	require.InDelta(t, clientCount, totalCount, 1, "the operator may be a client too")
}
