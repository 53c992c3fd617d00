package valkey

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/valkey-io/valkey-go"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// localReader is a store whose client answers reads from its own memory.
type localReader struct {
	writeValue func(key string, value []byte)
	readValue  func(key string) []byte
}

func startCachingClient(b *testing.B) localReader {
	if _, err := exec.LookPath("valkey-server"); err != nil {
		b.Skip(err)
	}
	group := server.NewGroup(server.GroupConfig{Directory: b.TempDir()})
	b.Cleanup(func() { require.NoError(b, group.Close()) })
	node, err := group.AddNode(1)
	require.NoError(b, err)
	clients, err := new(driver).startServers(b.Context(), node, []string{`save ""`})
	require.NoError(b, err)
	writer := clients[0]
	b.Cleanup(writer.Close)
	reader, err := valkey.NewClient(valkey.ClientOption{InitAddress: node.Addresses, ForceSingleClient: true})
	require.NoError(b, err)
	b.Cleanup(reader.Close)
	return localReader{
		writeValue: func(key string, value []byte) {
			if err := writer.Do(context.Background(), writer.B().Set().Key(key).Value(valkey.BinaryString(value)).Build()).Error(); err != nil {
				b.Error(err)
			}
		},
		readValue: func(key string) []byte {
			value, _ := reader.DoCache(context.Background(), reader.B().Get().Key(key).Cache(), time.Hour).AsBytes()
			return value
		},
	}
}

func startView(b *testing.B, keys []string) localReader {
	cluster := ringkvtest.Start(b, ringkvtest.Config{})
	client, err := ringkv.Connect(b.Context(), ringkv.Config{Addresses: cluster.GetAddresses()})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, client.Close()) })
	writer, err := client.OpenWriter(b.Context(), "owner")
	require.NoError(b, err)
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(b, err)
	require.NoError(b, view.Watch(b.Context(), keys...))
	return localReader{
		writeValue: func(key string, value []byte) { writer.PutAsync(key, value) },
		readValue: func(key string) []byte {
			item, _ := view.Get(key)
			for ; !item.Found && b.Context().Err() == nil; item, _ = view.Get(key) {
				time.Sleep(time.Millisecond) // The first write of key is not yet saved.
			}
			return item.Value
		},
	}
}

// BenchmarkLocalRead times skewed reads of 2,000 keys through valkey-go's client-side
// cache and through a ringkv view. An update makes valkey-go's next read of its key remote.
func BenchmarkLocalRead(b *testing.B) {
	keys, value := make([]string, 2000), bytes.Repeat([]byte{1}, 300)
	for index := range keys {
		keys[index] = fmt.Sprintf("market/price/0/%010d", index)
	}
	readKeys := make([]string, 1<<13)
	for index := range readKeys {
		share := rand.Float64()
		readKeys[index] = fmt.Sprintf("market/price/0/%010d", int(share*share*float64(len(keys))))
	}
	for _, store := range []struct {
		name string
		localReader
	}{{"valkey", startCachingClient(b)}, {"ringkv", startView(b, keys)}} {
		for _, key := range keys {
			store.writeValue(key, value)
		}
		for _, key := range keys {
			require.Equal(b, value, store.readValue(key))
		}
		for _, updatesPerSecond := range []int{0, 2000} {
			for _, goroutineCount := range []int{1, 8} {
				b.Run(fmt.Sprintf("%s/updates=%d/goroutines=%d", store.name, updatesPerSecond, goroutineCount), func(b *testing.B) {
					b.ReportAllocs()
					timeReads(b, store.localReader, readKeys, value, updatesPerSecond, goroutineCount)
				})
			}
		}
	}
}

// timeReads runs b.N reads on each goroutine.
func timeReads(b *testing.B, store localReader, keys []string, value []byte, updatesPerSecond, goroutineCount int) {
	ctx, stopUpdates := context.WithCancel(b.Context())
	var updater, readers sync.WaitGroup
	updater.Go(func() {
		for startTime, count := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			for ; float64(count) < time.Since(startTime).Seconds()*float64(updatesPerSecond) && ctx.Err() == nil; count++ {
				store.writeValue(keys[rand.IntN(len(keys))], value)
			}
		}
	})
	for range goroutineCount {
		readers.Go(func() {
			first := rand.IntN(len(keys))
			for index := range b.N {
				key := keys[(first+index)&(len(keys)-1)]
				if found := store.readValue(key); len(found) != len(value) || found[0] != value[0] {
					b.Errorf("key %q has an unexpected value of %d bytes", key, len(found))
					return
				}
			}
		})
	}
	readers.Wait()
	b.StopTimer()
	stopUpdates()
	updater.Wait()
}
