package sim

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// runOnThreeNodes runs steps with the production timeouts.
func runOnThreeNodes(t *testing.T, steps func(c *cluster)) {
	testutil.SkipIfShort(t, "a simulation under load")
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 4<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		steps(c)
	}).Err)
}

// The deltas take under 1% of each disk, and the reads of their anchors would take 160%.
func TestEditsOfLargeValuesAreFastOnASlowDisk(t *testing.T) {
	const keyCount, valueBytes, editInterval, diskBytesPerSecond = 100, 100_000, 5 * millisecond, 12_500_000
	var maxLatency time.Duration
	runOnThreeNodes(t, func(c *cluster) {
		w, value := c.startLoadWriter("editor", 1, 8), make([]byte, valueBytes)
		_, err := rand.NewChaCha8([32]byte{}).Read(value)
		require.NoError(t, err)
		editValues := func(count int) {
			for index := range count {
				w.pendingCount++
				startTime := c.Now()
				binary.BigEndian.PutUint64(value, uint64(startTime))
				operation := &writer.Operation{Key: w.getKey(index % keyCount), Value: value, IsAsync: true}
				operation.Handler = writer.HandlerFunc(func(result writer.Result) {
					require.NoError(t, result.Err)
					w.pendingCount--
					maxLatency = max(maxLatency, c.Now()-startTime)
				})
				w.writer.EncodeValue(operation)
				require.NoError(t, w.writer.Reserve(operation))
				w.writer.Submit(operation)
				c.advanceTime(editInterval)
			}
			c.waitUntil("the edits", func() bool { return w.pendingCount == 0 })
		}
		editValues(keyCount)
		for _, m := range c.machines {
			m.process.Hardware.DiskBytesPerSecond = diskBytesPerSecond
		}
		c.advanceTime(time.Second)
		maxLatency = 0
		sentBytes := 0
		c.OnSend = func(from, _ string, message wire.Message) {
			if write, isWrite := message.(*wire.Write); isWrite && from == w.name {
				sentBytes += len(write.Record.Value)
			}
		}
		editValues(3 * keyCount)
		t.Logf("slowest edit: %v; %d bytes sent", maxLatency, sentBytes)
		require.Less(t, sentBytes, keyCount*valueBytes/10, "bytes sent for the edits")
	})
	knownissue.Expect(t, "the slowest edit", func(t require.TestingT) {
		require.Less(t, maxLatency, 100*millisecond, "the slowest edit")
	})
}

// The nodes save about 600 writes/s. One writer offers 1,300, and the others 100 together.
func TestBusiestWriterSharesTheDelayOfAnOverload(t *testing.T) {
	const otherCount, keyCount, valueBytes, writesPerSecond = 6, 4000, 3000, 100
	var busiestLatency, otherLatency time.Duration
	runOnThreeNodes(t, func(c *cluster) {
		for _, m := range c.machines {
			m.process.Hardware = simnet.Hardware{MessageTime: 10 * microsecond, KibibyteTime: 300 * microsecond}
		}
		busiest := &openLoop{cluster: c, random: c.random, writesPerSecond: writesPerSecond}
		others := &openLoop{cluster: c, random: c.random, writesPerSecond: writesPerSecond}
		busiest.writers = append(busiest.writers, c.startLoadWriter("market", keyCount, valueBytes))
		for index := range otherCount {
			others.writers = append(others.writers, c.startLoadWriter(fmt.Sprint("zone", index), 100, valueBytes))
		}
		busiest.runTick()
		others.runTick()
		c.advanceTime(3 * time.Second)
		busiest.writesPerSecond = 1300
		c.advanceTime(2 * time.Second)
		for _, w := range others.writers {
			w.maxLatency = 0
		}
		c.advanceTime(6 * time.Second)
		busiestLatency = busiest.writers[0].maxLatency
		for _, w := range others.writers {
			otherLatency = max(otherLatency, w.maxLatency)
		}
		t.Logf("slowest write: %v of the busiest writer, %v of the others", busiestLatency, otherLatency)
	})
	knownissue.Expect(t, "the busiest writer's latency", func(t require.TestingT) {
		require.Less(t, busiestLatency, max(time.Second, 2*otherLatency), "the busiest writer's latency")
	})
}
