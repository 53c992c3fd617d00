package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
)

// It is not parallel, since the lag of 1 s is promised only if the nodes get the CPU.
func TestPausedQuorumRefusesWritesAndViewsReportLag(t *testing.T) {
	cluster := startCluster(t, 3, "")
	writer := cluster.openWriter("zone")
	_, err := writer.Put(t.Context(), "key", []byte("saved"))
	require.NoError(t, err)
	view, err := cluster.connect().NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.Watch(t.Context(), "key"))
	// Heartbeats slow down as a key stays idle, so the samples cover several of the slowest.
	for loadedAt := time.Now(); time.Since(loadedAt) < 4*time.Second; time.Sleep(pollInterval) {
		require.Less(t, view.Lag(), time.Second, "lag of the idle key, %v after its load", time.Since(loadedAt))
	}

	cluster.nodes[0].sendSignal(syscall.SIGSTOP)
	cluster.nodes[1].sendSignal(syscall.SIGSTOP)
	pausedAt := time.Now()
	verification, status := cluster.run("verify", "--json"), cluster.run("status")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = writer.Put(ctx, "key", []byte("unacknowledged"))
	require.True(t, errors.Is(err, ringkv.ErrUnavailable) != errors.Is(err, ringkv.ErrOutcomeUnknown), "expected exactly one of the two classes: %v", err)
	<-ctx.Done()
	pauseDuration := time.Since(pausedAt)
	item, isWatched := view.Get("key")
	require.True(t, isWatched)
	require.Equal(t, "saved", string(item.Value))
	require.GreaterOrEqual(t, item.Lag, pauseDuration)
	read := cluster.run("get", "--cluster", cluster.nodes[2].address, "--timeout", "1m", "key")
	require.Equal(t, "saved\n", read.requireSuccess())
	require.Contains(t, read.stderr.String(), "lag ", "a script must learn that the value is stale")
	require.Contains(t, status.requireSuccess(), "NOT HEALTHY")
	require.Equal(t, 2, strings.Count(cluster.run("status").requireSuccess(), "no answer"), "only the paused nodes are silent")
	require.Equal(t, exitNegative, verification.waitForExit())
	require.False(t, decodeJSON[admin.Verification](t, verification.stdout.String()).IsIdentical)

	cluster.nodes[0].sendSignal(syscall.SIGCONT)
	cluster.nodes[1].sendSignal(syscall.SIGCONT)
	_, err = writer.Put(t.Context(), "key", []byte("healed"))
	require.NoError(t, err)
	cluster.requireConvergence()
	require.Equal(t, "healed\n", cluster.run("get", "key").requireSuccess())
}

func TestRollingRestartAndVerifyUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, "")
	finishLoad := cluster.startLoad()
	for index, node := range cluster.nodes {
		if index == 0 {
			require.Contains(t, cluster.run("maintenance", "start", node.address).requireSuccess(), "safe to stop")
		}
		node.sendSignal(syscall.SIGTERM)
		node.requireSuccess()
		cluster.startNode(node)
		if index == 0 {
			cluster.run("maintenance", "stop", node.address).requireSuccess()
		}
		cluster.requireConvergence()
	}
	finishLoad()
}

func TestJoinAndLeaveUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, "")
	cluster.writeKeys("zone", 1000)
	finishLoad := cluster.startLoad()
	cluster.addNode(allocateAddresses(1)[0])
	waitUntil(t, "the new node has joined", func() bool { return len(cluster.getStatus().Nodes) == 5 })

	running, stopped := cluster.nodes[0], cluster.nodes[1]
	cluster.run("leave", running.address, "--cluster", running.address).requireSuccess()
	running.requireSuccess()
	cluster.requireConvergence()
	stopped.kill()
	cluster.run("leave", stopped.address).requireSuccess()
	cluster.requireConvergence()
	require.Len(t, cluster.getStatus().Nodes, 3)

	cluster.run("leave", cluster.nodes[2].address).requireFailure("refused")
	cluster.run("leave", allocateAddresses(1)[0]).requireFailure("no node of the cluster advertises")
	finishLoad()
	require.Len(t, cluster.readAll(), 1016)
}

func TestTimedOutMaintenanceSaysThatItIsNotCanceled(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	cluster.run("maintenance", "start", cluster.addresses[0]).requireSuccess()
	cluster.nodes[0].kill()
	cluster.run("maintenance", "start", "--timeout", "3s", cluster.addresses[1]).requireFailure("not canceled")
}

func TestRecoverDeletesAndNamesAKeyWithNoReadableCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	writer, random := cluster.openSetupWriter("zone"), rand.NewChaCha8([32]byte{})
	// The later values end the first one's segment, so that a start does not read it.
	values := make([][]byte, 24)
	for index := range values {
		values[index] = make([]byte, 1<<20)
		_, _ = random.Read(values[index])
		_, err := writer.Put(t.Context(), fmt.Sprint("data/", index), values[index])
		require.NoError(t, err)
	}
	cluster.requireConvergence()
	expected := cluster.readAll()
	for _, stopped := range cluster.nodes {
		stopped.kill()
	}
	corruptValue(t, cluster.nodes[0].directory, values[0])
	for index, stopped := range cluster.nodes {
		if index > 0 {
			require.NoError(t, os.RemoveAll(stopped.directory))
		}
		cluster.startNode(stopped)
	}
	arguments := cluster.waitForAdvisedCommand()
	// On a slow machine, the copy reaches the value only after the first run has ended.
	var output string
	waitUntil(t, "the key is deleted", func() bool {
		output += cluster.run(arguments...).requireSuccess()
		return strings.Contains(output, `key "data/0" was deleted`)
	})
	cluster.run("resume").requireSuccess()
	cluster.requireConvergence()
	require.Len(t, cluster.readAll(), len(expected)-1)
	require.Equal(t, exitNegative, cluster.run("get", "data/0").waitForExit())
	cluster.run("put", "--writer", "other", "data/0", "after recovery").requireSuccess()
}

func TestHTTPEndpoints(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	cluster.writeKeys("zone", 100)
	fetch := func(address, path string) string {
		var body string
		waitUntil(t, path+" succeeds", func() bool {
			var statusCode int
			statusCode, body = fetchURL(t, http.DefaultClient, "http://"+address+path)
			return statusCode == http.StatusOK
		})
		return body
	}
	for path, expectedText := range map[string]string{"/health": "ok", "/ready": "ok", "/": cluster.addresses[2], "/debug/pprof/": "heap"} {
		require.Contains(t, fetch(cluster.nodes[0].httpAddress, path), expectedText)
	}
	agentAddresses := allocateAddresses(2)
	cluster.run("agent", "--listen", agentAddresses[0], "--http", agentAddresses[1])
	fetch(agentAddresses[1], "/ready")
	exported := fetch(cluster.nodes[0].httpAddress, "/metrics") + fetch(agentAddresses[1], "/metrics")
	require.Regexp(t, `\nringkv_peer_sent_bytes_total [1-9]`, exported)
	relays, _ := cluster.startRelays(1)
	exported += fetch(relays[0].httpAddress, "/metrics")
	worker := cluster.startWorker(t.TempDir())
	waitUntil(t, "the worker reports the age of a cut", func() bool {
		_, text := fetchURL(t, http.DefaultClient, "http://"+worker.httpAddress+"/metrics")
		exported += text
		return strings.Contains(text, "\nringkv_archive_cut_age_seconds ")
	})
	for _, path := range []string{"../../deploy/alerts.yaml", "../../deploy/dashboard.json"} {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, name := range regexp.MustCompile(`ringkv_\w+`).FindAllString(string(text), -1) {
			if name != "ringkv_credential_expiry_timestamp_seconds" {
				require.Regexp(t, "\n"+name+"[ {]", exported, "%s uses a metric that is not exported", path)
			}
		}
	}

	unjoined := allocateAddresses(2)
	cluster.run("node", "--data-dir", t.TempDir(), "--listen", unjoined[0], "--http", unjoined[1])
	fetch(unjoined[1], "/health")
	statusCode, body := fetchURL(t, http.DefaultClient, "http://"+unjoined[1]+"/ready")
	require.Equal(t, http.StatusServiceUnavailable, statusCode)
	require.Contains(t, body, "not joined")
}

// corruptValue inverts a byte in every stored copy of value under directory.
func corruptValue(t *testing.T, directory string, value []byte) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	corruptedCount := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		// A slow write can be stored twice in one segment.
		for offset := bytes.Index(data, value); offset >= 0; offset = bytes.Index(data, value) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			offset += len(value) / 2
			data[offset] = ^data[offset]
			_, err = file.WriteAt(data[offset:offset+1], int64(offset))
			require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
			corruptedCount++
		}
	}
	require.Positive(t, corruptedCount, "no file holds the value")
}

func TestVerifyFindsAndRepairsCorruptValue(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	value := make([]byte, 64<<10) // Random bytes are stored uncompressed.
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	_, err := cluster.openWriter("zone").Put(t.Context(), "damaged", value)
	require.NoError(t, err)
	cluster.requireConvergence()

	corruptValue(t, cluster.nodes[1].directory, value)
	cluster.run("verify", "--quick").requireSuccess()
	verification := cluster.run("verify")
	require.Equal(t, exitNegative, verification.waitForExit())
	require.Contains(t, verification.stdout.String(), cluster.addresses[1]+` has 1 corrupt values, for example of the keys ["damaged"]`)
	waitUntil(t, "the value is repaired", func() bool { return cluster.run("verify").waitForExit() == 0 })
	require.True(t, string(value) == cluster.run("get", "--raw", "damaged").requireSuccess(), "the value changed")
}

func TestStatusReportsAValueThatIsCorruptOnEveryReplica(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	value := make([]byte, 64<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	writer := cluster.openWriter("zone")
	_, err := writer.Put(t.Context(), "damaged", value)
	require.NoError(t, err)
	cluster.requireConvergence()
	// After a restart the value is neither in memory nor in the part of the log that a start verifies.
	for _, node := range cluster.nodes {
		node.sendSignal(syscall.SIGTERM)
		node.requireSuccess()
		cluster.startNode(node)
		cluster.getStatus("--wait")
	}
	for _, node := range cluster.nodes {
		corruptValue(t, node.directory, value)
	}
	require.Equal(t, exitNegative, cluster.run("verify").waitForExit())
	hasProblem := func() bool {
		return strings.Contains(fmt.Sprint(cluster.getStatus().Problems), "1 corrupt values that no neighbor has replaced")
	}
	waitUntil(t, "status reports the value", hasProblem)
	_, err = writer.Delete(t.Context(), "damaged")
	require.NoError(t, err)
	waitUntil(t, "the problem ends", func() bool { return !hasProblem() })
}

func TestEveryNodeKilledTwiceLosesNoSavedWrite(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4, "")
	writer := cluster.openWriter("zone")
	var savedKeys sync.Map
	var savedCount atomic.Int64
	for round := range int64(2) {
		firstCount := savedCount.Load()
		for index := 0; savedCount.Load() < firstCount+500; index++ {
			key := fmt.Sprintf("%d/%d", round, index)
			writer.PutAsync(key, []byte(key)).OnDone(func(_ ringkv.Version, err error) {
				if err == nil {
					savedKeys.Store(key, true)
					savedCount.Add(1)
				}
			})
			require.Less(t, index, 100_000, "too few writes were saved")
			time.Sleep(100 * time.Microsecond)
		}
		for _, node := range cluster.nodes {
			node.sendSignal(syscall.SIGKILL)
		}
		for _, node := range cluster.nodes {
			node.waitForExit()
			cluster.startNode(node)
		}
		cluster.requireConvergence()
	}
	require.NoError(t, writer.Close())
	contents := cluster.readAll()
	for key := range savedKeys.Range {
		require.Equal(t, key, contents[key.(string)][1])
	}
}
