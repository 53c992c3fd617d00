package sim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// latencyProbe writes at a fixed rate, and records when each write becomes visible in each view.
type latencyProbe struct {
	*cluster
	writeTimes []time.Duration
	// unseenWrites holds, for each view and key, the indexes of the writes that are not visible yet.
	unseenWrites []map[string][]int
	latencies    []time.Duration
}

func startLatencyProbe(c *cluster) *latencyProbe {
	p := &latencyProbe{cluster: c}
	c.OnDeliver = nil // The history is not checked here.
	const clientCount = 4
	readyCount := 0
	for index := range clientCount {
		cl, unseen := c.startClient(), map[string][]int{}
		p.unseenWrites = append(p.unseenWrites, unseen)
		c.waitUntil("a ring", func() bool { return cl.session.GetRing() != nil })
		cl.openWriter(fmt.Sprint("writer", index), writer.Options{}, func() { readyCount++ })
		cl.reader.NewView(view.Options{OnChange: func(item view.Item) {
			for len(unseen[item.Key]) > 0 && unseen[item.Key][0] <= int(binary.LittleEndian.Uint32(item.Value)) {
				p.latencies = append(p.latencies, c.Now()-p.writeTimes[unseen[item.Key][0]])
				unseen[item.Key] = unseen[item.Key][1:]
			}
		}}).WatchPrefix("", func(error) { readyCount++ })
	}
	c.waitUntil("open writers and views", func() bool { return readyCount == 2*clientCount })
	p.writeContinuously()
	return p
}

func (p *latencyProbe) writeContinuously() {
	const keyCount, writeInterval = 1000, 250 * microsecond
	keyIndex := p.random.IntN(keyCount)
	key, owner := fmt.Sprint("key", keyIndex), p.clients[keyIndex%len(p.clients)].writer
	for _, unseen := range p.unseenWrites {
		unseen[key] = append(unseen[key], len(p.writeTimes))
	}
	operation := &writer.Operation{
		Key: key, Kind: writer.KindPut, Value: binary.LittleEndian.AppendUint32(nil, uint32(len(p.writeTimes))), IsAsync: true,
		Handler: writer.HandlerFunc(func(result writer.Result) {
			if result.Err != nil {
				p.fail(result.Err)
			}
		}),
	}
	p.writeTimes = append(p.writeTimes, p.Now())
	if err := owner.Reserve(operation); err != nil {
		p.fail(err)
	}
	owner.Submit(operation)
	p.After(writeInterval, p.writeContinuously)
}

// measureP99 returns the visible p99 of the next second.
func (p *latencyProbe) measureP99() time.Duration {
	p.latencies = nil
	p.advanceTime(time.Second)
	slices.Sort(p.latencies)
	return p.latencies[len(p.latencies)*99/100]
}

// TestHandoffKeepsVisibleLatency measures the delays of the protocol alone, with production
// timeouts: the simulated CPU takes no time, and the simulated disk has no bandwidth limit.
func TestHandoffKeepsVisibleLatency(t *testing.T) {
	for seed := uint64(1); seed <= testutil.GetSeedCount(3); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			drawn := settings{world: simnet.Config{Seed: seed}, nodeCount: 6}
			drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter = 1<<20, 3*time.Second
			result := runScenario(drawn, Options{}, func(c *cluster) {
				probe := startLatencyProbe(c)
				c.advanceTime(2 * time.Second)
				healthy := probe.measureP99()
				c.startNode(c.addMachine())
				duringJoin := probe.measureP99()
				c.waitUntilHealthy()
				c.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: c.machines[seed].address}, func(*wire.CommandReply) {})
				duringLeave := probe.measureP99()
				t.Logf("visible p99: %v healthy, %v during the join, %v during the leave", healthy, duringJoin, duringLeave)
				require.LessOrEqual(t, max(duringJoin, duringLeave), healthy*12/10)
			})
			require.NoError(t, result.Err)
		})
	}
}
