// Command ringkv-overload measures a running cluster's capacity, offers it a multiple of that, and
// reports the records that it still saves, a quiet writer's latency, and the time to recover.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv"
)

var (
	addresses   = flag.String("cluster", "127.0.0.1:7000", "comma-separated `HOST:PORT` of nodes")
	clientCount = flag.Int("clients", 20, "number of loud clients")
	keyCount    = flag.Int("keys", 4000, "keys of each loud client")
	valueBytes  = flag.Int("bytes", 1000, "size of each incompressible value")
	factor      = flag.Float64("factor", 10, "rate of the spike, in capacities")
	baseFactor  = flag.Float64("base", 0.25, "rate before and after the spike, in capacities")
	phaseTime   = flag.Duration("spike", 5*time.Second, "duration of the spike")
)

// loudClient writes its keys in sequence.
type loudClient struct {
	client    *ringkv.Client
	writer    *ringkv.Writer
	keys      []string
	nextIndex atomic.Int64
}

type experiment struct {
	clients []*loudClient
	value   []byte
	// quietWriter has one write outstanding, to a key that quietView watches.
	quietWriter *ringkv.Writer
	quietView   *ringkv.View
}

func check[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func connect(ctx context.Context) *ringkv.Client {
	return check(ringkv.Connect(ctx, ringkv.Config{Addresses: strings.Split(*addresses, ",")}))
}

func (c *loudClient) getNextKey() string { return c.keys[int(c.nextIndex.Add(1))%len(c.keys)] }

func newExperiment(ctx context.Context) *experiment {
	e := &experiment{value: make([]byte, *valueBytes), quietWriter: check(connect(ctx).OpenWriter(ctx, "overload-quiet"))}
	_ = check(rand.NewChaCha8([32]byte{}).Read(e.value))
	e.quietView = check(connect(ctx).NewView(ringkv.ViewConfig{}))
	check(0, e.quietView.Watch(ctx, "overload/quiet"))
	for index := range *clientCount {
		added := &loudClient{client: connect(ctx)}
		added.writer = check(added.client.OpenWriter(ctx, fmt.Sprint("overload-", index)))
		for keyIndex := range *keyCount {
			added.keys = append(added.keys, fmt.Sprintf("overload/%d/%d", index, keyIndex))
			added.writer.PutAsync(added.keys[keyIndex], e.value)
		}
		check(0, added.writer.Flush(ctx))
		e.clients = append(e.clients, added)
	}
	return e
}

// countRecords returns the loud clients' saved writes without the coalesced ones.
func (e *experiment) countRecords() (count uint64) {
	for _, loud := range e.clients {
		stats := loud.client.Stats()
		count += stats.SavedWrites - stats.CoalescedWrites
	}
	return count
}

// runPhase runs load on each client for duration, prints one line, and returns the saved records for each second.
func (e *experiment) runPhase(name string, duration time.Duration, load func(context.Context, *loudClient)) float64 {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	startTime, firstCount := time.Now(), e.countRecords()
	var group sync.WaitGroup
	for _, loud := range e.clients {
		group.Go(func() { load(ctx, loud) })
	}
	var (
		latencies []time.Duration
		maxLag    time.Duration
	)
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		putTime := time.Now()
		check(e.quietWriter.Put(context.Background(), "overload/quiet", e.value))
		latencies, maxLag = append(latencies, time.Since(putTime)), max(maxLag, e.quietView.Lag())
	}
	rate := float64(e.countRecords()-firstCount) / time.Since(startTime).Seconds()
	group.Wait()
	var pendingBytes int64
	for _, loud := range e.clients {
		pendingBytes += loud.client.Stats().PendingBytes
	}
	slices.Sort(latencies)
	fmt.Printf("%-16s records/s=%.0f quiet_p50_ms=%.1f quiet_max_ms=%.1f lag_ms=%d pending_mib=%d\n", name, rate,
		latencies[len(latencies)/2].Seconds()*1000, latencies[len(latencies)-1].Seconds()*1000, maxLag.Milliseconds(), pendingBytes>>20)
	return rate
}

// newClosedLoop returns a load that keeps outstandingCount writes outstanding.
func (e *experiment) newClosedLoop(outstandingCount int) func(context.Context, *loudClient) {
	return func(ctx context.Context, loud *loudClient) {
		slots := make(chan struct{}, outstandingCount)
		for ctx.Err() == nil {
			slots <- struct{}{}
			loud.writer.PutAsync(loud.getNextKey(), e.value).OnDone(func(ringkv.Version, error) { <-slots })
		}
	}
}

// newOpenLoop returns a load of rate writes in each second, over all clients.
func (e *experiment) newOpenLoop(rate float64) func(context.Context, *loudClient) {
	return func(ctx context.Context, loud *loudClient) {
		for startTime, count := time.Now(), 0.0; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
			for due := time.Since(startTime).Seconds() * rate / float64(len(e.clients)); count < due; count++ {
				loud.writer.PutAsync(loud.getNextKey(), e.value)
			}
		}
	}
}

func main() {
	flag.Parse()
	e := newExperiment(context.Background())
	var capacity float64
	for _, outstandingCount := range []int{16, 64, 256} {
		capacity = max(capacity, e.runPhase(fmt.Sprint("outstanding=", outstandingCount), 2*time.Second, e.newClosedLoop(outstandingCount)))
	}
	e.runPhase("base", time.Second, e.newOpenLoop(*baseFactor*capacity))
	spikeRate := e.runPhase("spike", *phaseTime, e.newOpenLoop(*factor*capacity))
	for second := range 6 {
		e.runPhase(fmt.Sprintf("after=%ds", second+1), time.Second, e.newOpenLoop(*baseFactor*capacity))
	}
	fmt.Printf("capacity=%.0f spike_share=%.2f\n", capacity, spikeRate/capacity)
}
