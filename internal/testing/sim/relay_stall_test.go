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

// loadedRelays has two relays with finite CPUs. The first has 15 clients with 6,000 keys each, and the other two with only the prefix "hot/".
type loadedRelays struct {
	*relayRun
	first, other           *relayMachine
	firstViews, otherViews []*view.View
	// reader is a client of first.
	reader *client
}

func runWithLoadedRelays(t *testing.T, steps func(r *loadedRelays)) {
	testutil.SkipIfShort(t, "a simulated load of 90,000 watched keys")
	const clientCount, keyCount, keysPerClient, valueBytes = 15, 30_000, 6000, 400
	runWithRelays(t, 2, relay.Config{}, func(base *relayRun) {
		r := &loadedRelays{relayRun: base, first: base.relays[0], other: base.relays[1]}
		r.OnSend, r.OnDeliver = nil, nil
		r.startLoadWriter("cold", keyCount, valueBytes)
		keys, loadedCount := formatKeys("cold/", keyCount), 0
		r.otherViews, r.firstViews = r.startReadersAt(r.other, 2), r.startReadersAt(r.first, clientCount)
		r.reader = r.clients[len(r.clients)-1]
		for index, watching := range r.firstViews {
			watching.Watch(keys[index*keysPerClient%keyCount:][:keysPerClient], func(err error) {
				require.NoError(t, err)
				loadedCount++
			})
		}
		r.requireWithin(10*time.Second, "every load", func() bool { return loadedCount == clientCount })
		for _, m := range r.relays {
			m.process.Hardware = simnet.Hardware{MessageTime: 20 * microsecond, KibibyteTime: 40 * microsecond}
		}
		require.Less(t, r.measureVisibleLatency(r.otherViews, time.Second), 20*millisecond, "before the fault")
		steps(r)
	})
}

// measurePlainRead returns the time of a request that r.reader sends to a node.
func (r *loadedRelays) measurePlainRead() time.Duration {
	startTime, isDone := r.Now(), false
	r.reader.reader.Get([]string{"unwatched"}, func(_ []view.Item, err error) {
		require.NoError(r.t, err)
		isDone = true
	})
	r.requireWithin(10*time.Second, "the read", func() bool { return isDone })
	return r.Now() - startTime
}

func TestStallOfARelayDelaysTheClientsOfAnotherByLessThanItsDuration(t *testing.T) {
	runWithLoadedRelays(t, func(r *loadedRelays) {
		const stallTime = 120 * millisecond
		r.first.process.Pause()
		r.After(stallTime, r.first.process.Resume)
		require.Less(t, r.measureVisibleLatency(r.otherViews, 2*time.Second), 20*millisecond)
		require.Equal(t, len(r.otherViews), r.other.relay.GetStats().ClientCount, "a stall that is shorter than the reload moves no view")

		r.advanceTime(15 * time.Second)
		r.first.process.Pause()
		r.After(300*millisecond, r.first.process.Resume)
		require.Less(t, r.measurePlainRead(), 150*millisecond, "a request to a node does not wait for the views")
		r.advanceTime(time.Second)
		require.Equal(t, len(r.otherViews), r.other.relay.GetStats().ClientCount)
	})
}

func TestClientsOfADeadRelayMoveInTimeAndLoadInSlices(t *testing.T) {
	runWithLoadedRelays(t, func(r *loadedRelays) {
		// The slices grow with the time of the loop's other work.
		r.other.process.Hardware = simnet.NewServerHardware(1)
		r.first.process.PowerOff()
		startTime, previous, maxStepKeys := r.Now(), r.other.relay.GetStats(), 0
		recordStep := func() (clientCount int) {
			current := r.other.relay.GetStats()
			maxStepKeys, previous = max(maxStepKeys, current.CachedWatchCount-previous.CachedWatchCount), current
			return current.ClientCount
		}
		r.requireWithin(500*millisecond, "the move of every view", func() bool { return recordStep() == len(r.firstViews)+len(r.otherViews) })
		r.requireWithin(5*time.Second, "every reload", func() bool {
			recordStep()
			return !hasLagOver(r.firstViews, r.Now()-startTime-100*millisecond)
		})
		require.Positive(t, maxStepKeys)
		require.Less(t, maxStepKeys, 2000, "keys that the relay has added in one event")
	})
}

// The views first wait for the dead relay, and the next one then loads 30,000 keys for them.
func TestClientsOfADeadRelayAreCurrentWithinOneSecond(t *testing.T) {
	var hasLag bool
	runWithLoadedRelays(t, func(r *loadedRelays) {
		r.first.process.PowerOff()
		r.advanceTime(1100 * millisecond)
		hasLag = hasLagOver(r.firstViews, time.Second)
		r.requireWithin(5*time.Second, "every reload", func() bool { return !hasLagOver(r.firstViews, time.Second) })
	})
	knownissue.Expect(t, "lag of the moved views", func(t require.TestingT) { require.False(t, hasLag, "lag of the moved views") })
}

// Each stall is shorter than the reload, which the clients estimate at 360 ms.
func TestViewsLeaveARelayWhoseStallsAddUpToTheirReload(t *testing.T) {
	runWithLoadedRelays(t, func(r *loadedRelays) {
		r.other.process.Hardware = simnet.NewServerHardware(1)
		countMovesAfterStalls := func(stallCount int, stalled ...*relayMachine) int {
			const stallTime = 250 * millisecond
			for range stallCount {
				for _, m := range stalled {
					m.process.Pause()
					r.After(stallTime, m.process.Resume)
				}
				r.advanceTime(3 * stallTime)
			}
			return r.other.relay.GetStats().ClientCount - len(r.otherViews)
		}
		require.Zero(t, countMovesAfterStalls(1, r.first), "after one stall")
		require.Zero(t, countMovesAfterStalls(2, r.first, r.other), "after stalls of both relays")
		require.Equal(t, len(r.firstViews), countMovesAfterStalls(5, r.first))
	})
}
