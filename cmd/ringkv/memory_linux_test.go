package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

const testMemoryBytes = 256 << 20

// skipUnderRaceDetector skips t under the race detector, which multiplies the resident size.
func skipUnderRaceDetector(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector has memory of its own")
	}
}

// startLimitedCluster starts three nodes with testMemoryBytes each. checkPeaks requires that their peak resident
// size, which the kernel records, is within that.
func startLimitedCluster(t *testing.T) (cluster *testCluster, checkPeaks func()) {
	skipUnderRaceDetector(t)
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

// overloadWithLargeValues makes each client write and read values of one size, up to the largest, as fast as it can.
// It returns the number of saved writes.
func overloadWithLargeValues(cluster *testCluster, clientCount int, duration time.Duration) int {
	const keysPerClient = 4
	random := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(random)
	var savedCount atomic.Int64
	runClients(cluster, clientCount, duration, func(ctx context.Context, number int, client *ringkv.Client) {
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
	cluster.t.Logf("%d writes were saved", savedCount.Load())
	return int(savedCount.Load())
}

// overloadWithSmallValues makes each client keep thousands of writes of 100 B, 1 KB or 10 KB pending.
func overloadWithSmallValues(cluster *testCluster, clientCount int, duration time.Duration) {
	const keysPerClient = 2000
	var savedCount atomic.Int64
	runClients(cluster, clientCount, duration, func(ctx context.Context, number int, client *ringkv.Client) {
		writer, err := client.OpenWriter(ctx, fmt.Sprint("zone-", number))
		if err != nil {
			return
		}
		value := make([]byte, []int{100, 1000, 10_000}[number%3])
		_, _ = rand.NewChaCha8([32]byte{1}).Read(value)
		var group sync.WaitGroup
		for keyIndex := range keysPerClient {
			group.Go(func() {
				for key := fmt.Sprint("value/", number, "/", keyIndex); ctx.Err() == nil; {
					if _, err := writer.Put(ctx, key, value); err == nil {
						savedCount.Add(1)
					}
				}
			})
		}
		group.Wait()
	})
	cluster.t.Logf("%d writes were saved", savedCount.Load())
	require.Greater(cluster.t, savedCount.Load(), int64(clientCount*keysPerClient))
}

func formatLongKey(number int) string { return fmt.Sprintf("%01000d", number) }

func putLongKey(t *testing.T, writer *ringkv.Writer, number int) error {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err := writer.Put(ctx, formatLongKey(number), []byte("value"))
	return err
}

// fillIndex writes long keys, numbered from 1, until the nodes refuse new ones. It returns their writer.
func fillIndex(cluster *testCluster) *ringkv.Writer {
	t, writer := cluster.t, cluster.openWriter("zone")
	var keyCount atomic.Int64
	var group sync.WaitGroup
	for range 256 {
		group.Go(func() {
			for number := keyCount.Add(1); number < testMemoryBytes/1000 && putLongKey(t, writer, int(number)) == nil; number = keyCount.Add(1) {
			}
		})
	}
	group.Wait()
	t.Logf("%d keys were offered", keyCount.Load())
	require.Greater(t, keyCount.Load(), int64(30_000))
	require.ErrorContains(t, putLongKey(t, writer, 0), "full index")
	return writer
}

// waitUntilOnlyIndexesAreFull returns the problems of the status once it has no other.
func waitUntilOnlyIndexesAreFull(cluster *testCluster) (problems []string) {
	require.Eventually(cluster.t, func() bool {
		problems = cluster.getStatus().Problems
		return !slices.ContainsFunc(problems, func(problem string) bool { return !strings.Contains(problem, "full index") })
	}, 30*time.Second, 100*time.Millisecond)
	return problems
}

func TestNodeStaysWithinItsMemoryUnderOverload(t *testing.T) {
	cluster, checkPeaks := startLimitedCluster(t)
	defer checkPeaks()
	const clientCount = 24
	require.Greater(t, overloadWithLargeValues(cluster, clientCount, 6*time.Second), clientCount)
	cluster.requireConvergence()
}

func TestNodeWithFullIndexRefusesNewKeysAndRestarts(t *testing.T) {
	cluster, checkPeaks := startLimitedCluster(t)
	defer checkPeaks()
	writer := fillIndex(cluster)

	restarted := cluster.nodes[0]
	checkPeaks()
	restarted.kill()
	restarted.process = startProcess(t, nil, restarted.arguments...)
	require.NotEmpty(t, waitUntilOnlyIndexesAreFull(cluster))
	require.NoError(t, putLongKey(t, writer, 1))
	_, err := writer.Delete(t.Context(), formatLongKey(2))
	require.NoError(t, err)
}
