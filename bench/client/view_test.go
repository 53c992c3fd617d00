package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

const (
	benchmarkValueBytes = 300
	tickKeyCount        = 2000
)

// drawReadKeys returns skewed draws from keys. Each is a copy, so that no lookup can
// compare pointers in place of bytes.
func drawReadKeys(keys []string, count int) []string {
	random := rand.New(rand.NewPCG(1, 2))
	drawn := make([]string, count)
	for index := range drawn {
		share := random.Float64()
		drawn[index] = strings.Clone(keys[int(share*share*float64(len(keys)))])
	}
	return drawn
}

// startUpdates writes value to 2,000 of keys a second until the benchmark ends.
func startUpdates(b *testing.B, writer *ringkv.Writer, keys []string, value []byte) {
	ctx, stop := context.WithCancel(b.Context())
	var group sync.WaitGroup
	b.Cleanup(func() { stop(); group.Wait() })
	group.Go(func() {
		for index := 0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for range 10 {
				index++
				writer.PutAsync(keys[index%len(keys)], value)
			}
		}
	})
}

// BenchmarkViewGet times ticks of 2,000 reads of 22,000 watched keys while updates
// arrive, beside a map that nothing writes. Each read uses the first byte of its
// value. The ticks draw on 500 keys, which stay in the CPU's cache, or on all.
func BenchmarkViewGet(b *testing.B) {
	f := startViewFixture(b, ringkv.ViewConfig{})
	value := bytes.Repeat([]byte{1}, benchmarkValueBytes)
	keys := f.putKeys(b, "market/price/0/", 22_000, value)
	require.NoError(b, f.view.WatchPrefix(b.Context(), "market/price/"))
	bareMap := map[string]ringkv.Item{}
	for item := range f.view.Scan("") {
		item.Value = bytes.Clone(item.Value)
		bareMap[strings.Clone(item.Key)] = item
	}
	startUpdates(b, f.writer, drawReadKeys(keys, len(keys)), value)

	methods := []struct {
		name    string
		runTick func(keys []string, items []ringkv.Item) int
	}{
		{"map", func(keys []string, _ []ringkv.Item) (sum int) {
			for _, key := range keys {
				sum += int(bareMap[key].Value[0])
			}
			return sum
		}},
		{"Get", func(keys []string, _ []ringkv.Item) (sum int) {
			for _, key := range keys {
				item, _ := f.view.Get(key)
				sum += int(item.Value[0])
			}
			return sum
		}},
		{"AppendItems", func(keys []string, items []ringkv.Item) (sum int) {
			items = f.view.AppendItems(items[:0], keys...)
			for index := range items {
				sum += int(items[index].Value[0])
			}
			return sum
		}},
	}
	for _, keyCount := range []int{500, len(keys)} {
		readKeys := drawReadKeys(keys[:keyCount], tickKeyCount*(1+keyCount/1000))
		for _, goroutineCount := range []int{1, 8} {
			for _, method := range methods {
				b.Run(fmt.Sprintf("keys=%d/goroutines=%d/%s", keyCount, goroutineCount, method.name), func(b *testing.B) {
					timeTicks(b, goroutineCount, readKeys, method.runTick)
				})
			}
		}
	}
}

// timeTicks runs b.N ticks on each goroutine.
func timeTicks(b *testing.B, goroutineCount int, keys []string, runTick func([]string, []ringkv.Item) int) {
	durations := make([]time.Duration, goroutineCount*b.N)
	var group sync.WaitGroup
	for own := range slices.Chunk(durations, b.N) {
		group.Go(func() {
			items := make([]ringkv.Item, tickKeyCount)
			for index := range own {
				startTime := time.Now()
				if sum := runTick(keys[index*tickKeyCount%len(keys):][:tickKeyCount], items); sum != tickKeyCount {
					b.Errorf("the first bytes sum to %d, expected %d", sum, tickKeyCount)
				}
				own[index] = time.Since(startTime)
			}
		})
	}
	group.Wait()
	slices.Sort(durations)
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*tickKeyCount), "ns/read")
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "µs/tick-p99")
}

// BenchmarkLoad times the ways to load many keys, as a zone server does at its start.
func BenchmarkLoad(b *testing.B) {
	for _, keyCount := range []int{100, 100_000} {
		b.Run(fmt.Sprintf("keys=%d", keyCount), func(b *testing.B) { timeLoads(b, keyCount) })
	}
}

func timeLoads(b *testing.B, keyCount int) {
	f := startViewFixture(b, ringkv.ViewConfig{})
	keys := f.putKeys(b, "player/0/", keyCount, makeRandomValue(benchmarkValueBytes))
	loadView := func(watch func(*ringkv.View) error) error {
		view, err := f.reader.NewView(ringkv.ViewConfig{})
		if err != nil {
			return err
		}
		defer view.Close()
		return watch(view)
	}
	for _, method := range []struct {
		name string
		load func() error
	}{
		{"Watch", func() error { return loadView(func(v *ringkv.View) error { return v.Watch(b.Context(), keys...) }) }},
		{"WatchPrefix", func() error {
			return loadView(func(v *ringkv.View) error { return v.WatchPrefix(b.Context(), "player/") })
		}},
		{"GetMany", func() error { _, err := f.reader.GetMany(b.Context(), keys...); return err }},
		{"Scan", func() error {
			scannedCount := 0
			for _, err := range f.reader.Scan(b.Context(), "player/") {
				if scannedCount++; err != nil {
					return err
				}
			}
			if scannedCount != keyCount {
				return fmt.Errorf("scanned %d keys, expected %d", scannedCount, keyCount)
			}
			return nil
		}},
	} {
		b.Run(method.name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, method.load())
			}
		})
	}
}
