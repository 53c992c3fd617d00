package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

const testMemoryBytes = 256 << 20

// startLimitedCluster starts three nodes with testMemoryBytes each. checkPeaks requires that their peak resident
// size, which the kernel records, is within that. The race detector multiplies it, so it skips the test.
func startLimitedCluster(t *testing.T) (cluster *testCluster, checkPeaks func()) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector has memory of its own")
	}
	cluster = startCluster(t, 3, "")
	for _, node := range cluster.nodes {
		node.kill()
		node.process = startProcess(t, nil, append(node.arguments, "--memory-bytes", fmt.Sprint(testMemoryBytes))...)
	}
	cluster.getStatus("--wait")
	return cluster, func() {
		for _, node := range cluster.nodes {
			peakBytes := node.GetUsage().MaxResidentBytes
			t.Logf("node %s peaked at %d MiB", node.address, peakBytes>>20)
			require.Positive(t, peakBytes, "the node has exited")
			require.Less(t, peakBytes, int64(testMemoryBytes))
		}
	}
}

// runClients runs work with each of count new clients at once, until duration has passed.
func runClients(cluster *testCluster, count int, duration time.Duration, work func(ctx context.Context, number int, client *ringkv.Client)) {
	var clients []*ringkv.Client
	for range count {
		clients = append(clients, cluster.connect())
	}
	ctx, cancel := context.WithTimeout(cluster.t.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	for number, client := range clients {
		group.Go(func() {
			work(ctx, number, client)
			_ = client.Close() // Writes past the deadline are abandoned.
		})
	}
	group.Wait()
}

func TestNodeStaysWithinItsMemoryUnderOverload(t *testing.T) {
	const clientCount, keysPerClient = 24, 4
	cluster, checkPeaks := startLimitedCluster(t)
	defer checkPeaks()
	random := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(random)
	// Each client writes and reads values of one size, up to the largest, as fast as it can.
	var savedCount atomic.Int64
	runClients(cluster, clientCount, 6*time.Second, func(ctx context.Context, number int, client *ringkv.Client) {
		writer, err := client.OpenWriter(ctx, fmt.Sprint("zone-", number))
		if err != nil {
			return
		}
		var group sync.WaitGroup
		for keyIndex := range keysPerClient {
			group.Go(func() {
				for key := fmt.Sprint("value/", number, "/", keyIndex); ctx.Err() == nil; {
					if _, err := writer.Put(ctx, key, random[:len(random)>>(number%3*3)]); err == nil {
						savedCount.Add(1)
					}
					_, _ = client.Get(ctx, fmt.Sprint("value/", (number+1)%clientCount, "/", keyIndex)) // A refusal is allowed.
				}
			})
		}
		group.Wait()
	})
	t.Logf("%d writes were saved", savedCount.Load())
	require.Greater(t, savedCount.Load(), int64(clientCount))
	cluster.requireConvergence()
}

func TestNodeWithFullIndexRefusesNewKeysAndRestarts(t *testing.T) {
	cluster, checkPeaks := startLimitedCluster(t)
	defer checkPeaks()
	writer := cluster.openWriter("zone")
	formatKey := func(number int) string { return fmt.Sprintf("%01000d", number) }
	putKey := func(number int) error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := writer.Put(ctx, formatKey(number), []byte("value"))
		return err
	}
	var keyCount atomic.Int64
	var group sync.WaitGroup
	for range 256 {
		group.Go(func() {
			for number := keyCount.Add(1); number < testMemoryBytes/1000 && putKey(int(number)) == nil; number = keyCount.Add(1) {
			}
		})
	}
	group.Wait()
	t.Logf("%d keys were offered", keyCount.Load())
	require.Greater(t, keyCount.Load(), int64(30_000))
	require.ErrorContains(t, putKey(0), "full index")

	restarted := cluster.nodes[0]
	checkPeaks()
	restarted.kill()
	restarted.process = startProcess(t, nil, restarted.arguments...)
	cluster.getStatus("--wait")
	require.NoError(t, putKey(1))
	_, err := writer.Delete(t.Context(), formatKey(2))
	require.NoError(t, err)
}
