package ringkv_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

const benchmarkValueBytes = 300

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

// startUpdates writes 2,000 of keys a second until the benchmark ends.
func startUpdates(b *testing.B, writer *ringkv.Writer, keys []string) {
	ctx, stop := context.WithCancel(b.Context())
	var group sync.WaitGroup
	b.Cleanup(func() { stop(); group.Wait() })
	group.Go(func() {
		value := make([]byte, benchmarkValueBytes)
		for index := 0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for range 10 {
				index++
				writer.PutAsync(keys[index%len(keys)], value)
			}
		}
	})
}

// BenchmarkViewGet reads 22,000 watched keys while updates arrive, beside a map that
// nothing writes. Run it with -cpu 1,8 for one and eight reading goroutines.
func BenchmarkViewGet(b *testing.B) {
	f := startViewFixture(b, ringkv.ViewConfig{})
	keys := f.putKeys(b, "market/price/0/", 22_000, make([]byte, benchmarkValueBytes))
	require.NoError(b, f.view.WatchPrefix(b.Context(), "market/price/"))
	bareMap := map[string]ringkv.Item{}
	for item := range f.view.Scan("") {
		bareMap[strings.Clone(item.Key)] = item
	}
	readKeys := drawReadKeys(keys, 1<<16)
	startUpdates(b, f.writer, readKeys)

	const tickKeyCount = 2048
	runTicks := func(name string, newTick func() func(keys []string) (valueBytes int)) {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				runTick := newTick()
				for offset := 0; iterations.Next(); offset = (offset + tickKeyCount) % len(readKeys) {
					if runTick(readKeys[offset:offset+tickKeyCount]) != tickKeyCount*benchmarkValueBytes {
						b.Error("a read returned the wrong length")
					}
				}
			})
			b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N*tickKeyCount), "ns/read")
		})
	}
	runTicks("map", func() func([]string) int {
		return func(keys []string) (valueBytes int) {
			for _, key := range keys {
				valueBytes += len(bareMap[key].Value)
			}
			return valueBytes
		}
	})
	runTicks("Get", func() func([]string) int {
		return func(keys []string) (valueBytes int) {
			for _, key := range keys {
				item, _ := f.view.Get(key)
				valueBytes += len(item.Value)
			}
			return valueBytes
		}
	})
	runTicks("AppendItems", func() func([]string) int {
		var items []ringkv.Item
		return func(keys []string) (valueBytes int) {
			items = f.view.AppendItems(items[:0], keys...)
			for index := range items {
				valueBytes += len(items[index].Value)
			}
			return valueBytes
		}
	})
}

// BenchmarkLoad times the ways to load 100,000 keys, as a zone server does at its start.
func BenchmarkLoad(b *testing.B) {
	f := startViewFixture(b, ringkv.ViewConfig{})
	value := make([]byte, benchmarkValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	keys := f.putKeys(b, "player/0/", 100_000, value)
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
			keyCount := 0
			for _, err := range f.reader.Scan(b.Context(), "player/") {
				if keyCount++; err != nil {
					return err
				}
			}
			if keyCount != len(keys) {
				return fmt.Errorf("scanned %d keys, expected %d", keyCount, len(keys))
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
