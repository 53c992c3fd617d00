package peer

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

type countingHandler struct{ disconnectCount int }

func (*countingHandler) BuildHello() *wire.PeerHello           { return &wire.PeerHello{} }
func (*countingHandler) HandleOpen(*Peer)                      {}
func (*countingHandler) HandlePeerMessage(*Peer, wire.Message) {}
func (h *countingHandler) HandleDisconnect(*Peer)              { h.disconnectCount++ }

// startNeighbors starts two nodes that dial each other.
func startNeighbors(world *simnet.World, handler Handler) (sets []*Set, processes []*simnet.Process) {
	for id := ring.NodeID(1); id <= 2; id++ {
		getAddress := func(id ring.NodeID) string { return fmt.Sprint("node", id) }
		process := world.StartProcess(getAddress(id))
		started := NewSet(Config{
			Loop: process, Network: process, Logger: slog.New(slog.DiscardHandler), Handler: handler, Address: getAddress(id), ResolveAddress: getAddress,
			SuspicionTimeout: 50 * time.Millisecond, RequestTimeout: time.Second, RetryInterval: 200 * time.Millisecond,
		})
		process.Listen(started)
		started.SetRing(&ring.Ring{ClusterID: 1}, id)
		started.FindOrCreate(3 - id).relation = RelationSource
		var tick func()
		tick = func() {
			started.CheckPeers(process.Now(), 0, 0)
			process.After(10*time.Millisecond, tick)
		}
		process.After(0, tick)
		sets, processes = append(sets, started), append(processes, process)
	}
	return sets, processes
}

func TestSimultaneousDialsEndInOneLinkOnASlowNetwork(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 400 * time.Millisecond} {
		world := simnet.NewWorld(simnet.Config{Seed: 1, NetworkDelay: simnet.Delay{Minimum: delay}})
		var handler countingHandler
		sets, _ := startNeighbors(world, &handler)
		world.RunFor(30 * time.Second)
		require.Less(t, handler.disconnectCount, 8, "delay %v", delay)
		require.True(t, sets[0].peers[0].IsOpen() && sets[1].peers[0].IsOpen(), "delay %v", delay)
	}
}

func TestLinkToASilentNeighborLastsLongerWhileThatIsReachable(t *testing.T) {
	for expectedDuration, startFault := range map[time.Duration]func(*simnet.Process){
		2 * time.Second: (*simnet.Process).PowerOff, 12 * time.Second: (*simnet.Process).Pause,
	} {
		world := simnet.NewWorld(simnet.Config{Seed: 1})
		sets, processes := startNeighbors(world, &countingHandler{})
		world.RunFor(time.Second)
		neighbor, startTime := sets[0].peers[0], world.Now()
		startFault(processes[1])
		neighbor.ExpectAnswer()
		require.True(t, world.RunUntil(time.Minute, func() bool { return !neighbor.IsOpen() }))
		require.InDelta(t, expectedDuration, world.Now()-startTime, float64(20*time.Millisecond))
	}
}
