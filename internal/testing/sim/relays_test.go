package sim

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

func TestSeedsWithRelaysKeepEveryPromiseAndReplayExactly(t *testing.T) {
	t.Parallel()
	var counts Counts
	for seed := uint64(1); seed <= 42; seed++ {
		result := RunWithRelays(seed, Options{})
		require.NoError(t, result.Err, "go run ./internal/testing/sim/cmd/ringkv-sim -relays -replay %d", seed)
		if counts.Add(&result.Counts); seed%7 == 0 {
			require.Equal(t, result.TraceHash, RunWithRelays(seed, Options{Log: io.Discard}).TraceHash, "seed %d", seed)
		}
	}
	for _, counter := range []Counter{RelayFaults, RelayChanges, Commits, Purges} {
		require.Positive(t, counts[counter], "no seed had any %s", counter)
	}
}

// relayRun is a cluster of six nodes with the timeouts of production. Its owner dials the nodes, and later clients use the relays.
type relayRun struct {
	*cluster
	t     *testing.T
	owner *client
}

func runWithRelays(t *testing.T, relayCount int, tuning relay.Config, steps func(r *relayRun)) {
	t.Helper()
	runWithAdjustedRelays(t, relayCount, tuning, func(*settings) {}, steps)
}

func runWithAdjustedRelays(t *testing.T, relayCount int, tuning relay.Config, adjust func(*settings), steps func(r *relayRun)) {
	t.Helper()
	t.Parallel()
	drawn := drawSettings(1)
	drawn.useProductionTimeouts()
	drawn.world = simnet.Config{Seed: 1, NetworkDelay: simnet.Delay{Minimum: 50 * microsecond, Maximum: 200 * microsecond}}
	drawn.node.Storage.SegmentBytes, drawn.node.Storage.LogRetentionBytes, drawn.node.Storage.MaxRetainedEntries = 1<<20, 1<<20, 1<<16
	drawn.nodeCount, drawn.rackCount, drawn.relayCount, drawn.relay, drawn.directClientShare = 6, 0, relayCount, tuning, 1
	adjust(&drawn)
	result := runScenario(drawn, Options{}, func(c *cluster) {
		r := &relayRun{cluster: c, t: t, owner: c.startWriter("owner")}
		c.settings.directClientShare = 0
		steps(r)
	})
	require.NoError(t, result.Err)
}

func (r *relayRun) requireWithin(limit time.Duration, description string, isDone func() bool) {
	r.t.Helper()
	require.True(r.t, r.RunUntil(limit, isDone), "waited %v for %s", limit, description)
}

func formatKeys(prefix string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return keys
}

func (r *relayRun) saveKeys(keys []string, value []byte) {
	r.t.Helper()
	remainingCount := len(keys)
	for _, key := range keys {
		operation := &writer.Operation{Key: key, Kind: writer.KindPut, Value: value, Handler: writer.HandlerFunc(func(result writer.Result) {
			require.NoError(r.t, result.Err)
			remainingCount--
		})}
		require.NoError(r.t, r.owner.writer.Reserve(operation))
		r.owner.writer.Submit(operation)
	}
	r.requireWithin(time.Minute, "the writes", func() bool { return remainingCount == 0 })
}

// watchPrefix returns the result of a watch by a new view of reader.
func (r *relayRun) watchPrefix(reader *client, prefix string) (watching *view.View, err error) {
	r.t.Helper()
	watching, isDone := reader.reader.NewView(view.Options{}), false
	watching.WatchPrefix(prefix, func(result error) { err, isDone = result, true })
	r.requireWithin(10*time.Second, "the watch of "+prefix, func() bool { return isDone })
	return watching, err
}

func (r *relayRun) startReader(prefix string) (*client, *view.View) {
	r.t.Helper()
	reader := r.startClient()
	watching, err := r.watchPrefix(reader, prefix)
	require.NoError(r.t, err)
	return reader, watching
}

func hasValues(watching *view.View, keys []string, expected []byte) bool {
	return !slices.ContainsFunc(keys, func(key string) bool {
		item, _ := watching.Get(key)
		return !bytes.Equal(item.Value, expected)
	})
}

func (r *relayRun) findRelay(reader *client) *relayMachine {
	return r.relays[slices.Index(r.listRelayAddresses(), reader.relays.GetStats().Address)]
}

func (r *relayRun) countSentRecords() (count int) {
	for _, m := range r.machines {
		count += int(m.node.GetFeed().GetStats().SentRecords)
	}
	return count
}

func (r *relayRun) listVoterAddresses(key string) (addresses []string) {
	for _, voter := range r.listVoters(key) {
		addresses = append(addresses, voter.address)
	}
	return addresses
}

func TestAClientLeavesAFailedRelayWithinTwoHundredMilliseconds(t *testing.T) {
	for name, injectFault := range map[string]func(*relayRun, *relayMachine, *client){
		"kill":       func(_ *relayRun, m *relayMachine, _ *client) { m.process.Kill() },
		"power loss": func(_ *relayRun, m *relayMachine, _ *client) { m.process.PowerOff() },
		"pause":      func(_ *relayRun, m *relayMachine, _ *client) { m.process.Pause() },
		"drain":      func(_ *relayRun, m *relayMachine, _ *client) { m.relay.Drain() },
		"cut off from the nodes": func(r *relayRun, m *relayMachine, _ *client) {
			r.Partition([]string{m.address}, r.listAddresses())
		},
		"cut off from the client": func(r *relayRun, m *relayMachine, reader *client) { r.Block(m.address, reader.address) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, 3, relay.Config{}, func(r *relayRun) {
				keys := formatKeys("key/", 50)
				reader, watching := r.startReader("key/")
				r.advanceTime(2 * time.Second)
				failed, startTime := r.findRelay(reader), r.Now()
				injectFault(r, failed, reader)
				r.saveKeys(keys, []byte("after"))
				r.requireWithin(200*millisecond-(r.Now()-startTime), "the changes through another relay", func() bool {
					return hasValues(watching, keys, []byte("after")) && reader.relays.GetStats().Address != failed.address
				})
				r.advanceTime(10 * time.Second)
				require.EqualValues(t, 1, reader.relays.GetStats().ChangeCount)
			})
		})
	}
}

func TestAClientLeavesARelayThatMissesOneRangeAndLaterReturns(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		keys := []string{"key/0"}
		reader, watching := r.startReader("key/")
		first := r.findRelay(reader)
		r.Partition([]string{first.address}, r.listVoterAddresses(keys[0]))
		r.saveKeys(keys, []byte("after"))
		r.requireWithin(3*time.Second, "the change through another relay", func() bool { return hasValues(watching, keys, []byte("after")) })
		r.Heal()
		r.advanceTime(25 * time.Second)
		require.NotSame(t, first, r.findRelay(reader))
		r.requireWithin(45*time.Second, "the return", func() bool { return reader.relays.GetStats().Address == first.address })
	})
}

func TestAnUnreachableRangeDelaysNoOtherRangeOfAPrefix(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		keys := formatKeys("key/", 50)
		lost := r.ring.FindRange(ring.HashKey(keys[0])).Span
		reachable := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return lost.Contains(ring.HashKey(key)) })
		reader, watching := r.startReader("key/")
		r.Partition(r.listRelayAddresses(), r.listVoterAddresses(keys[0]))
		r.advanceTime(5 * time.Second)
		require.Zero(t, reader.relays.GetStats().ChangeCount, "no relay is better")
		r.findRelay(reader).process.Kill()
		r.saveKeys(keys, []byte("after"))
		r.requireWithin(time.Second, "the other ranges", func() bool { return hasValues(watching, reachable, []byte("after")) })
		r.advanceTime(time.Second)
		for _, key := range keys {
			item, _ := watching.Get(key)
			require.Equal(t, slices.Contains(reachable, key), item.Lag < time.Second, "%s has a lag of %v", key, item.Lag)
		}
	})
}

func TestARemoteSiteFetchesOnceServesWhileCutOffAndCatchesUp(t *testing.T) {
	checkRemoteSite(t, func(r *relayRun) {
		// The nodes and their owner are 40 ms from the relay and its clients, in each direction.
		mainSite := append(r.listAddresses(), r.owner.address)
		r.Config.GetDistance = func(from, to string) time.Duration {
			if slices.Contains(mainSite, from) == slices.Contains(mainSite, to) {
				return 0
			}
			return 40 * millisecond
		}
	})
}

func TestARemoteSiteFetchesOnceFromNodesThatAreFarFromEachOther(t *testing.T) {
	checkRemoteSite(t, func(r *relayRun) {
		for _, m := range r.machines {
			m.process.Hardware.LinkDelay = simnet.Delay{Minimum: 40 * millisecond, Maximum: 40 * millisecond}
		}
	})
}

func checkRemoteSite(t *testing.T, setDistances func(*relayRun)) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		const outage = 30 * time.Second
		setDistances(r)
		keys := formatKeys("key/", 300)
		r.saveKeys(keys, []byte("before"))
		r.advanceTime(5 * time.Second)
		var views []*view.View
		initialCount := r.countSentRecords()
		for range 10 {
			_, watching := r.startReader("key/")
			views = append(views, watching)
		}
		require.Equal(t, len(keys), r.countSentRecords()-initialCount)

		r.Partition(r.listRelayAddresses(), r.listAddresses())
		cutTime := r.Now()
		r.saveKeys(keys, []byte("after"))
		r.advanceTime(outage)
		_, later := r.startReader("key/")
		for _, watching := range append(views, later) {
			require.True(t, hasValues(watching, keys, []byte("before")))
			require.Greater(t, watching.GetLag(), r.Now()-cutTime)
		}
		r.Heal()
		for _, watching := range append(views, later) {
			r.requireWithin(10*time.Second, "a current view", func() bool { return watching.GetLag() < time.Second })
			require.True(t, hasValues(watching, keys, []byte("after")))
		}
	})
}

func TestAMassLoadStaysOnRelaysThatAreShortOfCPU(t *testing.T) {
	runWithRelays(t, 3, relay.Config{}, func(r *relayRun) {
		const clientCount, keysPerClient = 90, 200
		keys := formatKeys("key/", 2000)
		r.saveKeys(keys, []byte("value"))
		for _, m := range r.relays {
			m.process.Hardware = simnet.Hardware{
				MessageTime: 100 * microsecond, KibibyteTime: 200 * microsecond,
				StallTime: simnet.Delay{Minimum: 20 * millisecond, Maximum: 300 * millisecond}, StallInterval: simnet.Delay{Maximum: 100 * millisecond},
			}
		}
		initialCount, loadedCount, changeCount := r.countSentRecords(), 0, 0
		for index := range clientCount {
			r.startClient().reader.NewView(view.Options{}).Watch(keys[index*20:][:keysPerClient], func(err error) {
				require.NoError(t, err)
				loadedCount++
			})
		}
		r.requireWithin(10*time.Second, "every load", func() bool { return loadedCount == clientCount })
		r.advanceTime(10 * time.Second)
		for _, reader := range r.clients[1:] {
			changeCount += int(reader.relays.GetStats().ChangeCount)
		}
		t.Logf("%d changes of relay", changeCount)
		require.Less(t, changeCount, 2*clientCount)
		require.Less(t, r.countSentRecords()-initialCount, clientCount*keysPerClient/2, "a relay fetches a record again only if a stall changes its source")
	})
}

func TestARelayKeepsUnusedWatchesOnlyForItsRetention(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		r.saveKeys(formatKeys("key/", 100), []byte("value"))
		first, _ := r.startReader("key/")
		first.process.Kill()
		r.advanceTime(20 * time.Second)
		initialCount := r.countSentRecords()
		second, _ := r.startReader("key/")
		require.Equal(t, initialCount, r.countSentRecords())
		second.process.Kill()
		r.advanceTime(time.Minute + time.Second)
		stats := r.relays[0].relay.GetStats()
		require.Zero(t, stats.UsedBytes+int64(stats.CachedWatchCount+stats.ClientCount+stats.HeldRequestCount+stats.Feed.Subscriptions), "%+v", stats)
	})
}

func TestAFullRelayRefusesNewWatchesAndThenEndsStreams(t *testing.T) {
	const maxBytes = 1 << 20
	runWithRelays(t, 1, relay.Config{MaxBytes: maxBytes}, func(r *relayRun) {
		small, growing, value := formatKeys("small/", 20), formatKeys("growing/", 200), bytes.Repeat([]byte("v"), 8<<10)
		r.saveKeys(formatKeys("large/", 2000), value)
		reader, smallView := r.startReader("small/")
		_, err := r.watchPrefix(reader, "large/")
		require.ErrorIs(t, err, view.ErrFull)
		r.advanceTime(time.Second)
		require.Less(t, r.relays[0].relay.GetStats().UsedBytes, int64(maxBytes/2))

		_, growingView := r.startReader("growing/")
		r.saveKeys(growing, value)
		r.advanceTime(3 * time.Second)
		lastWriteTime := r.Now()
		r.saveKeys(slices.Concat(small, growing), append(value[:len(value):len(value)], 'w'))
		for range 100 {
			r.advanceTime(50 * millisecond)
			for _, key := range growing {
				item, _ := growingView.Get(key)
				require.True(t, len(item.Value) > len(value) || item.Lag > r.Now()-lastWriteTime-time.Second, "%s is old, with a lag of %v", key, item.Lag)
			}
		}
		require.True(t, hasValues(smallView, small, append(value, 'w')))
		require.Less(t, smallView.GetLag(), time.Second)

		r.saveKeys(growing, []byte("shrunk"))
		r.requireWithin(5*time.Second, "the view that fits again", func() bool { return hasValues(growingView, growing, []byte("shrunk")) })
	})
}

func TestARelayDialsOnlyTheMembersOfTheRing(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		reader, _ := r.startReader("key/")
		r.StartProcess("other:1").Listen(&eventloop.HandlerFuncs{OnMessage: func(wire.Message) { t.Error("the relay has dialed other:1") }})
		var cause error
		reader.relays.Dial("other:1", &eventloop.HandlerFuncs{OnClose: func(err error) { cause = err }}).Send(&wire.Hello{})
		r.advanceTime(time.Second)
		require.ErrorContains(t, cause, "has no node at that address")
	})
}

// A client cannot tell a lost record from one of the new incarnation, so it would keep it over the recovered one, whose version is lower.
func TestARelayServesNoRecordThatARecoveryHasLost(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		s, keys := &scenario{cluster: r.cluster, t: t}, []string{"key/0"}
		voters := r.listVoters(keys[0])
		r.saveKeys(keys, []byte("recovered"))
		_, earlier := r.startReader("key/")
		r.advanceTime(time.Second)
		r.stopNode(voters[2], killProcess)
		r.saveKeys(keys, []byte("lost"))
		r.requireWithin(time.Second, "the last write", func() bool { return hasValues(earlier, keys, []byte("lost")) })
		s.destroyMachine(voters[0])
		s.destroyMachine(voters[1])
		r.startNode(voters[2])
		r.advanceTime(5 * time.Second)
		request := s.recoverWithout(true, voters[0], voters[1])
		r.requireWithin(time.Minute, "three voters", func() bool { return len(r.listVoters(keys[0])) == ring.ReplicaCount })
		// The relay gets the new ring, but cannot reload the key.
		r.Partition(r.listRelayAddresses(), r.listVoterAddresses(keys[0]))
		s.resumeAfter(request, true)
		r.advanceTime(5 * time.Second)

		later := r.startClient().reader.NewView(view.Options{})
		later.Watch(keys, func(error) {})
		r.advanceTime(3 * time.Second)
		require.False(t, hasValues(later, keys, []byte("lost")))
		r.Heal()
		for _, watching := range []*view.View{earlier, later} {
			r.requireWithin(20*time.Second, "the recovered value", func() bool { return hasValues(watching, keys, []byte("recovered")) })
		}
	})
}

// A client whose ring is older than a split asks for such a span. No one watermark of the relay holds for it.
func TestARelayServesNoStreamThatSpansTwoRanges(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		reader, _ := r.startReader("key/")
		servedStreams := map[uint64]bool{}
		connection := reader.relays.Dial(wire.RelayAddress, &eventloop.HandlerFuncs{OnClose: func(error) {}, OnMessage: func(message wire.Message) {
			if batch, isBatch := message.(*wire.FeedBatch); isBatch {
				for _, update := range batch.Updates {
					servedStreams[update.StreamID] = update.Status == wire.StatusOK
				}
			}
		}})
		for index, last := range r.ring.Ranges[:2] {
			connection.Send(&wire.OpenStream{StreamID: uint64(index + 1), Incarnation: r.ring.Incarnation, Span: ring.Span{Last: last.Last}})
		}
		r.advanceTime(time.Second)
		require.True(t, servedStreams[1])
		require.False(t, servedStreams[2])
	})
}

// recordHeartbeats returns the batches that reader gets in one second.
func (r *relayRun) recordHeartbeats(reader *client) (batches []*wire.FeedBatch) {
	r.HoldMessages(func(_, to string, message wire.Message) bool {
		if batch, isBatch := wire.Unwrap(message).(*wire.FeedBatch); isBatch && to == reader.address {
			batches = append(batches, &wire.FeedBatch{Updates: slices.Clone(batch.Updates)})
		}
		return false
	})
	defer r.HoldMessages(nil)
	r.advanceTime(time.Second)
	require.NotEmpty(r.t, batches)
	return batches
}

func TestAHeartbeatOfARelayListsOnlyTheRangesThatLag(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		keys := formatKeys("key/", 50)
		reader, watching := r.startReader("key/")
		r.saveKeys(keys, []byte("value"))
		r.advanceTime(2 * time.Second)
		for _, batch := range r.recordHeartbeats(reader) {
			require.Empty(t, batch.Updates)
		}
		require.Less(t, watching.GetLag(), 700*millisecond)

		lost := r.ring.FindRange(ring.HashKey(keys[0])).Span
		r.Partition(r.listRelayAddresses(), r.listVoterAddresses(keys[0]))
		cutTime := r.Now()
		r.advanceTime(3 * time.Second)
		for _, batch := range r.recordHeartbeats(reader) {
			require.LessOrEqual(t, len(batch.Updates), 1)
		}
		for _, key := range keys {
			if item, _ := watching.Get(key); lost.Contains(ring.HashKey(key)) {
				require.Greater(t, item.Lag, r.Now()-cutTime, key)
			} else {
				require.Less(t, item.Lag, 700*millisecond, key)
			}
		}
	})
}

// assignRacks restarts the relays, with the racks "rack-0" to "rack-2" in turn.
func (r *relayRun) assignRacks() {
	for index, m := range r.relays {
		r.stopRelay(m, killProcess)
		m.rack = fmt.Sprint("rack-", index%3)
		r.startRelay(m)
	}
	r.advanceTime(time.Second)
}

func TestAClientUsesARelayOfItsRackAndReturnsToIt(t *testing.T) {
	runWithRelays(t, 6, relay.Config{}, func(r *relayRun) {
		r.assignRacks()
		r.settings.session.Rack = "rack-1"
		var readers []*client
		for range 20 {
			reader, _ := r.startReader("key/")
			readers = append(readers, reader)
		}
		r.advanceTime(time.Second)
		countClients := func(m *relayMachine) int { return m.relay.GetStats().ClientCount }
		first, second := r.relays[1], r.relays[4]
		require.Equal(t, len(readers), countClients(first)+countClients(second))
		require.Positive(t, min(countClients(first), countClients(second)))

		r.stopRelay(first, losePower)
		r.requireWithin(200*millisecond, "the other relay of the rack", func() bool { return countClients(second) == len(readers) })
		r.advanceTime(2 * time.Second)
		r.stopRelay(second, losePower)
		r.requireWithin(200*millisecond, "a relay of another rack", func() bool {
			return !slices.ContainsFunc(readers, func(reader *client) bool { return r.findRelay(reader).rack == "rack-1" })
		})
		r.startRelay(first)
		r.requireWithin(70*time.Second, "the return", func() bool { return countClients(first) == len(readers) })
		require.Positive(t, readers[0].relays.GetStats().CrossRackBytes)
	})
}

func TestAClientWithoutARelayInItsRackEndsItsSearch(t *testing.T) {
	runWithRelays(t, 50, relay.Config{}, func(r *relayRun) {
		r.assignRacks()
		r.settings.session.Rack = "mistyped"
		probed := map[string]bool{}
		r.HoldMessages(func(_, to string, message wire.Message) bool {
			if eventloop.IsType[*wire.RelayProbe](message) {
				probed[to] = true
			}
			return false
		})
		reader, _ := r.startReader("key/")
		r.advanceTime(70 * time.Second)
		require.Len(t, probed, 32+2)
		require.Zero(t, reader.relays.GetStats().ChangeCount)
	})
}

// The comparison of a large view takes hundreds of milliseconds, so the missed changes must precede it.
func TestARelayReplaysMissedChangesBeforeItsBarrierAndAfterALoad(t *testing.T) {
	for name, keyCount := range map[string]int{"barrier": 1, "load": 2, "cached prefix": 2} {
		t.Run(name, func(t *testing.T) {
			runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
				keysOfOneRange := slices.DeleteFunc(formatKeys("key/", 100), func(key string) bool { return r.ring.FindRangeIndex(ring.HashKey(key)) != 0 })
				checkReplay(r, keysOfOneRange[:keyCount], name == "cached prefix")
			})
		})
	}
}

// checkReplay moves a client of watchedKeys to a relay that has only the first, and that gets nothing from the nodes for 800 ms.
// With hasPrefix, the first is watched as a prefix too.
func checkReplay(r *relayRun, watchedKeys []string, hasPrefix bool) {
	cachedKeys := watchedKeys[:1]
	r.saveKeys(watchedKeys, []byte("before"))
	startWatcher := func(keys []string) (*client, *view.View) {
		started := r.startClient()
		watching := started.reader.NewView(view.Options{})
		if watching.Watch(keys, func(error) {}); hasPrefix {
			watching.WatchPrefix(keys[0], func(error) {})
		}
		r.advanceTime(time.Second)
		return started, watching
	}
	reader, watching := startWatcher(watchedKeys)
	failed := r.findRelay(reader)
	next := failed
	for next == failed {
		other, _ := startWatcher(cachedKeys)
		next = r.findRelay(other)
	}
	failed.process.Pause()
	r.saveKeys(cachedKeys, []byte("after"))
	r.advanceTime(20 * millisecond)
	isComparison := func(from, _ string, message wire.Message) bool {
		request, isRequest := wire.Unwrap(message).(*wire.StreamRequest)
		return from == reader.address && isRequest && request.Operation == wire.LoadKeys && len(request.Keys) > 0
	}
	r.HoldMessages(func(from, to string, message wire.Message) bool {
		return isComparison(from, to, message) || to == next.address && eventloop.IsType[*wire.FeedBatch](message)
	})
	r.advanceTime(800 * millisecond)
	require.Equal(r.t, len(watchedKeys) == 1 || hasPrefix, hasValues(watching, cachedKeys, []byte("after")))
	r.HoldMessages(isComparison)
	r.requireWithin(time.Second, "the replay", func() bool { return hasValues(watching, cachedKeys, []byte("after")) })
}

func TestAStallOfOneRelayDoesNotDelayTheFailoverOfAnother(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		reader, _ := r.startReader("key/")
		r.advanceTime(2 * time.Second)
		active := r.findRelay(reader)
		standby := r.relays[1-slices.Index(r.relays, active)]
		// A standby is probed every second, so one of these pauses delays an answer by at least 400 ms.
		for range 3 {
			standby.process.Pause()
			r.advanceTime(800 * millisecond)
			standby.process.Resume()
			r.advanceTime(10 * millisecond)
		}
		active.process.Pause()
		r.requireWithin(110*millisecond, "the change of relay", func() bool { return r.findRelay(reader) == standby })
	})
}

func TestAClientOfHealthyRelaysLogsNoWarning(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		var warnings bytes.Buffer
		r.settings.session.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		r.startReader("key/")
		r.advanceTime(time.Second)
		require.Empty(t, warnings.String())
	})
}

func TestTheSharedWatermarkOmitsAStreamWithABacklog(t *testing.T) {
	runWithRelays(t, 1, relay.Config{Feed: feed.Config{CreditBytes: 256}}, func(r *relayRun) {
		keys := formatKeys("key/", 50)
		reader, watching := r.startReader("key/")
		r.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == reader.address && eventloop.IsType[*wire.FeedPull](wire.Unwrap(message))
		})
		r.saveKeys(keys, bytes.Repeat([]byte("v"), 100))
		saveTime, missingCount := r.Now(), 0
		r.advanceTime(2 * time.Second)
		for _, key := range keys {
			if item, _ := watching.Get(key); !item.Found {
				missingCount++
				require.Greater(t, item.Lag, r.Now()-saveTime, key)
			}
		}
		require.Positive(t, missingCount)
	})
}

func TestARelayThatLoadsAPrefixForAMovedClientDoesNotReplayIt(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		keys, value := formatKeys("key/", 600), bytes.Repeat([]byte("v"), 1000)
		r.saveKeys(keys, value)
		reader, watching := r.startReader("key/")
		r.advanceTime(time.Second)
		r.findRelay(reader).process.Pause()
		r.saveKeys(keys[:1], []byte("after"))
		r.advanceTime(time.Second)
		require.True(t, hasValues(watching, keys[:1], []byte("after")))
		require.Less(t, int(r.findRelay(reader).relay.GetStats().Feed.SentBytes), len(keys)*len(value)/10)
	})
}
