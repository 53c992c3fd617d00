package client_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// makeRandomValue returns incompressible bytes.
func makeRandomValue(byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}

func reportQuantiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-µs")
}

// timeOperations shares b.N calls of run among goroutineCount goroutines.
func timeOperations(b *testing.B, goroutineCount int, run func(index int) error) {
	durations := make([]time.Duration, b.N)
	var group sync.WaitGroup
	b.ResetTimer()
	for first := range goroutineCount {
		group.Go(func() {
			for index := first; index < b.N; index += goroutineCount {
				startTime := time.Now()
				if !assert.NoError(b, run(index)) {
					return
				}
				durations[index] = time.Since(startTime)
			}
		})
	}
	group.Wait()
	b.StopTimer()
	reportQuantiles(b, durations)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

// BenchmarkOwnership times the operations that need a promise, beside a Put of an owned key.
func BenchmarkOwnership(b *testing.B) {
	f, value := startViewFixture(b, ringkv.ViewConfig{}), makeRandomValue(benchmarkValueBytes)
	otherWriter, err := f.reader.OpenWriter(b.Context(), "other")
	require.NoError(b, err)
	putValue := func(key string) error { _, err := f.writer.Put(b.Context(), key, value); return err }
	acquireKey := func(key string) error {
		item, err := otherWriter.Acquire(b.Context(), key, ringkv.Force())
		return checkValue(item, err, value)
	}
	prefixCount := 0
	for _, goroutineCount := range []int{1, 256} {
		for _, method := range []struct {
			name        string
			doKeysExist bool
			run         func(key string) error
		}{{"OwnedPut", true, putValue}, {"FirstPut", false, putValue}, {"Acquire", true, acquireKey}} {
			b.Run(fmt.Sprintf("goroutines=%d/%s", goroutineCount, method.name), func(b *testing.B) {
				prefixCount++
				prefix := fmt.Sprintf("player/%d/", prefixCount)
				if method.doKeysExist {
					f.putKeys(b, prefix, b.N, value)
				}
				timeOperations(b, goroutineCount, func(index int) error { return method.run(fmt.Sprintf("%s%010d", prefix, index)) })
			})
		}
	}
}

// checkValue returns err, or an error if item does not have expectedValue.
func checkValue(item ringkv.Item, err error, expectedValue []byte) error {
	if err == nil && !bytes.Equal(item.Value, expectedValue) {
		return fmt.Errorf("key %q has an unexpected value of %d bytes", item.Key, len(item.Value))
	}
	return err
}

// BenchmarkColdGet reads keys uniformly from data that fits a node's 128 MiB cache, and from 5 times that cache.
func BenchmarkColdGet(b *testing.B) {
	f, value := startViewFixture(b, ringkv.ViewConfig{}), makeRandomValue(16_000)
	for _, keyCount := range []int{1000, 42_000} {
		keys := f.putKeys(b, "inventory/0/", keyCount, value)
		for _, goroutineCount := range []int{1, 64} {
			b.Run(fmt.Sprintf("keys=%d/goroutines=%d", keyCount, goroutineCount), func(b *testing.B) {
				timeOperations(b, goroutineCount, func(int) error {
					item, err := f.reader.Get(b.Context(), keys[rand.IntN(keyCount)])
					return checkValue(item, err, value)
				})
			})
		}
	}
}

// BenchmarkLargeValue times one Put or Get at a time.
func BenchmarkLargeValue(b *testing.B) {
	f := startViewFixture(b, ringkv.ViewConfig{})
	for _, valueBytes := range []int{64 << 10, ringkv.MaxValueBytes} {
		value := makeRandomValue(valueBytes)
		keys := f.putKeys(b, "world/0/", 8, value)
		b.Run(fmt.Sprintf("bytes=%d/Put", valueBytes), func(b *testing.B) {
			timeOperations(b, 1, func(index int) error {
				_, err := f.writer.Put(b.Context(), keys[index%len(keys)], value)
				return err
			})
		})
		b.Run(fmt.Sprintf("bytes=%d/Get", valueBytes), func(b *testing.B) {
			timeOperations(b, 1, func(index int) error {
				item, err := f.reader.Get(b.Context(), keys[index%len(keys)])
				return checkValue(item, err, value)
			})
		})
	}
}

// BenchmarkSlowSubscriber times a Put until 4 subscribers have it, while 2,000 other
// writes a second arrive. In the slow case, a fifth subscriber takes 10 ms for each change.
func BenchmarkSlowSubscriber(b *testing.B) {
	const fastSubscriberCount, probeKey = 4, "market/price/probe"
	for _, valueBytes := range []int{benchmarkValueBytes, 10_000} {
		f, value := startViewFixture(b, ringkv.ViewConfig{}), makeRandomValue(valueBytes)
		keys := f.putKeys(b, "market/price/0/", 2000, value)
		startSubscriber := func(onChange func(ringkv.Item)) {
			view, err := f.connectClient(b).NewView(ringkv.ViewConfig{OnChange: onChange})
			require.NoError(b, err)
			require.NoError(b, view.WatchPrefix(b.Context(), "market/price/"))
		}
		deliveries := make(chan struct{}, 16*fastSubscriberCount)
		for range fastSubscriberCount {
			startSubscriber(func(item ringkv.Item) {
				if item.Key == probeKey {
					deliveries <- struct{}{}
				}
			})
		}
		var changeDelay atomic.Int64
		startSubscriber(func(ringkv.Item) { time.Sleep(time.Duration(changeDelay.Load())) })
		for _, delay := range []time.Duration{0, 10 * time.Millisecond} {
			b.Run(fmt.Sprintf("bytes=%d/delay=%v", valueBytes, delay), func(b *testing.B) {
				changeDelay.Store(int64(delay))
				defer changeDelay.Store(0)
				startUpdates(b, f.writer, drawReadKeys(keys, len(keys)), value)
				timeOperations(b, 1, func(int) error {
					_, err := f.writer.Put(b.Context(), probeKey, value)
					for count := 0; err == nil && count < fastSubscriberCount; count++ {
						<-deliveries
					}
					return err
				})
			})
		}
	}
}

// BenchmarkViewCollection times a garbage collection of a process that holds a view.
// The cluster is stopped first, so that its heap does not count.
func BenchmarkViewCollection(b *testing.B) {
	for _, keyCount := range []int{2000, 500_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) {
			f := startViewFixture(b, ringkv.ViewConfig{})
			f.putKeys(b, "player/0/", keyCount, makeRandomValue(benchmarkValueBytes))
			require.NoError(b, f.view.WatchPrefix(b.Context(), "player/"))
			require.NoError(b, f.writer.Close())
			require.NoError(b, f.cluster.Close())
			var before, after runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&before)
			for b.Loop() {
				runtime.GC()
			}
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.PauseTotalNs-before.PauseTotalNs)/1e3/float64(after.NumGC-before.NumGC), "pause-µs")
			b.ReportMetric(float64(after.HeapAlloc)/1e6, "heap-MB")
		})
	}
}
