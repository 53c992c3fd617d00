package client_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

const (
	watchedPlayerCount = 20_000
	// The first churningPlayerCount players, and as many past the watched ones, take turns in the view.
	churningPlayerCount = 2000
	keysPerPlayer       = 20
)

// latencyRecorder collects write-to-visible times from values that start with their write time.
type latencyRecorder struct {
	origin    time.Time
	mutex     sync.Mutex
	latencies []time.Duration
}

func (r *latencyRecorder) newValue() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(time.Since(r.origin))), make([]byte, 92)...)
}

func (r *latencyRecorder) recordChange(item ringkv.Item) {
	if writeTime := time.Duration(binary.LittleEndian.Uint64(item.Value)); writeTime != 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.latencies = append(r.latencies, time.Since(r.origin)-writeTime)
	}
}

// measureP99 returns the 99th percentile, in milliseconds, of the changes that arrive during work.
func (r *latencyRecorder) measureP99(work func()) float64 {
	r.mutex.Lock()
	r.latencies = nil
	r.mutex.Unlock()
	work()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100].Seconds() * 1000
}

// runAtRate calls step ratePerSecond times a second until the benchmark ends.
func runAtRate(b *testing.B, ratePerSecond float64, step func(index int)) {
	ctx, stop := context.WithCancel(context.Background())
	var group sync.WaitGroup
	b.Cleanup(func() { stop(); group.Wait() })
	group.Go(func() {
		for index, start := 0, time.Now(); ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; index < int(time.Since(start).Seconds()*ratePerSecond) && ctx.Err() == nil; index++ {
				step(index)
			}
		}
	})
}

func listPlayerKeys(player int) (prefix string, keys []string) {
	prefix = fmt.Sprintf("player/%d/", player)
	for index := range keysPerPlayer {
		keys = append(keys, fmt.Sprint(prefix, index))
	}
	return prefix, keys
}

// BenchmarkManyPrefixes compares one prefix for each player with the same keys watched one by one,
// under 5,000 writes and 200 replaced players a second. Run it with -benchtime 1x.
func BenchmarkManyPrefixes(b *testing.B) {
	b.Run("prefixes", func(b *testing.B) { benchmarkPlayers(b, true) })
	b.Run("keys", func(b *testing.B) { benchmarkPlayers(b, false) })
}

func benchmarkPlayers(b *testing.B, usesPrefixes bool) {
	f, recorder := &viewFixture{cluster: ringkvtest.Start(b, ringkvtest.Config{NodeCount: 6})}, &latencyRecorder{origin: time.Now()}
	writer, err := f.connectClient(b).OpenWriter(b.Context(), "owner")
	require.NoError(b, err)
	view, err := f.connectClient(b).NewView(ringkv.ViewConfig{OnChange: recorder.recordChange})
	require.NoError(b, err)
	for player := range watchedPlayerCount + churningPlayerCount {
		_, keys := listPlayerKeys(player)
		for _, key := range keys {
			writer.PutAsync(key, make([]byte, 100))
		}
		if player%500 == 499 {
			require.NoError(b, writer.Flush(b.Context()))
		}
	}
	setWatched := func(player int, isWatched bool) {
		switch prefix, keys := listPlayerKeys(player); {
		case usesPrefixes && isWatched:
			assert.NoError(b, view.WatchPrefix(context.Background(), prefix))
		case usesPrefixes:
			view.UnwatchPrefix(prefix)
		case isWatched:
			assert.NoError(b, view.Watch(context.Background(), keys...))
		default:
			view.Unwatch(keys...)
		}
	}
	var loaders sync.WaitGroup
	for first := range 50 {
		loaders.Go(func() {
			for player := first; player < watchedPlayerCount; player += 50 {
				setWatched(player, true)
			}
		})
	}
	loaders.Wait()

	random := rand.New(rand.NewPCG(1, 2))
	runAtRate(b, 5000, func(int) {
		player := churningPlayerCount + random.IntN(watchedPlayerCount-churningPlayerCount)
		writer.PutAsync(fmt.Sprintf("player/%d/%d", player, random.IntN(keysPerPlayer)), recorder.newValue())
	})
	runAtRate(b, 200, func(index int) {
		isFirstWatched := index/churningPlayerCount%2 == 1
		setWatched(index%churningPlayerCount, isFirstWatched)
		setWatched(watchedPlayerCount+index%churningPlayerCount, !isFirstWatched)
	})
	b.ReportMetric(recorder.measureP99(func() { time.Sleep(3 * time.Second) }), "healthy-p99-ms")
	worstP99 := 0.0
	for index := range f.cluster.GetAddresses() {
		worstP99 = max(worstP99, recorder.measureP99(func() {
			require.NoError(b, f.cluster.StopNode(index))
			time.Sleep(time.Second)
		}))
		require.NoError(b, f.cluster.StartNode(index))
		require.NoError(b, f.cluster.WaitUntilHealthy(b.Context()))
	}
	b.ReportMetric(worstP99, "worst-stop-p99-ms")
}
