package agent_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent"
	"github.com/helmsgate/ringkv/internal/operations/admin"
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

func TestRestartedAgentJudgesEphemeralKeysAndThoseThatAToolChanged(t *testing.T) {
	t.Parallel()
	cluster := ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses()}
	config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir(), Lease: time.Minute}
	running := launchAgent(t, config)
	client, err := ringkv.Connect(t.Context(), cluster)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, client.Close()) })
	buyer, err := client.OpenWriter(t.Context(), "buyer", ringkv.WithLease(time.Minute))
	require.NoError(t, err)
	connection := connectRaw(t, running.address)
	for _, command := range []string{"SET released 1", "SET deleted 1", "SET presence 1 EPHEMERAL"} {
		connection.requireReplyLine(command, "+OK")
	}
	takeAndDeleteKey(t, buyer, "presence")
	running.stop()
	tool, err := client.OpenWriter(t.Context(), "zone", admin.MarkAsTool)
	require.NoError(t, err)
	_, err = tool.Release(t.Context(), "released", nil)
	require.NoError(t, err)
	_, err = tool.Delete(t.Context(), "deleted")
	require.NoError(t, err)
	require.NoError(t, tool.Close())
	takeAndDeleteKey(t, buyer, "released")
	connection = connectRaw(t, startAgent(t, config))
	connection.requireReplyLine("SET released 2", "-NOTOWNER")
	connection.requireReplyLine("SET presence 2", "-NOTOWNER")
	connection.requireReplyLine("SET deleted 2", "+OK")
}

func takeAndDeleteKey(t *testing.T, buyer *ringkv.Writer, key string) {
	t.Helper()
	_, err := buyer.Acquire(t.Context(), key, ringkv.Force())
	require.NoError(t, err)
	_, err = buyer.Delete(t.Context(), key)
	require.NoError(t, err)
}

// logTrigger calls run for each log line that contains text.
type logTrigger struct {
	text string
	run  func()
}

func (l logTrigger) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte(l.text)) {
		l.run()
	}
	return len(line), nil
}

func TestFencedStartKeepsTheClaimsIfNoOtherProcessIsKnownToHaveHadTheName(t *testing.T) {
	t.Parallel()
	for name, prepareStart := range map[string]func(t *testing.T, nodes *ringkvtest.Cluster, config *agent.Config, epochPath string, contents []byte){
		"interrupted start": func(t *testing.T, _ *ringkvtest.Cluster, _ *agent.Config, epochPath string, contents []byte) {
			require.NoError(t, os.WriteFile(epochPath, bytes.Replace(contents, []byte("{"), []byte(`{"retry_id":1,`), 1), 0o600))
		},
		"unanswered open": func(t *testing.T, nodes *ringkvtest.Cluster, config *agent.Config, _ string, _ []byte) {
			require.NoError(t, errors.Join(nodes.StopNode(1), nodes.StopNode(2)))
			config.Client.Timeout = 3 * time.Second
			restartNodes := sync.OnceFunc(func() { assert.NoError(t, errors.Join(nodes.StartNode(1), nodes.StartNode(2))) })
			config.Logger = slog.New(slog.NewTextHandler(logTrigger{"still waiting to reopen", restartNodes}, nil))
		},
		// The files pass to a name that the controller has never had, as after a recovery.
		"lost name": func(t *testing.T, _ *ringkvtest.Cluster, config *agent.Config, _ string, contents []byte) {
			var stored struct {
				ClusterID uint64 `json:"cluster_id"`
				Listen    string `json:"listen"`
			}
			require.NoError(t, json.Unmarshal(contents, &stored))
			for _, format := range []string{"epoch-%x.json", "claims-%x.gob"} {
				getPath := func(name string) string {
					digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", stored.ClusterID, name, stored.Listen))
					return filepath.Join(config.StateDirectory, fmt.Sprintf(format, digest[:12]))
				}
				require.NoError(t, os.Rename(getPath("zone"), getPath("lost")))
			}
			config.WriterName = "lost"
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3})
			cluster := ringkv.Config{Addresses: nodes.GetAddresses()}
			config := agent.Config{Client: cluster, WriterName: "zone", WriteTimeout: testTimeout, StateDirectory: t.TempDir()}
			running := launchAgent(t, config)
			connectRaw(t, running.address).requireReplyLine("SET sold 1", "+OK")
			running.stop()
			takeAndDeleteKey(t, openWriter(t, cluster, "buyer"), "sold")
			require.NoError(t, openWriter(t, cluster, "zone").Close())
			paths, err := filepath.Glob(filepath.Join(config.StateDirectory, "epoch-*.json"))
			require.NoError(t, err)
			contents, err := os.ReadFile(paths[0])
			require.NoError(t, err)
			prepareStart(t, nodes, &config, paths[0], contents)

			running = launchAgent(t, config)
			connectRaw(t, running.address).requireReplyLine("SET sold 2", "-FENCED")
			running.stop()
			require.NoError(t, nodes.WaitUntilHealthy(t.Context()))
			require.NoError(t, openWriter(t, cluster, config.WriterName).Close())
			config.Client, config.ShouldTakeOver = cluster, true
			connectRaw(t, startAgent(t, config)).requireReplyLine("SET sold 2", "-NOTOWNER")
		})
	}
}
