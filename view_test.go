package ringkv_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// viewFixture is a cluster with a writing client, and a view on another client.
type viewFixture struct {
	cluster *ringkvtest.Cluster
	writer  *ringkv.Writer
	reader  *ringkv.Client
	view    *ringkv.View
}

func startViewFixture(t testing.TB, config ringkv.ViewConfig) *viewFixture {
	f := &viewFixture{cluster: ringkvtest.Start(t, ringkvtest.Config{})}
	var err error
	f.writer, err = f.connectClient(t).OpenWriter(t.Context(), "owner")
	require.NoError(t, err)
	f.reader = f.connectClient(t)
	f.view, err = f.reader.NewView(config)
	require.NoError(t, err)
	return f
}

func (f *viewFixture) connectClient(t testing.TB) *ringkv.Client {
	client, err := ringkv.Connect(t.Context(), ringkv.Config{Addresses: f.cluster.GetAddresses()})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	return client
}

func (f *viewFixture) putKeys(t testing.TB, prefix string, keyCount int, value []byte) []string {
	keys, flushCount := make([]string, keyCount), min(5000, 1+(16<<20)/(1+len(value)))
	for index := range keys {
		keys[index] = fmt.Sprintf("%s%010d", prefix, index)
		if f.writer.PutAsync(keys[index], value); (index+1)%flushCount == 0 {
			require.NoError(t, f.writer.Flush(t.Context()))
		}
	}
	require.NoError(t, f.writer.Flush(t.Context()))
	return keys
}

func (f *viewFixture) waitForValue(t testing.TB, key string, expected []byte) {
	require.Eventually(t, func() bool {
		item, _ := f.view.Get(key)
		return item.Found && bytes.Equal(item.Value, expected)
	}, 30*time.Second, time.Millisecond)
}

func TestViewAndReadsReturnValuesOfEverySize(t *testing.T) {
	var changeCount atomic.Int64
	f := startViewFixture(t, ringkv.ViewConfig{OnChange: func(ringkv.Item) { changeCount.Add(1) }})
	largest := make([]byte, ringkv.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largest)
	keys := []string{"k/\x00binary", "k/compressible", "k/empty", "k/largest"}
	values := [][]byte{{0, 255}, make([]byte, 100_000), {}, largest}
	require.NoError(t, f.view.WatchPrefix(t.Context(), "k/"))
	for index, key := range keys {
		_, err := f.writer.Put(t.Context(), key, values[index])
		require.NoError(t, err)
		f.waitForValue(t, key, values[index])
	}

	items, err := f.reader.GetMany(t.Context(), keys...)
	require.NoError(t, err)
	for item, err := range f.reader.Scan(t.Context(), "k/") {
		require.NoError(t, err)
		items = append(items, item)
	}
	for item := range f.view.Scan("k/") {
		items = append(items, item)
	}
	items = f.view.AppendItems(items, keys...)
	require.Len(t, items, 4*len(keys))
	for index, item := range items {
		require.Equal(t, keys[index%len(keys)], item.Key)
		require.True(t, item.Found && item.Owner == "owner" && bytes.Equal(values[index%len(keys)], item.Value), item.Key)
	}
	absent := f.view.AppendItems(nil, "k/absent", "other")
	require.Less(t, absent[0].Lag, time.Minute)
	require.Equal(t, ringkv.Item{Key: "other", Lag: ringkv.UnwatchedLag}, absent[1])
	require.Eventually(t, func() bool { return changeCount.Load() >= int64(len(keys)) }, 30*time.Second, time.Millisecond)
	requireNoAllocations(t, func() { f.view.Get("k/largest"); f.view.Get("k/absent"); f.view.Get("other") })
}

// requireNoAllocations takes the lowest of 10 measurements, since one that is preempted also counts the allocations of the nodes.
func requireNoAllocations(t *testing.T, run func()) {
	t.Helper()
	allocationCount := testing.AllocsPerRun(100, run)
	for range 9 {
		allocationCount = min(allocationCount, testing.AllocsPerRun(100, run))
	}
	require.Zero(t, allocationCount)
}

// Readers race with updates, with the table's growth, and with a restart of every node in turn.
func TestConcurrentViewReadsNeverGoBack(t *testing.T) {
	f := startViewFixture(t, ringkv.ViewConfig{})
	keys := f.putKeys(t, "counter/", 20, []byte("0"))
	require.NoError(t, f.view.Watch(t.Context(), keys...))
	require.NoError(t, f.view.WatchPrefix(t.Context(), "filler/"))
	for _, key := range keys {
		f.waitForValue(t, key, []byte("0"))
	}

	ctx, stopReaders := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopReaders()
	for range 2 {
		readers.Go(func() {
			for highest := make([]int, len(keys)); ctx.Err() == nil; time.Sleep(50 * time.Microsecond) {
				for index, key := range keys {
					item, _ := f.view.Get(key)
					count, err := strconv.Atoi(string(item.Value))
					if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, count, highest[index], key) {
						return
					}
					highest[index] = count
				}
			}
		})
	}
	round := 0
	writeRounds := func() {
		for range 10 {
			round++
			f.putKeys(t, "counter/", len(keys), []byte(strconv.Itoa(round)))
			f.putKeys(t, fmt.Sprintf("filler/%d/", round), 20, nil)
		}
		for _, key := range keys {
			f.waitForValue(t, key, []byte(strconv.Itoa(round)))
		}
	}
	for nodeIndex := range f.cluster.GetAddresses() {
		require.NoError(t, f.cluster.StopNode(nodeIndex))
		writeRounds()
		require.NoError(t, f.cluster.StartNode(nodeIndex))
		require.NoError(t, f.cluster.WaitUntilHealthy(t.Context()))
		writeRounds()
	}
}

func TestViewWithoutNodesServesWithGrowingLag(t *testing.T) {
	f := startViewFixture(t, ringkv.ViewConfig{})
	key := f.putKeys(t, "k/", 1, []byte("value"))[0]
	require.NoError(t, f.view.Watch(t.Context(), key))
	f.waitForValue(t, key, []byte("value"))
	for nodeIndex := range f.cluster.GetAddresses() {
		require.NoError(t, f.cluster.StopNode(nodeIndex))
	}

	const timeout = 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	require.ErrorIs(t, f.view.Watch(ctx, "other"), ringkv.ErrUnavailable)
	_, err := f.reader.Get(ctx, key)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	item, _ := f.view.Get(key)
	require.Equal(t, "value", string(item.Value))
	require.GreaterOrEqual(t, min(item.Lag, f.view.Lag()), timeout)
}

func TestReadPathErrors(t *testing.T) {
	f := startViewFixture(t, ringkv.ViewConfig{MaxBytes: 1000})
	keys := f.putKeys(t, "k/", 20, make([]byte, 100))
	require.ErrorIs(t, f.view.Watch(t.Context(), keys...), ringkv.ErrViewFull)
	_, err := f.reader.Get(t.Context(), strings.Repeat("k", ringkv.MaxKeyBytes+1))
	require.ErrorIs(t, err, ringkv.ErrTooLarge)
	_, err = f.reader.NewView(ringkv.ViewConfig{MaxBytes: -1})
	require.ErrorContains(t, err, "MaxBytes is -1")

	f.view.Close()
	require.ErrorIs(t, f.view.WatchPrefix(t.Context(), "k/"), ringkv.ErrClosed)
	require.NoError(t, f.reader.Close())
	_, err = f.reader.NewView(ringkv.ViewConfig{})
	require.ErrorIs(t, err, ringkv.ErrClosed)
	for _, err = range f.reader.Scan(t.Context(), "") {
	}
	require.ErrorIs(t, err, ringkv.ErrClosed)
}
