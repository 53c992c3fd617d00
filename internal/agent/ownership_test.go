package agent_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func testRestartAfterSuccessor(t *testing.T, config agent.Config) {
	config.StateDirectory = filepath.Join(t.TempDir(), "new", "state")
	config.ListenAddress = "unix:" + filepath.Join(t.TempDir(), "s")
	options := redis.Options{Addr: config.ListenAddress}
	for restartCount := range 3 {
		running := launchAgent(t, config)
		requireReply(t, connectRedis(t, options), "OK", "SET", "gold", restartCount)
		running.stop()
	}

	running := launchAgent(t, config)
	require.NoError(t, running.checkReady())
	successorConfig := config
	successorConfig.ListenAddress, successorConfig.ShouldTakeOver = "", true
	successor := connectRedis(t, redis.Options{Addr: startAgent(t, successorConfig)})
	requireReply(t, successor, "OK", "SET", "gold", 5000)
	require.Eventually(t, func() bool { return running.checkReady() != nil }, testTimeout, pollInterval, "an idle agent must notice its successor")
	for range 2 {
		running.stop()
		running = launchAgent(t, config)
		require.ErrorIs(t, running.checkReady(), ringkv.ErrFenced)
		superseded := connectRedis(t, options)
		for _, command := range [][]any{{"SET", "gold", 101}, {"DEL", "gold"}, {"RKV.SETASYNC", "gold", 101}, {"RKV.ACQUIRE", "gold", "FORCE"}, {"RKV.RELEASE", "gold", 101}} {
			requireErrorCode(t, superseded, "FENCED", command...)
		}
		requireErrorCode(t, superseded, "ERR", "RKV.OPEN", config.WriterName)
		requireReply(t, successor, "OK", "SET", "gold", 5000)
		requireReply(t, superseded, "5000", "GET", "gold")
	}

	running.stop()
	otherAddress, emptyDirectory := config, config
	otherAddress.ListenAddress, emptyDirectory.StateDirectory = config.ListenAddress+"2", t.TempDir()
	for _, moved := range []agent.Config{otherAddress, emptyDirectory} {
		moved.OnReady = func(string, func() error) { t.Fatal("the superseded agent has started") }
		require.ErrorContains(t, agent.Run(t.Context(), moved), "a live process holds")
		requireReply(t, successor, "OK", "SET", "gold", 5000)
	}

	for _, config.ShouldTakeOver = range []bool{true, false} {
		running.stop()
		running = launchAgent(t, config)
		requireReply(t, connectRedis(t, options), "OK", "SET", "gold", 5001)
		requireErrorCode(t, successor, "FENCED", "SET", "gold", 0)
	}
}

// A start is interrupted after its open, so the file still has the epoch before it.
func testRestartAfterUnstoredEpoch(t *testing.T, config agent.Config) {
	config.StateDirectory = t.TempDir()
	launchAgent(t, config).stop()
	paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "*.json"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	interrupted := bytes.Replace(contents, []byte("{"), []byte(`{"retry_id":7,`), 1)
	for range 3 {
		require.NoError(t, os.WriteFile(paths[0], interrupted, 0o600))
		running := launchAgent(t, config)
		requireReply(t, connectRedis(t, redis.Options{Addr: running.address}), "OK", "SET", "unstored", 1)
		running.stop()
	}

	require.NoError(t, openWriter(t, config.Client, config.WriterName).Close())
	require.NoError(t, os.WriteFile(paths[0], interrupted, 0o600))
	require.ErrorIs(t, launchAgent(t, config).checkReady(), ringkv.ErrFenced)
}

func testUnusableStateFencesNobody(t *testing.T, config agent.Config) {
	config.StateDirectory = t.TempDir()
	launchAgent(t, config).stop()
	successor := openWriter(t, config.Client, config.WriterName)
	paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "*.json"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.WriteFile(paths[0], nil, 0o600))
	config.ListenAddress = "127.0.0.1:0"
	require.ErrorContains(t, agent.Run(t.Context(), config), "--take-over")
	config.StateDirectory = paths[0]
	require.ErrorContains(t, agent.Run(t.Context(), config), "--state-dir")
	_, err = successor.Put(t.Context(), "successor", nil)
	require.NoError(t, err)
}

func testConditionalOpen(t *testing.T, config agent.Config) {
	config.WriterName = ""
	options := redis.Options{Addr: startAgent(t, config)}
	first, reconnected := connectRedis(t, options), connectRedis(t, options)
	requireReply(t, first, "OK", "RKV.OPEN", "conditional")
	writer, err := first.Do(t.Context(), "RKV.WRITER").Slice()
	require.NoError(t, err)
	require.Equal(t, "conditional", writer[0])
	requireReply(t, reconnected, "OK", "RKV.OPEN", "conditional", "IFEPOCH", writer[1])
	requireErrorCode(t, first, "FENCED", "RKV.OPEN", "conditional", "IFEPOCH", writer[1])
	requireErrorCode(t, first, "ERR", "RKV.OPEN", "conditional", "IFEPOCH", 0)
	requireReply(t, reconnected, "OK", "SET", "conditional", "1")
}

func testHalfClosedConnectionFinishesWrites(t *testing.T, config agent.Config) {
	const writeCount = 3000
	config.WriteTimeout, config.Client.Timeout = testTimeout, testTimeout
	connection := connectRaw(t, startAgent(t, config))
	var commands strings.Builder
	for index := range writeCount {
		fmt.Fprintf(&commands, "SET half-closed/%d %d\r\n", index%1500, index)
	}
	connection.send(commands.String() + "GET half-closed/7\r\n")
	require.NoError(t, connection.CloseWrite())
	for range writeCount {
		connection.requireLines("+OK")
	}
	connection.requireLines("$4", "1507")
	connection.requireClosed()
}

// The SCAN holds up the abandoned connection's SETs until the cluster is back.
func TestAbandonedWriteDoesNotOvertakeALaterOne(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	running := launchAgent(t, agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses(), Timeout: time.Minute}, WriterName: "agent", WriteTimeout: time.Minute})
	stopNodes(t, cluster)
	abandoned := connectRaw(t, running.address)
	abandoned.send("SCAN 0 MATCH blocker\r\nSET gold stale\r\nSET silver kept\r\n")
	require.NoError(t, abandoned.CloseWrite())
	require.Eventually(t, func() bool { return running.checkReady() != nil }, testTimeout, pollInterval)
	require.ErrorContains(t, running.checkReady(), "cut off")
	client := connectRedis(t, redis.Options{Addr: running.address})
	mark := getMark(t, client)
	requireReply(t, client, "OK", "RKV.SETASYNC", "gold", "later")
	startNodes(t, cluster)
	abandoned.requireLines("*2", "$1", "0", "*0", "-ERR another connection", "+OK")
	requireReply(t, client, "OK", "RKV.FLUSH", mark)
	requireReply(t, client, []any{"later", "kept"}, "MGET", "gold", "silver")
	require.Eventually(t, func() bool { return running.checkReady() == nil }, testTimeout, pollInterval)
}

// logHook calls a function for each line of a log.
type logHook func(line string)

func (h logHook) Write(line []byte) (int, error) {
	h(string(line))
	return len(line), nil
}

func TestRestartWaitsForTheController(t *testing.T) {
	t.Parallel()
	cluster := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	config := agent.Config{Client: ringkv.Config{Addresses: cluster.GetAddresses()}, WriterName: "agent", StateDirectory: t.TempDir(), WriteTimeout: testTimeout}
	launchAgent(t, config).stop()
	require.NoError(t, errors.Join(cluster.StopNode(0), cluster.StopNode(1)))
	restartNodes := sync.OnceFunc(func() { assert.NoError(t, errors.Join(cluster.StartNode(0), cluster.StartNode(1))) })
	config.Client.Timeout = 2 * time.Second
	config.Logger = slog.New(slog.NewTextHandler(logHook(func(line string) {
		if strings.Contains(line, "still waiting") {
			restartNodes()
		}
	}), nil))
	requireReply(t, connectRedis(t, redis.Options{Addr: startAgent(t, config)}), "OK", "SET", "key", "1")
}

func TestRefusalOfAnotherClusterReachesTheLog(t *testing.T) {
	t.Parallel()
	logPath := filepath.Join(t.TempDir(), "log")
	logFile, err := os.Create(logPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = logFile.Close() })
	original, replacement := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}), ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
	running := launchAgent(t, agent.Config{
		Client: ringkv.Config{Addresses: original.GetAddresses()}, WriteTimeout: time.Second, Logger: slog.New(slog.NewTextHandler(logFile, nil)),
	})
	stopNodes(t, original)
	for index, address := range original.GetAddresses() {
		testutil.ForwardConnections(t, address, replacement.GetAddresses()[index])
	}
	require.Eventually(t, func() bool { return errors.Is(running.checkReady(), ringkv.ErrWrongCluster) }, testTimeout, pollInterval)
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Contains(t, string(log), "belongs to cluster")
	require.ErrorContains(t, connectRedis(t, redis.Options{Addr: running.address}).Get(t.Context(), "key").Err(), "belongs to cluster")
}
