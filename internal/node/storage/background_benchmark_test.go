package storage

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// getActivity names the background work of store. The first syncs of a segment overlap the footer of the last one.
func getActivity(store *Store) string {
	switch {
	case store.checkpoints.phase == checkpointWriting:
		return "checkpoint"
	case store.cleaner.phase == cleanerScanning:
		return "scan"
	case store.cleaner.phase == cleanerMoving:
		return "move"
	case store.log.GetLastSequence()-store.log.GetFirstSequence() < 20:
		return "roll"
	}
	return "none"
}

// BenchmarkBackgroundWork reports the latency of 7,500 writes/s of 3.3 KB, by the background work at their
// start. The store has 500 MB of values, and 2 million more keys for its checkpoints. It runs for 25 s.
func BenchmarkBackgroundWork(b *testing.B) {
	const keyCount, smallKeyCount, valueBytes, writesPerSecond = 150_000, 2_000_000, 3300, 7500
	const writeCount = 25 * writesPerSecond
	node := startRealStore(b, Config{Directory: b.TempDir(), LogRetentionBytes: 16 << 20})
	node.loadKeys(newRecordSource(16), smallKeyCount, func(index int) string { return formatKey(keyCount + index) })
	source := newRecordSource(valueBytes)
	node.loadKeys(source, keyCount, formatKey)
	node.loadKeys(source, keyCount, func(int) string { return formatKey(rand.IntN(keyCount)) })
	time.Sleep(3 * time.Second)
	latencies, before := map[string][]time.Duration{}, node.getStats()
	b.ResetTimer()
	node.offerWrites(writeCount, writesPerSecond, func() (record.Record, func(time.Duration)) {
		name := getActivity(node.store)
		return source.makeRecord(formatKey(drawSkewedIndex(keyCount))), func(latency time.Duration) { latencies[name] = append(latencies[name], latency) }
	})
	for name, samples := range latencies {
		slices.Sort(samples)
		b.ReportMetric(100*float64(len(samples))/float64(writeCount), name+"-%")
		b.ReportMetric(float64(samples[len(samples)/2].Microseconds()), name+"-p50-µs")
		b.ReportMetric(float64(samples[len(samples)*99/100].Microseconds()), name+"-p99-µs")
	}
	after := node.getStats()
	b.ReportMetric(float64(after.WrittenBytes-before.WrittenBytes)/float64(writeCount*valueBytes), "written/logical")
	b.ReportMetric(float64(after.DiskBytes)/float64(after.LiveBytes), "disk/live")
}
