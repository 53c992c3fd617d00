package ringkv_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/admin"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/vfs"
)

// measureDiskRates returns the bytes per second of durable sequential writes to a
// new file, and of a copy of that file on the same disk.
func measureDiskRates(b *testing.B) (writeRate, copyRate float64) {
	const fileBytes, stepBytes, goroutineCount = 512 << 20, 1 << 20, 8
	directory := b.TempDir()
	openFile := func(name string) vfs.File {
		file, err := vfs.OS{}.Open(filepath.Join(directory, name))
		require.NoError(b, err)
		b.Cleanup(func() { assert.NoError(b, file.Close()) })
		require.NoError(b, file.Allocate(fileBytes))
		return file
	}
	measureRate := func(source, target vfs.File) float64 {
		var group sync.WaitGroup
		value, startTime := makeRandomValue(stepBytes), time.Now()
		for index := range int64(goroutineCount) {
			group.Go(func() {
				buffer := vfs.NewBuffer(stepBytes, vfs.OS{}.GetBlockBytes())
				copy(buffer, value)
				for offset := index * stepBytes; offset < fileBytes; offset += goroutineCount * stepBytes {
					if source != nil {
						assert.NoError(b, source.ReadAt(buffer, offset))
					}
					assert.NoError(b, target.WriteDurableAt(buffer, offset))
				}
			})
		}
		group.Wait()
		return fileBytes / time.Since(startTime).Seconds()
	}
	first, second := openFile("first"), openFile("second")
	return measureRate(nil, first), measureRate(first, second)
}

// countDiskReadBytes returns the bytes that this process has read from disks, or 0 outside Linux.
func countDiskReadBytes() (readBytes float64) {
	counters, _ := os.ReadFile("/proc/self/io")
	_, rest, _ := strings.Cut(string(counters), "read_bytes:")
	_, _ = fmt.Sscan(rest, &readBytes)
	return readBytes
}

// putShuffledKeys writes keys in random order, so that the log's order is not the index's.
func (f *viewFixture) putShuffledKeys(b *testing.B, keyCount int, value []byte) []string {
	keys, flushCount := make([]string, keyCount), min(5000, 1+(16<<20)/len(value))
	for index, number := range rand.Perm(keyCount) {
		keys[index] = fmt.Sprintf("inventory/0/%010d", number)
		if f.writer.PutAsync(keys[index], value); (index+1)%flushCount == 0 {
			require.NoError(b, f.writer.Flush(b.Context()))
		}
	}
	require.NoError(b, f.writer.Flush(b.Context()))
	return keys
}

// startTimedWrites starts a Put every millisecond. stop returns their p99 in milliseconds.
func (f *viewFixture) startTimedWrites(b *testing.B) (stop func() float64) {
	var group sync.WaitGroup
	var latencies []*time.Duration
	var isStopped atomic.Bool
	value := makeRandomValue(1000)
	group.Go(func() {
		for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
			latency, key, startTime := new(time.Duration), fmt.Sprint("player/", len(latencies)%200), time.Now()
			latencies = append(latencies, latency)
			group.Go(func() {
				_, err := f.writer.Put(b.Context(), key, value)
				*latency = time.Since(startTime)
				assert.NoError(b, err)
			})
		}
	})
	return func() float64 {
		isStopped.Store(true)
		group.Wait()
		slices.SortFunc(latencies, func(left, right *time.Duration) int { return cmp.Compare(*left, *right) })
		return latencies[len(latencies)*99/100].Seconds() * 1000
	}
}

// BenchmarkRangeCopy times a fourth node's join, from its start until the cluster is
// healthy, with no client load. All nodes share one disk. Run it with -benchtime=1x.
func BenchmarkRangeCopy(b *testing.B) { benchmarkJoin(b, false) }

// BenchmarkPacedCopy is BenchmarkRangeCopy with about 1,000 client writes/s, which pace the copy.
func BenchmarkPacedCopy(b *testing.B) { benchmarkJoin(b, true) }

func benchmarkJoin(b *testing.B, hasClientWrites bool) {
	for _, size := range []struct{ valueBytes, keyCount int }{{100, 1000}, {1000, 500_000}, {3000, 300_000}, {10_000, 120_000}, {32_000, 50_000}} {
		b.Run(fmt.Sprintf("bytes=%d", size.valueBytes), func(b *testing.B) {
			f := startViewFixture(b, ringkv.ViewConfig{})
			keys := f.putShuffledKeys(b, size.keyCount, makeRandomValue(size.valueBytes))
			time.Sleep(time.Second) // A copy is paced for this long after the last write.
			writeRate, copyRate := measureDiskRates(b)
			client := admin.NewClient(f.cluster.GetAddresses(), nil)
			defer client.Close()
			oldRing, err := client.GetRing(b.Context())
			require.NoError(b, err)
			isNewNode := func(id ring.NodeID) bool { return !slices.Contains(oldRing.Ranges[0].Voters, id) }
			hasNewVoter := func(current ring.Range) bool { return slices.ContainsFunc(current.Voters, isNewNode) }
			isMoving := func(current ring.Range) bool {
				return len(current.Learners) > 0 || len(current.Voters) < ring.ReplicaCount
			}

			var healthyP99 float64
			var stopWrites func() float64
			if hasClientWrites {
				stopWrites = f.startTimedWrites(b)
				time.Sleep(3 * time.Second)
				healthyP99, stopWrites = stopWrites(), f.startTimedWrites(b)
			}
			startBytes := countDiskReadBytes()
			b.ResetTimer()
			_, err = f.cluster.AddNode()
			require.NoError(b, err)
			newRing := oldRing
			for !slices.ContainsFunc(newRing.Ranges, hasNewVoter) || slices.ContainsFunc(newRing.Ranges, isMoving) {
				time.Sleep(10 * time.Millisecond)
				newRing, err = client.GetRing(b.Context())
				require.NoError(b, err)
			}
			b.StopTimer()
			if hasClientWrites {
				b.ReportMetric(healthyP99, "save-p99-before-ms")
				b.ReportMetric(stopWrites(), "save-p99-during-ms")
			}
			b.ReportMetric((countDiskReadBytes()-startBytes)/1e6, "read-MB")

			copiedBytes := 0.0
			for _, key := range keys {
				slot := ring.HashKey(key)
				if slices.ContainsFunc(newRing.Ranges, func(current ring.Range) bool { return current.Contains(slot) && hasNewVoter(current) }) {
					copiedBytes += float64(size.valueBytes)
				}
			}
			b.ReportMetric(copiedBytes/1e6, "copied-MB")
			b.ReportMetric(copiedBytes/1e6/b.Elapsed().Seconds(), "MB/s")
			b.ReportMetric(writeRate/1e6, "disk-write-MB/s")
			b.ReportMetric(copyRate/1e6, "disk-copy-MB/s")
		})
	}
}
