package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const manualLease = 2 * time.Second

// openLeasedWriters has each of cores open writerCount names, one after another.
func openLeasedWriters(t *testing.T, world *simnet.World, cores []clientcore.Core, writerCount int) []*writer.Writer {
	writers, openedCount := make([]*writer.Writer, len(cores)*writerCount), 0
	var openWriter func(index int)
	openWriter = func(index int) {
		cores[index/writerCount].Dispatcher.OpenWriter(fmt.Sprint("leased-", index), writer.Options{Lease: manualLease}, func(opened *writer.Writer, err error) {
			require.NoError(t, err)
			if writers[index], openedCount = opened, openedCount+1; (index+1)%writerCount != 0 {
				openWriter(index + 1)
			}
		})
	}
	for index := range cores {
		openWriter(index * writerCount)
	}
	require.True(t, world.RunUntil(time.Minute, func() bool { return openedCount == len(writers) }), "%d writers are open", openedCount)
	return writers
}

func countStoppedWriters(writers []*writer.Writer) int {
	return len(slices.DeleteFunc(slices.Clone(writers), func(open *writer.Writer) bool { return !open.IsStopped() }))
}

// One renewal for each writer would take the leader's whole CPU.
func TestManyLeasesOutlastAPauseOfAllNodesAndTheLossOfTheLeader(t *testing.T) {
	t.Parallel()
	const clientCount, writerCount = 200, 10
	r := startManyClientsRun(t, 5, clientCount, 0)
	writers := openLeasedWriters(t, r.World, r.cores, writerCount)
	r.limitNodeCPU(150 * microsecond)
	findLeader := func() *machine {
		return r.listMachines(func(m *machine) bool { return m.isRunning() && m.node.GetController().GetStats().IsLeader })[0]
	}
	requireSteadyRenewals := func(event string) {
		r.advanceTime(2 * manualLease)
		leader := findLeader()
		clear(r.sentCounts)
		r.advanceTime(manualLease)
		require.Zero(t, countStoppedWriters(writers), "fenced writers after %s", event)
		require.InDelta(t, 4*clientCount, r.sentCounts["*wire.RenewLeases"]+r.sentCounts["*wire.Command"], clientCount/10, "renewals after %s", event)
		require.Same(t, leader, findLeader())
	}
	requireSteadyRenewals("the opens")

	for _, m := range r.machines {
		m.process.Pause()
	}
	r.advanceTime(5 * time.Second)
	for _, m := range r.machines {
		m.process.Resume()
	}
	requireSteadyRenewals("the pause")

	r.stopNode(findLeader(), losePower)
	requireSteadyRenewals("the loss of the leader")
}

// startRelayedCore returns a client of the first relay.
func (r *relayRun) startRelayedCore(address string) (*simnet.Process, clientcore.Core) {
	process := r.StartProcess(address)
	core := clientcore.New(clientcore.Config{Session: session.Config{Loop: process, Network: process, Addresses: []string{r.relays[0].address}, UsesRelay: true}})
	r.requireWithin(time.Second, "the ring", func() bool { return core.Session.GetRing() != nil })
	return process, core
}

func TestQueuedWritesCostNoLeaseThroughARelay(t *testing.T) {
	for _, slowLink := range []string{"client", "nodes"} {
		t.Run(slowLink, func(t *testing.T) {
			runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
				r.OnSend, r.OnDeliver = nil, nil
				process, core := r.startRelayedCore("zone")
				writers := openLeasedWriters(r.t, r.World, []clientcore.Core{core}, 2)
				r.advanceTime(time.Second)
				slowProcesses := []*simnet.Process{process}
				if slowLink == "nodes" {
					slowProcesses = []*simnet.Process{r.machines[0].process, r.machines[1].process, r.machines[2].process}
				}
				const bytesPerSecond = 300_000
				for _, slow := range slowProcesses {
					slow.Hardware.LinkBytesPerSecond = bytesPerSecond
				}
				// These stand for writes. They need no reply, and no window bounds their queue of 4 s.
				filler := &wire.CloseWriter{Writer: record.Writer{Name: strings.Repeat("x", 250), Epoch: 1}}
				for index := range 4 * bytesPerSecond / 250 * len(slowProcesses) {
					core.Session.Send(core.Session.GetRing().Nodes[index%len(r.machines)].ID, filler)
				}
				r.advanceTime(4 * manualLease)
				for _, slow := range slowProcesses {
					slow.Hardware.LinkBytesPerSecond = 0
				}
				require.Zero(r.t, countStoppedWriters(writers))
				process.Kill()
			})
		})
	}
}

func TestLeasesLastThroughARelayOfRelease5(t *testing.T) {
	runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
		r.relays[0].process.FormatVersion = wire.FormatVersion5
		r.OnSend, r.OnDeliver = func(_, _ string, message wire.Message) {
			require.NotEqual(r.t, "*wire.RenewLeases", fmt.Sprintf("%T", message))
		}, nil
		process, core := r.startRelayedCore("zone")
		writers := openLeasedWriters(r.t, r.World, []clientcore.Core{core}, 2)
		r.advanceTime(3 * manualLease)
		require.Zero(r.t, countStoppedWriters(writers))
		process.Kill()
	})
}

// The first stalls raise the clients' timeout for a relay above the lease.
func TestLeasesOutlastAlternatingStallsOfRelays(t *testing.T) {
	runWithAdjustedRelays(t, 2, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
		r.OnSend, r.OnDeliver = nil, nil
		var cores []clientcore.Core
		for range 8 {
			leased, _ := r.startReader("key/")
			cores = append(cores, leased.core)
		}
		writers := openLeasedWriters(r.t, r.World, cores, 1)
		r.advanceTime(manualLease)
		for index, stallTime := range []time.Duration{600 * millisecond, 2500 * millisecond, 3 * time.Second, 5 * time.Second} {
			r.relays[index%2].process.Pause()
			r.advanceTime(stallTime)
			r.relays[index%2].process.Resume()
			r.advanceTime(300 * millisecond)
		}
		r.advanceTime(manualLease)
		require.Zero(r.t, countStoppedWriters(writers))
	})
}

// The client's CPU suffices for its renewals, but takes longer than a lease to send the closes.
func TestCloseOfManyWritersLetsNoLeaseLapse(t *testing.T) {
	t.Parallel()
	const writerCount = 1000
	isLapsed := map[string]bool{}
	runContentionSeed(t, 1, func(c contention) {
		process := c.StartProcess("zones")
		writers := openLeasedWriters(t, c.World, []clientcore.Core{c.connectProcess(process)}, writerCount)
		process.Hardware.MessageTime = millisecond
		c.advanceTime(2 * manualLease)
		require.Zero(t, countStoppedWriters(writers), "fenced writers before the close")
		process.After(0, func() {
			for _, open := range writers {
				open.Close()
			}
		})
		c.advanceTime(15 * time.Second)
		watch := c.connectClient("watcher").Control.NewWriterWatch("leased-")
		var handleEvents func([]wire.WriterEvent, error)
		handleEvents = func(events []wire.WriterEvent, _ error) {
			for _, event := range events {
				isLapsed[event.Name] = event.State == wire.WriterLeaseLapsed
			}
			watch.Poll(handleEvents)
		}
		watch.Poll(handleEvents)
		c.waitUntil("the state of each name", func() bool { return len(isLapsed) == writerCount })
	})
	maps.DeleteFunc(isLapsed, func(_ string, hasLapsed bool) bool { return !hasLapsed })
	lapsedCount := len(isLapsed)
	knownissue.Expect(t, "lapsed names", func(t require.TestingT) { require.Zero(t, lapsedCount, "lapsed names") })
}
