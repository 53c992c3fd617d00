package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// latencyRun measures write-to-visible latency with production timeouts. Each client
// writes its own keys, and watches the next watchedClientCount clients' keys.
type latencyRun struct {
	*cluster
	t           *testing.T
	processes   []*simnet.Process
	views       []*view.View
	readers     []*view.Reader
	dispatchers []*writer.Dispatcher
	sessions    []*session.Session
	addresses   []string
	keys        []*latencyKey
	keysByName  map[string]*latencyKey
	samples     []latencySample
	isStopped   bool
}

type latencySettings struct {
	seed                                       uint64
	nodeCount, rackCount                       int
	clientCount, watchedClientCount            int
	keysPerClient, valueBytes, writesPerSecond int
	networkDelay                               simnet.Delay
	replaceAfter, passTimePerClient            time.Duration
	// prefersRacks gives the clients the racks of the nodes, in turn.
	prefersRacks bool
	getDistance  func(from, to string) time.Duration
}

type latencyKey struct {
	name       string
	owner      *writer.Writer
	writeTimes []time.Duration
	// visibleCounts holds, for each subscriber, how many of writeTimes it has seen.
	visibleCounts map[int]int
}

type latencySample struct {
	key                *latencyKey
	subscriber         int
	writeTime, latency time.Duration
}

func startLatencyRun(t *testing.T, chosen latencySettings) *latencyRun {
	t.Helper()
	testutil.SkipIfShort(t, "a long simulation under load")
	drawn := settings{
		world: simnet.Config{Seed: chosen.seed, NetworkDelay: chosen.networkDelay, GetDistance: chosen.getDistance}, nodeCount: chosen.nodeCount, rackCount: chosen.rackCount,
	}
	drawn.node.Controller.DemoteAfter, drawn.node.Controller.ReplaceAfter = 3*time.Second, chosen.replaceAfter
	drawn.node.PassTimePerClient = chosen.passTimePerClient
	drawn.node.Storage.SegmentBytes = int64(max(64<<10, 64*chosen.valueBytes))
	r := &latencyRun{cluster: newCluster(drawn, Options{}), t: t, keysByName: map[string]*latencyKey{}}
	r.OnSend, r.OnDeliver = nil, nil
	r.form()
	require.NoError(t, r.err)
	for index := range chosen.clientCount {
		r.addClient(index, chosen)
	}
	var writeKey func()
	writeKey = func() {
		if !r.isStopped {
			r.submitPut(pickElement(r.random, r.keys...), chosen.valueBytes)
			r.After(time.Second/time.Duration(chosen.writesPerSecond), writeKey)
		}
	}
	for _, key := range r.keys {
		r.submitPut(key, chosen.valueBytes)
	}
	if len(r.keys) > 0 {
		writeKey()
	}
	r.advanceTime(2 * time.Second)
	require.NoError(t, r.err)
	return r
}

func (r *latencyRun) addClient(index int, chosen latencySettings) {
	address := fmt.Sprint("c", index)
	process := r.StartProcess(address)
	config := session.Config{Loop: process, Network: process, Addresses: r.listAddresses()}
	if chosen.prefersRacks {
		config.Rack = fmt.Sprint("rack-", index%chosen.rackCount)
	}
	core := clientcore.New(clientcore.Config{Session: config})
	shared, reader, dispatcher := core.Session, core.Reader, core.Dispatcher
	r.addresses, r.readers, r.dispatchers = append(r.addresses, address), append(r.readers, reader), append(r.dispatchers, dispatcher)

	r.waitUntil("the ring", func() bool { return shared.GetRing() != nil })
	remainingCount := 1 + chosen.watchedClientCount
	watching := reader.NewView(view.Options{OnChange: func(item view.Item) {
		r.recordVisible(r.keysByName[item.Key], index, int(binary.BigEndian.Uint32(item.Value)))
	}})
	r.processes, r.views, r.sessions = append(r.processes, process), append(r.views, watching), append(r.sessions, shared)
	for offset := range chosen.watchedClientCount {
		watching.WatchPrefix(fmt.Sprintf("c%d/", (index+1+offset)%chosen.clientCount), func(err error) {
			require.NoError(r.t, err)
			remainingCount--
		})
	}
	dispatcher.OpenWriter(address, writer.Options{}, func(opened *writer.Writer, err error) {
		require.NoError(r.t, err)
		remainingCount--
		for keyIndex := range chosen.keysPerClient {
			key := &latencyKey{name: fmt.Sprint(address, "/", keyIndex), owner: opened, visibleCounts: map[int]int{}}
			for offset := range chosen.watchedClientCount {
				key.visibleCounts[(index+chosen.clientCount-1-offset)%chosen.clientCount] = 0
			}
			r.keys, r.keysByName[key.name] = append(r.keys, key), key
		}
	})
	r.waitUntil("the client's writer and views", func() bool { return remainingCount == 0 })
}

func (r *latencyRun) submitPut(key *latencyKey, valueBytes int) {
	key.writeTimes = append(key.writeTimes, r.Now())
	value := make([]byte, valueBytes)
	binary.BigEndian.PutUint32(value, uint32(len(key.writeTimes)))
	operation := &writer.Operation{Key: key.name, Kind: writer.KindPut, Value: value, IsAsync: true, Handler: writer.HandlerFunc(func(result writer.Result) {
		if result.Err != nil {
			r.fail(result.Err)
		}
	})}
	require.NoError(r.t, key.owner.Reserve(operation))
	key.owner.Submit(operation)
}

func (r *latencyRun) recordVisible(key *latencyKey, subscriber, writeCount int) {
	for ; key.visibleCounts[subscriber] < writeCount; key.visibleCounts[subscriber]++ {
		writeTime := key.writeTimes[key.visibleCounts[subscriber]]
		r.samples = append(r.samples, latencySample{key, subscriber, writeTime, r.Now() - writeTime})
	}
}

// finish stops the writes, and waits until every subscriber has seen them all.
func (r *latencyRun) finish() {
	r.isStopped = true
	expectedCount := 0
	for _, key := range r.keys {
		expectedCount += len(key.writeTimes) * len(key.visibleCounts)
	}
	r.waitUntil("the delivery of every write", func() bool { return len(r.samples) == expectedCount })
	require.NoError(r.t, r.err)
}

// computeWorstP99 returns the highest p99 over the keys of one node of placement, for the writes of the second from start.
func (r *latencyRun) computeWorstP99(placement *ring.Ring, start time.Duration) (worst time.Duration) {
	latenciesByNode := map[ring.NodeID][]time.Duration{}
	for _, sample := range r.samples {
		if start <= sample.writeTime && sample.writeTime < start+time.Second {
			for _, id := range placement.FindRange(ring.HashKey(sample.key.name)).Voters {
				latenciesByNode[id] = append(latenciesByNode[id], sample.latency)
			}
		}
	}
	for _, latencies := range latenciesByNode {
		slices.Sort(latencies)
		worst = max(worst, latencies[len(latencies)*99/100])
	}
	return worst
}

func (r *latencyRun) isolateRack(rack string) {
	var inside []string
	outside := slices.Clone(r.addresses)
	for _, m := range r.machines {
		if m.rack == rack {
			inside = append(inside, m.address)
		} else {
			outside = append(outside, m.address)
		}
	}
	r.Partition(inside, append(outside, "operator"))
}

// maxFaultP99 is the goal for the visible p99 over a failed node's keys.
const maxFaultP99 = 250 * millisecond

// requireLowLatency applies fault, and checks each of the next secondCount seconds.
func (r *latencyRun) requireLowLatency(secondCount int, fault func()) {
	placement, start := r.machines[0].node.GetRing(), r.Now()
	fault()
	r.advanceTime(time.Duration(secondCount) * time.Second)
	r.finish()
	for second := range secondCount {
		require.Less(r.t, r.computeWorstP99(placement, start+time.Duration(second)*time.Second), maxFaultP99, "second %d", second)
	}
}

func TestViewsLeaveASourceWhoseDiskStalls(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{nodeCount: 3, clientCount: 8, watchedClientCount: 1, keysPerClient: 20, valueBytes: 100_000, writesPerSecond: 200})
	r.requireLowLatency(3, func() { r.machines[1].process.ExtraBlockingDelay = time.Minute })
}

func TestViewsStayCurrentWhileARackIsCutOff(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{
		nodeCount: 12, rackCount: 4, clientCount: 6, watchedClientCount: 2, keysPerClient: 50, valueBytes: 100, writesPerSecond: 1000,
		networkDelay: simnet.Delay{Minimum: 2 * millisecond, Maximum: 6 * millisecond, TailProbability: 0.004, Tail: 50 * millisecond},
	})
	r.requireLowLatency(7, func() {
		r.isolateRack("rack-1")
		r.After(5*time.Second, r.Heal)
	})
}

func TestRingVersionsOfAJoinDoNotFloodTheCluster(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{nodeCount: 60})
	receivers := map[string]bool{}
	r.OnDeliver = func(_, to string, message wire.Message) {
		if _, isUpdate := message.(*wire.RingUpdate); isUpdate {
			receivers[to] = true
		}
	}
	r.startNode(r.addMachine())
	r.advanceTime(2 * time.Second)
	r.waitUntilHealthy()
	require.NoError(t, r.err)
	require.Less(t, len(receivers), 30)
	for _, m := range r.machines {
		require.Len(t, m.node.GetRing().Nodes, 61)
	}
}

func TestCopyUnderWritesIsNotBoundByTheRoundTrip(t *testing.T) {
	t.Parallel()
	r := startLatencyRun(t, latencySettings{
		nodeCount: 3, clientCount: 2, keysPerClient: 10_000, valueBytes: 100, writesPerSecond: 100,
		networkDelay: simnet.Delay{Minimum: 2 * millisecond, Maximum: 3 * millisecond},
	})
	r.replaceDisk(r.machines[2], vfs.NewMemory())
	r.startNode(r.machines[2])
	r.waitUntil("a learner", func() bool { return len(r.machines[2].node.GetReplica().GetRangeStatuses()) > 0 })
	start := r.Now()
	r.waitUntil("a copy", func() bool { return r.machines[2].node.GetStore().GetStats().KeyCount == len(r.keys) })
	require.NoError(t, r.err)
	require.Less(t, r.Now()-start, time.Second)
}
