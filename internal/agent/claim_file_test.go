package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/ringkvtest"
)

func TestRestartedAgentDoesNotCreateASoldKey(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "seller", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), Lease: time.Minute}
	running, buyer := launchAgent(t, config), openWriter(t, cluster, "buyer")
	connection := connectRaw(t, running.address)
	for _, command := range []string{"SET sold 1", "SET timed 1 EX 3600", "SET kept 1", "SET expired 1 PX 1", "SET presence 1 EPHEMERAL", "RKV.RELEASE released 1"} {
		connection.requireReplyLine(command, "+OK")
	}
	running.stop()
	lostKeys := []string{"sold", "timed", "released"}
	for _, key := range lostKeys {
		_, err := buyer.Acquire(t.Context(), key, ringkv.Force())
		require.NoError(t, err)
		_, err = buyer.Delete(t.Context(), key)
		require.NoError(t, err)
	}
	launchAgent(t, config).stop()
	config.ShouldTakeOver = true
	connection = connectRaw(t, startAgent(t, config))
	for _, key := range lostKeys {
		connection.requireReplyLine("SET "+key+" 2", "-NOTOWNER")
	}
	for _, key := range []string{"kept", "expired", "presence", "new"} {
		connection.requireReplyLine("SET "+key+" 2", "+OK")
	}
}

func TestTakeOverIgnoresTheClaimsOfAnEarlierEpoch(t *testing.T) {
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

func TestReconnectedClientDoesNotCreateASoldKey(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	address, buyer := startAgent(t, agent.Config{Client: cluster, WriteTimeout: testTimeout}), openWriter(t, cluster, "buyer")
	connection := connectRaw(t, address)
	for _, command := range []string{"RKV.OPEN seller LEASE 60000", "SET sold 1", "SET presence 1 EPHEMERAL"} {
		connection.requireReplyLine(command, "+OK")
	}
	_, err := buyer.Acquire(t.Context(), "sold", ringkv.Force())
	require.NoError(t, err)
	_, err = buyer.Delete(t.Context(), "sold")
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

func TestTakeOverKeepsTheClaimsAfterAnInterruptedStart(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), ShouldTakeOver: true}
	running, buyer := launchAgent(t, config), openWriter(t, cluster, "buyer")
	connectRaw(t, running.address).requireReplyLine("SET sold 1", "+OK")
	running.stop()
	_, err := buyer.Acquire(t.Context(), "sold", ringkv.Force())
	require.NoError(t, err)
	_, err = buyer.Delete(t.Context(), "sold")
	require.NoError(t, err)

	// An interrupted start leaves a retry_id in the epoch file, and the name at an unused epoch.
	paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "epoch-*.json"))
	require.NoError(t, err)
	contents, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], bytes.Replace(contents, []byte("{"), []byte(`{"retry_id":1,`), 1), 0o600))
	require.NoError(t, openWriter(t, cluster, "zone").Close())
	connectRaw(t, startAgent(t, config)).requireReplyLine("SET sold 2", "-NOTOWNER")
}

func TestFencedStartRestoresNoOutdatedClaims(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}
	running := launchAgent(t, config)
	connectRaw(t, running.address).requireReplyLine("RKV.RELEASE k 1", "+OK")
	running.stop()
	standby := openWriter(t, cluster, "zone")
	_, err := standby.Acquire(t.Context(), "k")
	require.NoError(t, err)
	_, err = standby.Delete(t.Context(), "k")
	require.NoError(t, err)

	for range 2 {
		running = launchAgent(t, config)
		connectRaw(t, running.address).requireReplyLine("SET k 2", "-FENCED")
		running.stop()
	}
	config.ShouldTakeOver = true
	connectRaw(t, startAgent(t, config)).requireReplyLine("SET k 2", "+OK")
}
