package storage

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/transport"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

var largeKeyCount = flag.Int("storage.keys", 10_000_000, "key count of BenchmarkLargeIndex")

// realStore is a Store on the production loop and file system.
type realStore struct {
	t      testing.TB
	loop   *transport.Loop
	config Config
	store  *Store
}

func startRealStore(t testing.TB, config Config) *realStore {
	node := &realStore{t: t, loop: transport.NewLoop(), config: config}
	node.config.Loop, node.config.FS = node.loop, vfs.OS{}
	node.config.OnFailure = func(err error) { panic(err) }
	node.openStore()
	t.Cleanup(func() {
		node.closeStore()
		node.loop.Close()
	})
	return node
}

func (n *realStore) openStore() {
	var err error
	n.loop.Call(func() { n.store, err = Open(n.config) })
	require.NoError(n.t, err)
}

func (n *realStore) closeStore() {
	var err error
	n.loop.Call(func() { err = n.store.Close() })
	require.NoError(n.t, err)
}

func (n *realStore) waitUntilDurable() {
	done := make(chan struct{})
	n.loop.Call(func() { n.store.Sync(func() { close(done) }) })
	<-done
}

func (n *realStore) getStats() (stats Stats) {
	n.loop.Call(func() { stats = n.store.GetStats() })
	return stats
}

// recordSource makes records with 20-byte keys in random order, and one value.
type recordSource struct {
	template record.Record
}

func newRecordSource(valueBytes int) *recordSource {
	value := make([]byte, valueBytes)
	for index := range value {
		value[index] = byte(rand.Uint32())
	}
	return &recordSource{record.Record{Value: value, Header: record.Header{
		Version: record.Version{Generation: 1}, Owner: record.Writer{Name: "zone-17", Epoch: 3},
		ValueLength: uint32(valueBytes), Checksum: record.ComputeChecksum(value),
	}}}
}

func formatKey(index int) string { return fmt.Sprintf("key/%016x", uint64(index)*0x9e3779b97f4a7c15) }

// formatArcKey returns a 20-byte key in the first twentieth of the ring, the arc of one node of 60.
func formatArcKey(index int) string {
	key := fmt.Appendf(nil, "key/%014x..", uint64(index)*0x9e3779b97f4a7c15<<8>>8)
	for suffix := uint16(0); ; suffix++ {
		if binary.BigEndian.PutUint16(key[len(key)-2:], suffix); ring.HashKey(string(key)) < ring.SlotCount/20 {
			return string(key)
		}
	}
}

func (r *recordSource) makeRecord(key string) record.Record {
	r.template.Key = key
	r.template.Version.Counter++
	return r.template
}

func (n *realStore) loadKeys(source *recordSource, keyCount int, formatKey func(int) string) {
	batchCount := min(2000, (4<<20)/len(source.template.Value))
	for start := 0; start < keyCount; start += batchCount {
		n.loop.Call(func() {
			for index := start; index < min(keyCount, start+batchCount); index++ {
				n.store.AppendSaved(source.makeRecord(formatKey(index)))
			}
		})
		n.waitUntilDurable()
	}
}

func drawSkewedIndex(keyCount int) int {
	if rand.IntN(4) > 0 {
		return rand.IntN(keyCount / 5)
	}
	return rand.IntN(keyCount)
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkOpenEmptyInMemory(b *testing.B) {
	h := startHarness(b, 1, getSmallConfig(1))
	b.ReportAllocs()
	for b.Loop() {
		h.config.FS = vfs.NewMemory()
		store, err := Open(h.config)
		require.NoError(b, err)
		require.NoError(b, store.Close())
	}
}

// BenchmarkSaturatedWrites overwrites 1 GB of 10 KB values, 80% of the writes to 20% of the keys.
func BenchmarkSaturatedWrites(b *testing.B) {
	const keyCount, valueBytes, batchCount = 100_000, 10_000, 100
	node, source := startRealStore(b, Config{Directory: b.TempDir(), LogRetentionBytes: 64 << 20}), newRecordSource(valueBytes)
	node.loadKeys(source, keyCount, formatKey)
	before, startCPU := node.getStats(), getCPUTime(b)
	b.SetBytes(valueBytes)
	for count := 1; b.Loop(); count++ {
		node.loop.Call(func() { node.store.AppendSaved(source.makeRecord(formatKey(drawSkewedIndex(keyCount)))) })
		if count%batchCount == 0 {
			node.waitUntilDurable()
		}
	}
	after := node.getStats()
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(b.N), "cpu-µs/op")
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(b.N*valueBytes), "written/logical")
	b.ReportMetric(float64(after.ReadBytes-before.ReadBytes)/float64(b.N*valueBytes), "read/logical")
	b.ReportMetric(float64(after.DiskBytes)/float64(after.LiveBytes), "disk/live")
}

// BenchmarkSyncLatency offers each store 7,500 writes/s of 3.3 KB, open loop, each
// a pending record, a Sync and a saved mark. Run it with -benchtime=60000x. With
// many keys the log grows into new files; with few it recycles and cleans.
func BenchmarkSyncLatency(b *testing.B) {
	variants := []struct {
		name   string
		config Config
	}{{"default", Config{}}, {"concurrent-syncs", Config{MaxConcurrentSyncs: 2}}}
	for _, storeCount := range []int{1, 6} {
		for _, keyCount := range []int{20_000, 100_000_000} {
			for _, variant := range variants {
				variant.config.LogRetentionBytes = 16 << 20
				b.Run(fmt.Sprintf("stores=%d/keys=%d/%s", storeCount, keyCount, variant.name), func(b *testing.B) {
					measureSyncLatency(b, storeCount, keyCount, variant.config)
				})
			}
		}
	}
}

// offerWrites makes writeCount writes, open loop, each a pending record, a Sync and a saved mark, and
// waits for them. drawWrite returns a record and the function that takes its latency. Both run on the loop.
func (n *realStore) offerWrites(writeCount, writesPerSecond int, drawWrite func() (record.Record, func(time.Duration))) {
	var group sync.WaitGroup
	group.Add(writeCount)
	start, count := n.loop.Now(), 0
	getDueTime := func() time.Duration { return start + time.Duration(count)*time.Second/time.Duration(writesPerSecond) }
	var writeDueRecords func()
	writeDueRecords = func() {
		for ; count < writeCount && getDueTime() <= n.loop.Now(); count++ {
			pending, addLatency := drawWrite()
			dueTime := getDueTime()
			n.store.AppendPending(pending)
			n.store.Sync(func() {
				addLatency(n.loop.Now() - dueTime)
				n.store.MarkSavedAt(0, pending.Key, pending.Version)
				group.Done()
			})
		}
		if count < writeCount {
			n.loop.After(getDueTime()-n.loop.Now(), writeDueRecords)
		}
	}
	n.loop.Post(writeDueRecords)
	group.Wait()
}

func measureSyncLatency(b *testing.B, storeCount, keyCount int, config Config) {
	const valueBytes, writesPerSecond = 3300, 7500
	latencies, nodes := make([]time.Duration, storeCount*b.N), make([]*realStore, storeCount)
	var group sync.WaitGroup
	for index := range nodes {
		config.Directory = b.TempDir()
		nodes[index] = startRealStore(b, config)
	}
	startCPU := getCPUTime(b)
	for index, node := range nodes {
		source, results := newRecordSource(valueBytes), latencies[index*b.N:index*b.N]
		group.Go(func() {
			node.offerWrites(b.N, writesPerSecond, func() (record.Record, func(time.Duration)) {
				return source.makeRecord(formatKey(drawSkewedIndex(keyCount))), func(latency time.Duration) { results = append(results, latency) }
			})
		})
	}
	group.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	for name, quantile := range map[string]float64{"p50-µs": 0.5, "p99-µs": 0.99, "p99.9-µs": 0.999} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)))].Microseconds()), name)
	}
	stats := nodes[0].getStats()
	b.ReportMetric(float64((getCPUTime(b)-startCPU).Microseconds())/float64(len(latencies)), "cpu-µs/op")
	b.ReportMetric(float64(stats.WrittenBytes)/float64(b.N*valueBytes), "written/logical")
	b.ReportMetric(float64(b.N)/float64(stats.SyncCount), "writes/sync")
}

// BenchmarkVoterWrites reports the loop's time for the calls that a voter makes for
// one write, in batches of 32 over 200,000 keys.
func BenchmarkVoterWrites(b *testing.B) {
	const keyCount, batchCount = 200_000, 32
	node, source := startRealStore(b, Config{Directory: b.TempDir()}), newRecordSource(300)
	node.loadKeys(source, keyCount, formatKey)
	store, batch, loopTime := node.store, make([]record.Record, batchCount), time.Duration(0)
	handles := make([]Handle, batchCount)
	runTimed := func(step func()) func() {
		return func() {
			start := time.Now()
			step()
			loopTime += time.Since(start)
		}
	}
	appendBatch := runTimed(func() {
		store.PrefetchKeysForChange(len(batch), func(index int) string { return batch[index].Key })
		for index := range batch {
			handles[index], _, _ = appendPending(store, batch[index])
		}
	})
	markBatch := runTimed(func() {
		store.PrefetchHandles(len(batch), func(index int) Handle { return handles[index] })
		for index := range batch {
			store.MarkSavedAt(handles[index], batch[index].Key, batch[index].Version)
			store.PeekSaved(handles[index], batch[index].Key)
		}
	})
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N/batchCount + 1 {
		for index := range batch {
			batch[index] = source.makeRecord(formatKey(rand.IntN(keyCount)))
		}
		node.loop.Call(appendBatch)
		node.waitUntilDurable()
		node.loop.Call(markBatch)
	}
	b.ReportMetric(float64(loopTime.Nanoseconds())/float64(b.N), "loop-ns/op")
}

// BenchmarkLargeIndex measures a store of 10 million 20-byte keys of one arc, created in random order.
func BenchmarkLargeIndex(b *testing.B) {
	keyCount := *largeKeyCount
	node, source := startRealStore(b, Config{Directory: b.TempDir(), CacheBytes: 1, MaxRetainedEntries: 1}), newRecordSource(16)
	node.loadKeys(source, keyCount, formatArcKey)
	keys := make([]string, 1<<20)
	for index := range keys {
		keys[index] = formatArcKey(rand.IntN(keyCount))
	}
	runOnLoop := func(name string, step func(key string)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for start := 0; start < b.N; start += 1000 {
				node.loop.Call(func() {
					for count := start; count < min(b.N, start+1000); count++ {
						step(keys[count%len(keys)])
					}
				})
			}
		})
	}
	measureRestart := func(b *testing.B) {
		var before, after runtime.MemStats
		for b.Loop() {
			b.StopTimer()
			node.closeStore()
			node.store = nil
			runtime.GC()
			runtime.GC()
			runtime.ReadMemStats(&before)
			b.StartTimer()
			node.openStore()
		}
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&after)
		stats := node.getStats()
		require.Equal(b, keyCount, stats.KeyCount)
		b.ReportMetric((float64(after.HeapAlloc)-float64(before.HeapAlloc))/float64(keyCount), "heap-B/key")
		b.ReportMetric(float64(stats.IndexBytes)/float64(keyCount), "estimated-B/key")
		b.ReportMetric(float64(stats.ReadBytes)/1e6, "read-MB")
	}
	b.Run("RestartAfterLoad", measureRestart)
	runOnLoop("Get", func(key string) { node.store.Get(key) })
	runOnLoop("Scan100", func(key string) {
		count := 0
		node.store.ScanKeys(key, func(string, ring.Slot, record.State) bool { count++; return count < 100 })
	})
	runOnLoop("AppendSaved", func(key string) { node.store.AppendSaved(source.makeRecord(key)) })
	runOnLoop("AppendPendingAndMark", func(key string) {
		pending := source.makeRecord(key)
		node.store.AppendPending(pending)
		node.store.MarkSavedAt(0, key, pending.Version)
	})
	b.Run("RestartAfterUpdates", measureRestart)
}
