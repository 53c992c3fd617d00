package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestSeedsWithGameLoopsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= testutil.GetSeedCount(40); seed++ {
		require.NoError(t, RunWithTicks(seed, Options{}).Err, "go run ./internal/testing/sim/cmd/ringkv-sim -ticks -replay %d", seed)
	}
}

func startTickRun(t *testing.T, interval time.Duration) (*latencyRun, []*gameLoop) {
	r := startLatencyRun(t, latencySettings{nodeCount: 6, clientCount: 3, watchedClientCount: 2, keysPerClient: 20, valueBytes: 20, writesPerSecond: 300})
	var loops []*gameLoop
	for index, process := range r.processes {
		r.views[index].SetTick(process.Now(), interval)
		loops = append(loops, r.startGameLoop(process, r.sessions[index].GetTickSchedule(), interval))
	}
	return r, loops
}

// requireLagNotUnderstated runs for duration, and returns the highest lag of the first client. A write is saved within maxSaveTime of its
// submission, so a view that lacks an older one must report that.
func (r *latencyRun) requireLagNotUnderstated(duration, maxSaveTime time.Duration) (highestLag time.Duration) {
	for end := r.Now() + duration; r.Now() < end; r.advanceTime(millisecond) {
		for _, key := range r.keys {
			if visibleCount, isWatched := key.visibleCounts[0]; isWatched && visibleCount < len(key.writeTimes) {
				item, _ := r.views[0].Get(key.name)
				require.GreaterOrEqual(r.t, item.Lag, r.Now()-key.writeTimes[visibleCount]-maxSaveTime, "key %s", key.name)
			}
		}
		highestLag = max(highestLag, r.views[0].GetLag())
	}
	return highestLag
}

func TestStalledGameLoopKeepsItsLeaseAndNeverUnderstatesLag(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ interval, lease time.Duration }{
		{33 * millisecond, 100 * millisecond}, {33 * millisecond, 2 * time.Second}, {time.Second, 100 * millisecond}, {time.Second, 2 * time.Second},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			r, loops := startTickRun(t, test.interval)
			// The other clients are not polled, so that their writes are saved at once.
			loops[1].stalledUntil, loops[2].stalledUntil = r.Now()+time.Hour, r.Now()+time.Hour
			var leased *writer.Writer
			r.sessions[0].GetTickSchedule().AddWaiter()
			r.dispatchers[0].OpenWriter("leased", writer.Options{Lease: test.lease}, func(opened *writer.Writer, err error) {
				require.NoError(t, err)
				r.sessions[0].GetTickSchedule().RemoveWaiter()
				leased = opened
			})
			r.waitUntil("the leased writer", func() bool { return leased != nil })
			r.requireLagNotUnderstated(3*time.Second, 5*millisecond)
			loops[0].stalledUntil = r.Now() + 6*time.Second
			require.Less(t, r.requireLagNotUnderstated(9*time.Second, 5*millisecond), time.Second)
			r.finish()
			select {
			case <-leased.Done():
				t.Fatal("the writer has lost its lease")
			default:
			}
		})
	}
}

func TestPolledClientsLeaveOnlyAFailedNode(t *testing.T) {
	t.Parallel()
	r, _ := startTickRun(t, 33*millisecond)
	r.advanceTime(2 * time.Second)
	r.OnSend = func(_, _ string, message wire.Message) {
		if pull, isPull := message.(*wire.FeedPull); isPull {
			require.Less(t, pull.TransitTime, 3*millisecond, "the wait for a poll must not count as transit")
		}
	}
	r.advanceTime(20 * time.Second)
	r.OnSend = nil
	for index, reader := range r.readers {
		writes := r.dispatchers[index].GetStats()
		require.Zero(t, reader.GetStats().SourceChanges)
		require.Less(t, writes.Hedges, writes.SavedWrites/100)
	}
	r.requireLowLatency(3, r.machines[1].process.PowerOff)
}

// Each load needs more than one round trip in a tick, except that of puts, which coalesce.
func TestPolledClientKeepsUpWithItsWrites(t *testing.T) {
	t.Parallel()
	const tickInterval, tickCount, maxPendingTicks = 33 * millisecond, 40, 4
	for name, test := range map[string]struct {
		writesPerTick int
		newMembers    func(index int) []writer.Operation
		staysParked   bool
	}{
		"commits of one key": {writesPerTick: 3, newMembers: func(index int) []writer.Operation {
			return []writer.Operation{{Key: "{player}/gold"}, {Key: fmt.Sprint("{player}/item/", index)}}
		}},
		"acquisitions and releases of one key": {writesPerTick: 2, newMembers: func(index int) []writer.Operation {
			return []writer.Operation{{Key: "key", Kind: []writer.Kind{writer.KindAcquire, writer.KindRelease}[index%2]}}
		}},
		"keys beyond the window": {writesPerTick: 40, newMembers: func(index int) []writer.Operation {
			return []writer.Operation{{Key: fmt.Sprint("key/", index)}}
		}},
		"puts of one key": {writesPerTick: 3, staysParked: true, newMembers: func(int) []writer.Operation { return []writer.Operation{{Key: "key"}} }},
	} {
		t.Run(name, func(t *testing.T) {
			r := startLatencyRun(t, latencySettings{nodeCount: 3})
			process := r.StartProcess("zone")
			core := clientcore.New(clientcore.Config{
				Session: session.Config{Loop: process, Network: process, Addresses: r.listAddresses()},
				Writer:  writer.Config{MaxWindow: 4 * wire.GetRequestCost(0)},
			})
			require.True(t, r.RunUntil(10*time.Second, func() bool { return core.Session.GetRing() != nil }))
			var owner *writer.Writer
			core.Dispatcher.OpenWriter("zone", writer.Options{}, func(opened *writer.Writer, err error) {
				require.NoError(t, err)
				owner = opened
			})
			require.True(t, r.RunUntil(10*time.Second, func() bool { return owner != nil }))
			schedule := core.Session.GetTickSchedule()
			r.startGameLoop(process, schedule, tickInterval)
			r.advanceTime(2 * tickInterval)

			submittedCount, savedCount := 0, 0
			for range tickCount {
				for range test.writesPerTick {
					r.submitMembers(owner, test.newMembers(submittedCount), func(results []writer.Result) {
						require.NoError(t, results[0].Err)
						savedCount++
					})
					submittedCount++
				}
				r.advanceTime(tickInterval)
				require.LessOrEqual(t, submittedCount-savedCount, maxPendingTicks*test.writesPerTick, "pending writes")
				require.True(t, schedule.IsParked() || !test.staysParked, "the client is not parked")
			}
			r.advanceTime(time.Second)
			require.Equal(t, submittedCount, savedCount)
			require.True(t, schedule.IsParked(), "the idle client is not parked")
		})
	}
}

// The comparison with the next relay takes many round trips, each of which would cost a parked client a tick.
func TestPolledViewReconcilesBetweenTicks(t *testing.T) {
	const tickInterval, keyCount = 100 * millisecond, 10_000
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		reader, watching := r.startReader("hot/")
		isLoaded := false
		watching.Watch(formatKeys("absent/", keyCount), func(err error) {
			require.NoError(t, err)
			isLoaded = true
		})
		r.requireWithin(10*time.Second, "the load", func() bool { return isLoaded })
		schedule := reader.session.GetTickSchedule()
		r.startGameLoop(reader.process, schedule, tickInterval)
		r.advanceTime(2 * time.Second)
		require.True(t, schedule.IsParked(), "the idle client is not parked")

		r.findRelay(reader).process.PowerOff()
		failureTime := r.Now()
		r.requireWithin(20*time.Second, "the reconcile", func() bool { return watching.GetLag() < r.Now()-failureTime-tickInterval })
		require.Less(t, r.Now()-failureTime, 6*tickInterval, "the time until the view is current")
		r.advanceTime(3 * tickInterval)
		require.True(t, schedule.IsParked(), "the client is not parked after the reconcile")
	})
}
