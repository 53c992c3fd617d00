package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/histogram"
	"github.com/helmsgate/ringkv/bench/internal/server"
)

const (
	fillWriterCount = 8
	// A load writes hotKeyCount keys with Zipf popularity, and watches every watchedStride-th of them.
	hotKeyCount, watchedStride = 20_000, 4
	// One in deleteStride operations of a load deletes a key that is being copied.
	deleteStride = 100
)

// formatKey scatters consecutive indexes over the key order, as player IDs are.
func formatKey(index int) string {
	return fmt.Sprintf("item/%016x", uint64(index)*0x9e3779b97f4a7c15)
}

func (c *cluster) openWriter(ctx context.Context, name string) (*ringkv.Client, *ringkv.Writer, error) {
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: c.listAddresses(), DisableCompression: true, Timeout: time.Minute})
	if err != nil {
		return nil, nil, err
	}
	writer, err := client.OpenWriter(ctx, name)
	if err != nil {
		return nil, nil, errors.Join(err, client.Close())
	}
	return client, writer, nil
}

// writeKeys saves a new random value for every key.
func (c *cluster) writeKeys(ctx context.Context) error {
	c.passCount++
	group, ctx := errgroup.WithContext(ctx)
	for first := range fillWriterCount {
		group.Go(func() error {
			client, writer, err := c.openWriter(ctx, fmt.Sprint("fill-", first))
			if err != nil {
				return err
			}
			defer client.Close()
			random, value := rand.NewChaCha8([32]byte{byte(first), byte(c.passCount)}), make([]byte, c.valueBytes)
			// The window bounds the writes in flight.
			window := make([]*ringkv.Future, min(2000, 1+(4<<20)/c.valueBytes))
			for index, count := first, 0; index < c.keyCount; index, count = index+fillWriterCount, count+1 {
				if oldest := window[count%len(window)]; oldest != nil {
					if _, err := oldest.Wait(ctx); err != nil {
						return err
					}
				}
				_, _ = random.Read(value) // It cannot fail.
				var options []ringkv.PutOption
				if !c.expiryTime.IsZero() {
					options = append(options, ringkv.TTL(time.Until(c.expiryTime)))
				}
				window[count%len(window)] = writer.PutAsync(formatKey(index), value, options...)
			}
			return writer.Flush(ctx)
		})
	}
	return group.Wait()
}

// load writes at a fixed rate, and measures the time from when a write was due until another client's view has it.
type load struct {
	start time.Time
	mutex sync.Mutex
	// latencies has those since the last takeP99, and recent those since the last line of the timeline.
	latencies, recent histogram.Histogram
	// stop waits for the writes, and returns the first error.
	stop func() error
}

// takeP99 returns the 99th percentile since the last call, in milliseconds.
func (l *load) takeP99() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	p99 := l.latencies.GetQuantileMilliseconds(0.99)
	l.latencies = histogram.Histogram{}
	return p99
}

func (l *load) recordChange(item ringkv.Item) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	latency := time.Since(l.start) - time.Duration(binary.LittleEndian.Uint64(item.Value))
	l.latencies.Record(latency)
	l.recent.Record(latency)
}

// printTimeline runs until ctx ends.
func (l *load) printTimeline(ctx context.Context, receiver *server.Process) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		l.mutex.Lock()
		p99 := l.recent.GetQuantileMilliseconds(0.99)
		l.recent = histogram.Histogram{}
		l.mutex.Unlock()
		fmt.Printf("  %3.0f s p99_ms=%.1f written_MB=%d%s\n", time.Since(l.start).Seconds(), p99, receiver.GetUsage().DiskWrittenBytes/1e6, describeMemory(ctx, receiver))
	}
}

func formatHotKey(index int) string { return fmt.Sprintf("player/%d/%d", index%watchedStride, index) }

func (c *cluster) startLoad(ctx context.Context) (*load, error) {
	// Writer 0 owns the keys to delete.
	client, writer, err := c.openWriter(ctx, "fill-0")
	if err != nil {
		return nil, err
	}
	l, value := &load{start: time.Now()}, make([]byte, max(8, c.writeBytes))
	_, _ = rand.NewChaCha8([32]byte{}).Read(value[8:]) // It cannot fail.
	for index := range hotKeyCount {
		writer.PutAsync(formatHotKey(index), value)
	}
	reader, err := ringkv.Connect(ctx, ringkv.Config{Addresses: c.listAddresses()})
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	view, err := reader.NewView(ringkv.ViewConfig{OnChange: l.recordChange})
	if err == nil {
		err = errors.Join(writer.Flush(ctx), view.WatchPrefix(ctx, "player/0/"))
	}
	if err != nil {
		return nil, errors.Join(err, client.Close(), reader.Close())
	}
	c.hasHotKeys = true
	loadContext, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { c.runLoad(loadContext, l, writer, value) })
	l.stop = func() error {
		cancel()
		group.Wait()
		return errors.Join(writer.Flush(ctx), client.Close(), reader.Close())
	}
	return l, nil
}

func (c *cluster) runLoad(ctx context.Context, l *load, writer *ringkv.Writer, value []byte) {
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1000, hotKeyCount-1)
	first := time.Since(l.start)
	for count := 0; ctx.Err() == nil; count++ {
		due := first + time.Duration(count)*time.Second/time.Duration(c.writeRate)
		time.Sleep(due - time.Since(l.start))
		if index := c.deletedCount * fillWriterCount; count%deleteStride == 0 && index < c.keyCount {
			writer.DeleteAsync(formatKey(index))
			c.deletedCount++
			continue
		}
		binary.LittleEndian.PutUint64(value, uint64(due))
		writer.PutAsync(formatHotKey(int(popularity.Uint64())), value)
	}
}
