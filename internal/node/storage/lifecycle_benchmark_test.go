package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// BenchmarkKeyLifecycle reports the loop's time for each key in each phase of the life of -storage.keys
// keys of 8 owners. It makes the same calls as a voter, in batches of 64. Run it with -benchtime=1x.
func BenchmarkKeyLifecycle(b *testing.B) {
	const batchCount, batchesPerSync = 64, 64
	node, source := startRealStore(b, Config{Directory: b.TempDir()}), newRecordSource(16)
	store, keyCount, owners := node.store, *largeKeyCount, make([]string, 8)
	for index := range owners {
		owners[index] = fmt.Sprint("zone-", index)
	}
	records, handles := make([]record.Record, batchCount), make([]Handle, batchCount)
	measurePhase := func(name string, stride int, changeKeys func()) {
		var loopTime time.Duration
		for start := 0; start+batchCount <= keyCount; start += batchCount {
			for position := range records {
				index := (start + position) * stride % keyCount
				records[position] = source.makeRecord(formatKey(index))
				records[position].Owner.Name = owners[index%len(owners)]
			}
			node.loop.Call(func() {
				startTime := time.Now()
				changeKeys()
				loopTime += time.Since(startTime)
			})
			if start%(batchCount*batchesPerSync) == 0 {
				node.waitUntilDurable()
			}
		}
		b.ReportMetric(float64(loopTime.Nanoseconds())/float64(keyCount), name+"-ns/key")
	}
	prefetchKeys := func() { store.PrefetchKeysForChange(batchCount, func(index int) string { return records[index].Key }) }
	saveRecords := func() {
		prefetchKeys()
		for index := range records {
			handles[index], _, _ = appendPending(store, records[index])
		}
		for index := range records {
			store.MarkSavedAt(handles[index], records[index].Key, records[index].Version)
		}
	}
	for b.Loop() {
		// Each prime stride visits the keys in another order.
		measurePhase("copy", 1, func() { store.AppendSavedBatch(records, func(int) {}) })
		measurePhase("update", 7919, saveRecords)
		measurePhase("delete", 104729, func() {
			for index := range records {
				records[index] = record.Record{Key: records[index].Key, Header: record.Header{Version: records[index].Version, Deleted: true}}
			}
			saveRecords()
		})
		measurePhase("purge", 1299709, func() {
			prefetchKeys()
			for index := range records {
				store.Purge(records[index].Key)
			}
		})
		measurePhase("create", 1, func() {
			for index := range records {
				records[index].Version.Generation = 1000
			}
			saveRecords()
		})
	}
}
