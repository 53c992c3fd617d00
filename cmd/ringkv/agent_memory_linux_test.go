package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// TestAgentStaysNearItsMemoryLimit offers an agent several times its limit through each kind of buffer.
func TestAgentStaysNearItsMemoryLimit(t *testing.T) {
	skipUnderRaceDetector(t)
	const connectionCount, maxPeakBytes = 16, 128 << 20
	cluster, value := startCluster(t, 3, ""), make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value) // It never fails.
	runConnections := func(work func(number int)) {
		var group sync.WaitGroup
		for number := range connectionCount {
			group.Go(func() { work(number) })
		}
		group.Wait()
	}
	for name, offerLoad := range map[string]func(*testing.T, *process, *redis.Client){
		"pipelined writes": func(t *testing.T, _ *process, client *redis.Client) {
			runConnections(func(number int) {
				pipeline := client.Pipeline()
				for index := range 12 {
					pipeline.Set(t.Context(), fmt.Sprint("written/", number, "/", index), value, 0)
				}
				_, err := pipeline.Exec(t.Context())
				assert.NoError(t, err)
			})
		},
		"open transactions": func(t *testing.T, _ *process, client *redis.Client) {
			runConnections(func(int) {
				connection := client.Conn()
				defer connection.Close()
				assert.NoError(t, connection.Do(t.Context(), "MULTI").Err())
				for range 7 {
					assert.NoError(t, connection.Do(t.Context(), "SET", "{open}", value).Err())
				}
				assert.NoError(t, connection.Do(t.Context(), "DISCARD").Err())
			})
		},
		"unread replies": func(t *testing.T, _ *process, client *redis.Client) {
			commands := bytes.Repeat(fmt.Appendf(nil, "ECHO %010000d\r\n", 0), 3000)
			runConnections(func(int) {
				socket, err := net.Dial("tcp", client.Options().Addr)
				if assert.NoError(t, err) {
					t.Cleanup(func() { _ = socket.Close() })
					assert.NoError(t, socket.SetDeadline(time.Now().Add(time.Second)))
					_, _ = socket.Write(commands) // The agent may stop reading.
				}
			})
			require.NoError(t, client.Set(t.Context(), "bystander", value, 0).Err())
		},
		"commits during a pause": func(t *testing.T, agent *process, client *redis.Client) {
			connection, writer := client.Conn(), cluster.openWriter("committer")
			defer connection.Close()
			require.NoError(t, connection.Do(t.Context(), "RKV.WATCH", "{paused}/").Err())
			agent.sendSignal(syscall.SIGSTOP)
			for index := range 150 {
				var batch ringkv.Batch
				batch.Put(fmt.Sprint("{paused}/", index), value)
				batch.Put("{paused}/index", nil)
				require.NoError(t, writer.Commit(t.Context(), &batch))
			}
			agent.sendSignal(syscall.SIGCONT)
			agent.waitForLog("dropped a watched prefix")
			require.ErrorContains(t, connection.Do(t.Context(), "RKV.CHANGES").Err(), "outgrew")
			require.Equal(t, string(value), client.Get(t.Context(), "{paused}/149").Val())
		},
	} {
		t.Run(name, func(t *testing.T) {
			address := allocateAddresses(1)[0]
			agent := cluster.run("agent", "--listen", address, "--max-bytes", "32MiB", "--writer", "agent", "--take-over", "--state-dir", t.TempDir(), "--write-timeout", "1m")
			defer agent.kill()
			agent.waitForLog("agent is ready")
			client := redis.NewClient(&redis.Options{Addr: address, PoolSize: connectionCount, MaxRetries: -1, ReadTimeout: waitTimeout})
			defer client.Close()
			offerLoad(t, agent, client)
			require.Less(t, agent.GetUsage().MaxResidentBytes, int64(maxPeakBytes))
		})
	}
}

// One command may exceed its pool, so the excess does not depend on how connections interleave.
func TestWideReadStaysWithinTheAgentsMemoryLimit(t *testing.T) {
	skipUnderRaceDetector(t)
	// The manual adds 30 MiB for the program and 1 MiB for a connection to --max-bytes.
	const keyCount, maxPeakBytes = 150_000, (16 + 30 + 1) << 20
	address := allocateAddresses(1)[0]
	agent := startCluster(t, 3, "").run("agent", "--listen", address, "--max-bytes", "16MiB", "--write-timeout", "1m")
	defer agent.kill()
	agent.waitForLog("agent is ready")
	client := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: 2 * time.Minute})
	defer client.Close()
	keys := make([]string, keyCount)
	for index := range keys {
		keys[index] = fmt.Sprint(index)
	}
	if err := client.Exists(t.Context(), keys...).Err(); err != nil {
		require.ErrorContains(t, err, "OVERLOADED")
	}
	require.LessOrEqual(t, agent.GetUsage().MaxResidentBytes, int64(maxPeakBytes), "peak memory")

	// About the widest read that the agent admits.
	require.NoError(t, client.Exists(t.Context(), keys[:20_000]...).Err())
	// A read needs memory for each key even if it loads none.
	require.NoError(t, client.Do(t.Context(), "RKV.WATCH", "").Err())
	require.ErrorContains(t, client.Exists(t.Context(), keys...).Err(), "read fewer keys at once")
}

func TestSmallQueuedWritesStayWithinTheAgentsMemoryLimit(t *testing.T) {
	skipUnderRaceDetector(t)
	// The manual adds 30 MiB for the program and 1 MiB for a connection to --max-bytes.
	const maxPeakBytes = (64 + 30 + 1) << 20
	cluster, address := startCluster(t, 3, ""), allocateAddresses(1)[0]
	agent := cluster.run("agent", "--listen", address, "--max-bytes", "64MiB", "--writer", "agent", "--state-dir", t.TempDir(), "--write-timeout", "1s")
	defer agent.kill()
	agent.waitForLog("agent is ready")
	client := redis.NewClient(&redis.Options{Addr: address, MaxRetries: -1, ReadTimeout: waitTimeout})
	defer client.Close()
	for _, node := range cluster.nodes {
		node.kill()
	}
	var err error
	writeCount := 0
	for ; err == nil; writeCount++ {
		err = client.Do(t.Context(), "RKV.SETASYNC", writeCount, "1").Err()
	}
	require.ErrorContains(t, err, "OVERLOADED")
	require.Greater(t, writeCount, 10_000)
	require.LessOrEqual(t, agent.GetUsage().MaxResidentBytes, int64(maxPeakBytes))
}
