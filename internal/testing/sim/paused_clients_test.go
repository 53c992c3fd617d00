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
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// writerCrowd is three nodes with the timeouts of production, and clients that each have a writer and are connected to all nodes.
type writerCrowd struct {
	*cluster
	t       *testing.T
	writers []*loadWriter
	// messageCount counts what the clients send, and valueBytes the values in that.
	messageCount, valueBytes int
}

// runWithWriterCrowd runs steps for each of relayCounts. With zero the clients dial the nodes.
func runWithWriterCrowd(t *testing.T, clientCount, maxQueuedCost int, relayCounts []int, steps func(r *writerCrowd)) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	for _, relayCount := range relayCounts {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			t.Parallel()
			drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3, relayCount: relayCount}
			drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 4<<20
			drawn.node.Replica.Admission.MaxQueuedCost = maxQueuedCost
			require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
				r := &writerCrowd{cluster: c, t: t}
				c.OnSend, c.OnDeliver = r.countMessage, nil
				r.startWriters(clientCount)
				steps(r)
			}).Err)
		})
	}
}

func (r *writerCrowd) countMessage(from, _ string, message wire.Message) {
	if !strings.HasPrefix(from, "crowd-") {
		return
	}
	if forwarded, isForwarded := message.(*wire.Forwarded); isForwarded {
		message = forwarded.Message
	}
	if write, isWrite := message.(*wire.Write); isWrite {
		r.valueBytes += write.GetValueBytes()
	}
	r.messageCount++
}

func (r *writerCrowd) startWriters(clientCount int) {
	for index := range clientCount {
		name := fmt.Sprint("crowd-", index)
		process := r.StartProcess(name)
		config := session.Config{Loop: process, Network: process, Addresses: r.listAddresses()}
		if r.settings.relayCount > 0 {
			config.UsesRelay, config.Addresses = true, r.listRelayAddresses()
		}
		core := clientcore.New(clientcore.Config{Session: config})
		r.writers = append(r.writers, &loadWriter{cluster: r.cluster, process: process, core: core, name: name, valueBytes: 100, lastWrites: make([]uint64, 1)})
	}
	r.advanceTime(500 * millisecond)
	for _, w := range r.writers {
		w.core.Dispatcher.OpenWriter(w.name, writer.Options{}, func(opened *writer.Writer, err error) {
			require.NoError(r.t, err)
			w.writer = opened
			w.submitPut()
		})
	}
	r.advanceTime(2 * time.Second)
	r.requireSaved(time.Second)
}

func (r *writerCrowd) requireSaved(timeout time.Duration) {
	r.t.Helper()
	deadline := r.Now() + timeout
	for slices.ContainsFunc(r.writers, func(w *loadWriter) bool { return w.writeCount == 0 || w.pendingCount > 0 }) {
		require.Less(r.t, r.Now(), deadline, "writes are pending after %v", timeout)
		r.advanceTime(50 * millisecond)
	}
	require.NoError(r.t, r.err)
}

// measureCreates has each of writers keep pendingCount new keys in flight. It returns the rate after warmUpTime, and the clients' messages for each key.
// The first writer's maxLatency then covers the same period.
func (r *writerCrowd) measureCreates(writers []*loadWriter, pendingCount uint64, warmUpTime time.Duration) (rate, messagesPerKey float64) {
	const duration = 3 * time.Second
	countSaved := func() (count uint64) {
		for _, w := range writers {
			count += w.writeCount - w.pendingCount
		}
		return count
	}
	for _, w := range writers {
		w.lastWrites = make([]uint64, 2000)
		w.setClosedLoop(pendingCount)
	}
	r.advanceTime(warmUpTime)
	firstCount := countSaved()
	r.messageCount = 0
	r.writers[0].maxLatency = 0
	r.advanceTime(duration)
	savedCount := float64(countSaved() - firstCount)
	for _, w := range writers {
		w.setClosedLoop(0)
	}
	return savedCount / duration.Seconds(), float64(r.messageCount) / savedCount
}

func TestBulkLoadOfManyClientsKeepsTheRateOfAFew(t *testing.T) {
	runWithWriterCrowd(t, 1000, 0, []int{0}, func(r *writerCrowd) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.NewServerHardware(0.03)
		}
		fewRate, _ := r.measureCreates(r.writers[1:21], 50, 3*time.Second)
		r.requireSaved(5 * time.Second)
		quiet := r.writers[0]
		quiet.thinkTime = 100 * millisecond
		quiet.setClosedLoop(1)
		// The nodes must first read every client's first window.
		manyRate, messagesPerKey := r.measureCreates(r.writers[21:], 60, 10*time.Second)
		quiet.setClosedLoop(0)
		r.t.Logf("%.0f and %.0f keys/s, %.1f messages for a key, quiet writer's latency %v", fewRate, manyRate, messagesPerKey, quiet.maxLatency)
		require.Greater(r.t, manyRate, fewRate/2)
		require.Less(r.t, messagesPerKey, 3.5, "the two phases are 2")
		require.Positive(r.t, quiet.maxLatency, "the quiet writer has saved nothing")
		require.Less(r.t, quiet.maxLatency, 5*time.Second)
	})
}

func TestBurstOfLargeValuesIsSentOnce(t *testing.T) {
	const clientCount, valueBytes = 200, 256 << 10
	runWithWriterCrowd(t, clientCount, 4<<20, []int{0, 3}, func(r *writerCrowd) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{LinkBytesPerSecond: 100 << 20, DiskBytesPerSecond: 20 << 20}
		}
		r.valueBytes = 0
		for _, w := range r.writers {
			w.valueBytes = valueBytes
			w.submitPut()
		}
		r.requireSaved(8 * time.Second)
		r.t.Logf("%.2f times the values were sent", float64(r.valueBytes)/(clientCount*valueBytes))
		require.Less(r.t, r.valueBytes, clientCount*valueBytes*11/10)
	})
}

func TestLargeValueIsSentBesideAStreamOfSmallerOnes(t *testing.T) {
	runWithWriterCrowd(t, 10, 8<<20, []int{0, 3}, func(r *writerCrowd) {
		stream := r.writers[0]
		stream.process.Hardware = simnet.Hardware{LinkBytesPerSecond: 10 << 20}
		stream.valueBytes, stream.lastWrites = 80<<10, make([]uint64, 48)
		large := &loadWriter{cluster: r.cluster, writer: stream.writer, name: "large", valueBytes: 3 << 20, lastWrites: make([]uint64, 3)}
		stream.setClosedLoop(12)
		r.advanceTime(time.Second)
		for range large.lastWrites {
			large.submitPut()
			r.advanceTime(1500 * millisecond)
			require.Zero(r.t, large.pendingCount, "the link needs 0.3 s for the value")
		}
		require.Less(r.t, stream.maxLatency, 1500*millisecond)
	})
}

func TestSilentClientsDelayALargeValueByNoMoreThanTwoGrantTimeouts(t *testing.T) {
	runWithWriterCrowd(t, 100, 4<<20, []int{0, 3}, func(r *writerCrowd) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{LinkBytesPerSecond: 100 << 20, DiskBytesPerSecond: 20 << 20}
		}
		for _, w := range r.writers {
			w.valueBytes = 512 << 10
			w.submitPut()
		}
		r.advanceTime(100 * millisecond)
		var liveWriters []*loadWriter
		for index, w := range r.writers {
			if index%10 == 9 {
				liveWriters = append(liveWriters, w)
			} else {
				w.process.Pause()
			}
		}
		r.writers = liveWriters
		r.advanceTime(3 * time.Second)
		hasPendingWrite := slices.ContainsFunc(liveWriters, func(w *loadWriter) bool { return w.pendingCount > 0 })
		r.requireSaved(time.Minute)
		knownissue.Expect(r.t, "a write is pending", func(t require.TestingT) { require.False(t, hasPendingWrite, "a write is pending") })
	})
}
