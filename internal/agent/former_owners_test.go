package agent_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestRestartedAgentDoesNotCreateALostKey(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "seller", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), Lease: time.Minute}
	running, nextOwner := launchAgent(t, config), openWriter(t, cluster, "buyer")
	connection := connectRaw(t, running.address)
	for _, command := range []string{"SET sold 1", "SET timed 1 EX 3600", "SET kept 1", "SET expired 1 PX 1", "SET presence 1 EPHEMERAL", "RKV.RELEASE released 1"} {
		connection.requireReplyLine(command, "+OK")
	}
	running.stop()
	lostKeys := []string{"sold", "timed", "released"}
	for _, key := range lostKeys {
		_, err := nextOwner.Acquire(t.Context(), key, ringkv.Force())
		require.NoError(t, err)
		_, err = nextOwner.Delete(t.Context(), key)
		require.NoError(t, err)
	}
	launchAgent(t, config).stop()
	config.ShouldTakeOver, config.StateDirectory = true, t.TempDir()
	connection = connectRaw(t, startAgent(t, config))
	for _, key := range lostKeys {
		connection.requireReplyLine("SET "+key+" 2", "-NOTOWNER")
	}
	for _, key := range []string{"kept", "expired", "presence", "new"} {
		connection.requireReplyLine("SET "+key+" 2", "+OK")
	}
}

func TestKeyThatAnotherProcessOfTheNameDeletedIsNew(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), ShouldTakeOver: true}
	running := launchAgent(t, config)
	connectRaw(t, running.address).requireReplyLine("RKV.RELEASE key 1", "+OK")
	running.stop()
	successor := openWriter(t, cluster, "zone")
	_, err := successor.Acquire(t.Context(), "key")
	require.NoError(t, err)
	_, err = successor.Delete(t.Context(), "key")
	require.NoError(t, err)
	connectRaw(t, startAgent(t, config)).requireReplyLine("SET key 2", "+OK")
}

func TestReconnectedClientDoesNotCreateALostKey(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address, nextOwner := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout}), openWriter(t, cluster, "buyer")
	connection := connectRaw(t, address)
	for _, command := range []string{"RKV.OPEN seller LEASE 60000", "SET sold 1", "SET presence 1 EPHEMERAL"} {
		connection.requireReplyLine(command, "+OK")
	}
	_, err := nextOwner.Acquire(t.Context(), "sold", ringkv.Force())
	require.NoError(t, err)
	_, err = nextOwner.Delete(t.Context(), "sold")
	require.NoError(t, err)
	for _, shouldClose := range []bool{true, false} {
		if shouldClose {
			require.NoError(t, connection.Close())
		}
		connection = connectRaw(t, address)
		connection.requireReplyLine("RKV.OPEN seller LEASE 60000", "+OK")
		connection.requireReplyLine("SET sold 2", "-NOTOWNER")
		connection.requireReplyLine("SET presence 2 EPHEMERAL", "+OK")
	}
}

func TestRestartedAgentJudgesEphemeralKeysAndThoseThatAToolChanged(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), Lease: time.Minute}
	running := launchAgent(t, config)
	client, err := ringkv.Connect(t.Context(), cluster)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	nextOwner, err := client.OpenWriter(t.Context(), "buyer", ringkv.WithLease(time.Minute))
	require.NoError(t, err)
	connection := connectRaw(t, running.address)
	for _, command := range []string{"SET released 1", "SET deleted 1", "SET presence 1 EPHEMERAL"} {
		connection.requireReplyLine(command, "+OK")
	}
	takeAndDeleteKey(t, nextOwner, "presence")
	running.stop()
	tool, err := client.OpenWriter(t.Context(), "zone", admin.MarkAsTool)
	require.NoError(t, err)
	_, err = tool.Release(t.Context(), "released", nil)
	require.NoError(t, err)
	_, err = tool.Delete(t.Context(), "deleted")
	require.NoError(t, err)
	require.NoError(t, tool.Close())
	takeAndDeleteKey(t, nextOwner, "released")
	connection = connectRaw(t, startAgent(t, config))
	connection.requireReplyLine("SET released 2", "-NOTOWNER")
	connection.requireReplyLine("SET presence 2", "-NOTOWNER")
	connection.requireReplyLine("SET deleted 2", "+OK")
}

func takeAndDeleteKey(t *testing.T, nextOwner *ringkv.Writer, key string) {
	t.Helper()
	_, err := nextOwner.Acquire(t.Context(), key, ringkv.Force())
	require.NoError(t, err)
	_, err = nextOwner.Delete(t.Context(), key)
	require.NoError(t, err)
}

func TestAgentDeletesTheClaimFileOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}
	launchAgent(t, config).stop()
	paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "epoch-*.json"))
	require.NoError(t, err)
	path := filepath.Join(config.StateDirectory, strings.NewReplacer("epoch-", "claims-", ".json", ".gob").Replace(filepath.Base(paths[0])))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	launchAgent(t, config).stop()
	require.NoFileExists(t, path)
}

// The adoption stops before it reaches the last key, which the zone had lost to the adopted name.
func TestCommandThatReadsItsKeyEndsNoLoss(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	zone, nextOwner := openWriter(t, cluster, "zone"), openWriter(t, cluster, "next")
	_, err := zone.Put(t.Context(), "lost", []byte("1"))
	require.NoError(t, err)
	_, err = nextOwner.Acquire(t.Context(), "lost", ringkv.Force())
	require.NoError(t, err)
	for index := range 100 {
		nextOwner.PutAsync(fmt.Sprint("earlier/", index), []byte("1"))
	}
	require.NoError(t, nextOwner.Flush(t.Context()))
	for _, err := range zone.Adopt(t.Context(), nextOwner.Name(), nextOwner.Epoch()) {
		require.NoError(t, err)
		break
	}
	connection := connectRaw(t, startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout}))
	connection.requireReplyLine("RKV.OPEN zone", "+OK")
	for _, command := range []string{"SET lost stale KEEPTTL", "INCR lost", "EXPIRE lost 100", "SET lost stale"} {
		connection.requireReplyLine(command, "-NOTOWNER")
	}
	connection.requireReplyLine("SET earlier/99 2 KEEPTTL", "+OK")
}

func TestLostKeyIsWritableOnlyOnceAReplyHasItsValue(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), ShouldTakeOver: true}
	zone, neighbor, keys := openWriter(t, cluster, "zone"), openWriter(t, cluster, "neighbor"), []string{"a", "b", "c"}
	for _, key := range keys {
		_, err := zone.Put(t.Context(), key, []byte("old"))
		require.NoError(t, err)
		_, err = neighbor.Acquire(t.Context(), key, ringkv.Force())
		require.NoError(t, err)
	}
	for item, err := range zone.Adopt(t.Context(), neighbor.Name(), neighbor.Epoch()) {
		require.NoError(t, err)
		require.Equal(t, "a", item.Key)
		break
	}
	require.NoError(t, zone.Close())

	running := launchAgent(t, config)
	requireReply(t, connectRedis(t, redis.Options{Addr: running.address}), []any{"0", []any{"b"}}, "RKV.OWNED", "0", "MATCH", "*b", "COUNT", "10")
	connectRaw(t, running.address).requireReplyLine("SET b old", "-NOTOWNER")
	connectRaw(t, running.address).requireReplyLine("SET c old", "-NOTOWNER")
	acquireValue(t, connectRedis(t, redis.Options{Addr: running.address}), "b")
	running.stop()
	connection := connectRaw(t, startAgent(t, config))
	connection.requireReplyLine("SET a new", "+OK")
	connection.requireReplyLine("SET b new", "+OK")
	connection.requireReplyLine("SET c old", "-NOTOWNER")
}
