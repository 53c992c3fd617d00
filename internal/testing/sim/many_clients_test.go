package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// manyClientsRun has nodes in 3 racks, and clients that are connected to all of them and have done nothing else.
type manyClientsRun struct {
	*latencyRun
	cores []clientcore.Core
	// sentCounts counts the messages of each type that clients have sent, and receivedCounts those that were sent to them.
	sentCounts, receivedCounts map[string]int
}

func startManyClientsRun(t *testing.T, nodeCount, clientCount int, passTimePerClient time.Duration) *manyClientsRun {
	r := &manyClientsRun{sentCounts: map[string]int{}, receivedCounts: map[string]int{}, latencyRun: startLatencyRun(t, latencySettings{
		nodeCount: nodeCount, rackCount: 3, clientCount: 1, keysPerClient: 600, valueBytes: 100, writesPerSecond: 1, passTimePerClient: passTimePerClient,
		networkDelay: simnet.Delay{Minimum: millisecond, Maximum: 2 * millisecond},
	})}
	for index := range clientCount {
		process := r.StartProcess(fmt.Sprint("crowd-", index))
		r.addresses = append(r.addresses, process.GetAddress())
		r.cores = append(r.cores, clientcore.New(clientcore.Config{
			Session: session.Config{Loop: process, Network: process, Addresses: r.listAddresses(), Rack: fmt.Sprint("rack-", index%3)},
		}))
	}
	r.advanceTime(time.Second)
	for _, core := range r.cores {
		for _, member := range core.Session.GetRing().Nodes {
			core.Session.Connect(member.ID)
		}
	}
	r.advanceTime(time.Second)
	r.OnSend = func(from, to string, message wire.Message) {
		if strings.HasPrefix(from, "crowd-") {
			r.sentCounts[fmt.Sprintf("%T", message)]++
		} else if strings.HasPrefix(to, "crowd-") {
			r.receivedCounts[fmt.Sprintf("%T", message)]++
		}
	}
	return r
}

// limitNodeCPU charges messageTime for each message of a node.
func (r *manyClientsRun) limitNodeCPU(messageTime time.Duration) {
	for _, m := range r.machines {
		m.process.Hardware = simnet.Hardware{MessageTime: messageTime}
	}
}

// watchKeys has every client watch 20 keys at once, and returns the time until the last has loaded them.
func (r *manyClientsRun) watchKeys() time.Duration {
	start, loadedCount := r.Now(), 0
	for index, core := range r.cores {
		var names []string
		for _, key := range r.keys[index%(len(r.keys)-20):][:20] {
			names = append(names, key.name)
		}
		watching := core.Reader.NewView(view.Options{})
		watching.Watch(names, func(err error) { require.NoError(r.t, err); loadedCount++ })
		r.views = append(r.views, watching)
	}
	require.True(r.t, r.RunUntil(30*time.Second, func() bool { return loadedCount == len(r.cores) }), "%d clients have loaded", loadedCount)
	return r.Now() - start
}

// The nodes need over a second for the first answers, which is no reason to ask another.
func TestAMassLoadStaysOnNodesThatAreShortOfCPU(t *testing.T) {
	t.Parallel()
	const clientCount = 600
	r := startManyClientsRun(t, 6, clientCount, 350*microsecond)
	r.limitNodeCPU(150 * microsecond)
	duration := r.watchKeys()
	r.advanceTime(3 * time.Second)
	streamCount := clientCount * len(r.machines[0].node.GetRing().Ranges)
	t.Logf("loaded in %v, with %d opens of %d streams and %d probes", duration, r.sentCounts["*wire.OpenStream"], streamCount, r.sentCounts["*wire.Read"])
	require.Less(t, r.sentCounts["*wire.OpenStream"], 3*streamCount)
	require.Less(t, duration, 5*time.Second)
}

func TestViewsLeaveASilentNodeThatHasManyClients(t *testing.T) {
	t.Parallel()
	r := startManyClientsRun(t, 3, 300, 650*microsecond)
	r.watchKeys()
	r.advanceTime(2 * time.Second)
	r.isolateRack("rack-1")
	for range 40 {
		r.advanceTime(50 * millisecond)
		require.False(t, slices.ContainsFunc(r.views[1:], func(watching *view.View) bool { return watching.GetLag() > time.Second }))
	}
}

func TestAMassOpenAddsFewRequestsToAControllerThatIsShortOfCPU(t *testing.T) {
	t.Parallel()
	const clientCount = 600
	r := startManyClientsRun(t, 3, clientCount, 0)
	r.limitNodeCPU(150 * microsecond)
	start, openedCount := r.Now(), 0
	for index, core := range r.cores {
		core.Dispatcher.OpenWriter(fmt.Sprint("writer-", index), writer.Options{}, func(_ *writer.Writer, err error) { require.NoError(t, err); openedCount++ })
	}
	require.True(t, r.RunUntil(15*time.Second, func() bool { return openedCount == clientCount }), "%d writers are open", openedCount)
	t.Logf("opened in %v, with %d requests and %d probes", r.Now()-start, r.sentCounts["*wire.OpenWriter"], r.sentCounts["*wire.Hello"])
	require.Less(t, r.sentCounts["*wire.OpenWriter"], 5*clientCount)
}

func TestAHintReachesABoundedNumberOfClientsAndARingAll(t *testing.T) {
	t.Parallel()
	const clientCount = 1500
	r := startManyClientsRun(t, 3, clientCount, 0)
	r.machines[1].process.Pause()
	r.advanceTime(time.Second)
	require.InDelta(t, 2*1024, r.receivedCounts["*wire.Suspicion"], 2, "each of two neighbors reports the silent node")
	r.advanceTime(5 * time.Second)
	version := r.machines[0].node.GetRing().Version
	require.Empty(t, slices.DeleteFunc(r.cores, func(core clientcore.Core) bool { return core.Session.GetRing().Version == version }))
}
