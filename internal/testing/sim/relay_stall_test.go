package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// startReadersAt returns the views of count new clients that use m. Each watches the prefix "hot/".
func (r *relayRun) startReadersAt(m *relayMachine, count int) (views []*view.View) {
	for len(views) < count {
		if reader, watching := r.startReader("hot/"); r.findRelay(reader) == m {
			views = append(views, watching)
		} else {
			reader.stop(killProcess)
		}
	}
	return views
}

// measureVisibleLatency writes the key "hot/0" for duration, one write at a time. It returns the longest time until all of views had a write.
func (r *relayRun) measureVisibleLatency(views []*view.View, duration time.Duration) (maxLatency time.Duration) {
	keys := formatKeys("hot/", 1)
	for endTime := r.Now() + duration; r.Now() < endTime; r.advanceTime(10 * millisecond) {
		startTime, value := r.Now(), fmt.Append(nil, r.Now())
		r.saveKeys(keys, value)
		r.requireWithin(20*time.Second, "the delivery", func() bool {
			return !slices.ContainsFunc(views, func(watching *view.View) bool { return !hasValues(watching, keys, value) })
		})
		maxLatency = max(maxLatency, r.Now()-startTime)
	}
	return maxLatency
}

// The clients of the stalled relay change to the other one after relays.Config.MinTimeout, whatever their loads cost there.
func TestStallOfARelayDelaysTheClientsOfAnotherByLessThanItsDuration(t *testing.T) {
	testutil.SkipIfShort(t, "a simulated load of 90,000 watched keys")
	const clientCount, keyCount, keysPerClient, valueBytes = 15, 30_000, 6000, 400
	const stallTime = 120 * millisecond
	var maxLatency time.Duration
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		r.OnSend, r.OnDeliver = nil, nil
		r.startLoadWriter("cold", keyCount, valueBytes)
		keys, stalled, other := formatKeys("cold/", keyCount), r.relays[0], r.relays[1]
		otherViews := r.startReadersAt(other, 2)
		// stallRelay gives the relay new clients with minTimeout, and returns the latency of otherViews and the number of clients that have left.
		stallRelay := func(minTimeout time.Duration) (latency time.Duration, changeCount int) {
			r.settings.relaySelector.MinTimeout = minTimeout
			stalled.process.Hardware, other.process.Hardware = simnet.Hardware{}, simnet.Hardware{}
			loadedCount := 0
			for index, watching := range r.startReadersAt(stalled, clientCount) {
				watching.Watch(keys[index*keysPerClient%keyCount:][:keysPerClient], func(err error) {
					require.NoError(t, err)
					loadedCount++
				})
			}
			r.requireWithin(10*time.Second, "every load", func() bool { return loadedCount == clientCount })
			for _, m := range r.relays {
				m.process.Hardware = simnet.Hardware{MessageTime: 20 * microsecond, KibibyteTime: 40 * microsecond}
			}
			require.Less(t, r.measureVisibleLatency(otherViews, 2*time.Second), 20*millisecond, "before the stall")
			firstCount := other.relay.GetStats().ClientCount
			stalled.process.Pause()
			r.After(stallTime, stalled.process.Resume)
			latency = r.measureVisibleLatency(otherViews, 2*time.Second)
			changeCount = other.relay.GetStats().ClientCount - firstCount
			t.Logf("MinTimeout %v: %d clients have left, latency %v", minTimeout, changeCount, latency)
			return latency, changeCount
		}
		latency, changeCount := stallRelay(time.Second)
		require.Zero(t, changeCount)
		require.Less(t, latency, 20*millisecond)
		maxLatency, _ = stallRelay(0)
	})
	knownissue.Expect(t, "at the relay that did not stall", func(t require.TestingT) {
		require.Less(t, maxLatency, stallTime, "simulated latency at the relay that did not stall")
	})
}
