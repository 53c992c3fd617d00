package main

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/testing/versiontest"
)

func TestDataCommands(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	cluster.run("put", "--writer", "market", "market/iron", "12").requireSuccess()
	watch := cluster.run("watch", "market/")
	watch.waitForOutput("market/iron\t12\n")

	saved := cluster.run("put", "--writer", "market", "market/gold", "a\x1b[2J\nb").requireSuccess()
	cluster.run("put", "--writer", "market", "market/empty", "").requireSuccess()
	require.Equal(t, "12\n", cluster.run("get", "market/iron").requireSuccess())
	require.Equal(t, "\n", cluster.run("get", "market/empty").requireSuccess())
	item := decodeJSON[itemJSON](t, cluster.run("get", "--json", "market/gold").requireSuccess())
	require.Equal(t, []string{"a\x1b[2J\nb", "market"}, []string{*item.Value, item.Owner})
	versiontest.RequireVersionOrCopy(t, versiontest.Parse(t, strings.TrimSpace(saved)), versiontest.Parse(t, item.Version), item.Owner)
	require.Equal(t, "market/empty\t\nmarket/gold\t\"a\\x1b[2J\\nb\"\nmarket/iron\t12\n", cluster.run("scan", "market/").requireSuccess())

	cluster.run("put", "--writer", "zone", "market/iron", "13").requireFailure("--take-ownership")
	cluster.run("delete", "--writer", "zone", "--take-ownership", "market/iron").requireSuccess()
	absent := cluster.run("get", "market/iron")
	require.Equal(t, exitNegative, absent.waitForExit())
	require.Empty(t, absent.stdout.String())
	watch.waitForOutput("market/iron (deleted)\n")
	_, err := cluster.openWriter("login").Acquire(t.Context(), "market/{a}new")
	require.NoError(t, err)
	cluster.run("put", "--writer", "zone", "market/{a}next", "1").requireSuccess()
	watch.waitForOutput("market/{a}next\t1\n")
	require.NotContains(t, watch.stdout.String(), "market/{a}new")
	watch.sendSignal(syscall.SIGINT)
	watch.requireSuccess()

	value, path := bytes.Repeat([]byte{0, 0xff}, ringkv.MaxValueBytes/2), filepath.Join(t.TempDir(), "value")
	require.NoError(t, os.WriteFile(path, value, 0o600))
	cluster.run("put", "--writer", "zone", "--value-file", path, "largest").requireSuccess()
	require.NoError(t, os.WriteFile(path, append(value, 0), 0o600))
	cluster.run("put", "--writer", "zone", "--value-file", path, "largest").requireFailure("too large")
	cluster.run("put", "--writer", "zone", strings.Repeat("k", ringkv.MaxKeyBytes+1), "v").requireFailure("too large")
	require.True(t, string(value) == cluster.run("get", "--raw", "largest").requireSuccess(), "the largest value changed")
}

func TestWriterCommands(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	cluster.writeKeys("zone", 200)
	live := cluster.openWriter("zone")
	_, err := live.Acquire(ctx, "reserved")
	require.NoError(t, err)
	_, err = cluster.openWriter("other").Acquire(ctx, "data/0", ringkv.Force())
	require.NoError(t, err)

	cluster.run("put", "--writer", "zone", "data/1", "refused").requireFailure("a live process holds")
	listed := decodeJSON[struct{ Writers []admin.WriterState }](t, cluster.run("writer", "list", "--json").requireSuccess()).Writers
	require.Len(t, listed, 2)
	require.True(t, listed[0].IsConnected && listed[1].IsConnected)
	_, err = live.Put(ctx, "data/1", []byte("not fenced"))
	require.NoError(t, err)
	cluster.run("put", "--writer", "zone", "--force", "data/1", "forced").requireSuccess()
	cluster.run("put", "--writer", "zone", "data/1", "the holder is fenced").requireSuccess()
	_, err = live.Put(ctx, "data/1", []byte("fenced"))
	require.ErrorIs(t, err, ringkv.ErrFenced)

	expected := cluster.readAll()
	for key, entry := range expected {
		if entry[0] == "zone" {
			expected[key] = [2]string{"", entry[1]}
		}
	}
	cluster.run("writer", "retire", "zoen").requireFailure("no writer")
	require.Contains(t, cluster.run("writer", "retire", "zone").requireSuccess(), "released 200 keys")
	require.Equal(t, expected, cluster.readAll())
	require.Contains(t, cluster.run("writer", "retire", "zone").requireSuccess(), "released 0 keys")
	require.Regexp(t, `zone +\d+ +retired`, cluster.run("writer", "list").requireSuccess())
	cluster.run("put", "--writer", "zone", "--force", "data/1", "v").requireFailure("retired")
	cluster.run("put", "--writer", "successor", "reserved", "v").requireSuccess()
}

func TestRestartedOwnerSeesWritesAndFencesPredecessor(t *testing.T) {
	t.Parallel()
	cluster, ctx := startCluster(t, 4, ""), t.Context()
	predecessor, expected := cluster.openWriter("zone"), map[string]string{}
	for _, key := range strings.Split("abcdefghijklmnop", "") {
		expected[key] = "value of " + key
		_, err := predecessor.Put(ctx, key, []byte(expected[key]))
		require.NoError(t, err)
	}
	successor, actual := cluster.openWriter("zone"), map[string]string{}
	for item, err := range successor.Scan(ctx, "") {
		require.NoError(t, err)
		actual[item.Key] = string(item.Value)
	}
	require.Equal(t, expected, actual)
	_, err := predecessor.Put(ctx, "a", []byte("stale"))
	require.ErrorIs(t, err, ringkv.ErrFenced)

	_, err = successor.Release(ctx, "a", []byte("final"))
	require.NoError(t, err)
	_, err = successor.Put(ctx, "a", []byte("after release"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	require.Equal(t, "final\n", cluster.run("get", "a").requireSuccess())
}

func TestExportAndImport(t *testing.T) {
	t.Parallel()
	source, path := startCluster(t, 4, ""), filepath.Join(t.TempDir(), "backup")
	source.writeKeys("zone", 3000)
	market := source.openSetupWriter("market")
	for index := range 5000 {
		market.PutAsync("{one slot}"+strconv.Itoa(index), []byte{byte(index)})
	}
	market.PutAsync("largest", bytes.Repeat([]byte{1}, ringkv.MaxValueBytes))
	market.DeleteAsync("{one slot}7")
	_, releaseErr := market.Release(t.Context(), "released", []byte("\x00\xff"))
	_, acquireErr := market.Acquire(t.Context(), "reserved")
	require.NoError(t, errors.Join(releaseErr, acquireErr, market.Flush(t.Context())))
	expected := source.readAll()
	source.nodes[1].kill()
	require.Contains(t, source.run("export", path).requireSuccess(), "exported 8002 keys")
	source.run("export", filepath.Dir(path)).requireFailure("not a regular file")
	source.run("import", path).requireFailure(`a live process holds the writer name "market"`)

	destination := startCluster(t, 3, "")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".truncated", data[:len(data)-1], 0o600))
	destination.run("import", path+".truncated").requireFailure("truncated or damaged")
	require.Empty(t, destination.readAll())

	destination.run("put", "--writer", "other", "data/5", "conflict").requireSuccess()
	destination.run("import", path).requireFailure("--force takes it")
	destination.run("import", "--force", path).requireSuccess()
	require.True(t, maps.Equal(expected, destination.readAll()), "the imported keys differ from the exported ones")
	destination.run("put", "--writer", "other", "reserved", "v").requireFailure("--take-ownership")
	destination.requireConvergence()
}

func TestReleaseLetsAnotherWriterAcquire(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	for _, key := range []string{"kept", "edited", "emptied"} {
		cluster.run("put", "--writer", "support", key, "old").requireSuccess()
	}
	cluster.run("release", "--writer", "other", "kept").requireFailure("--take-ownership")
	cluster.run("release", "--writer", "support", "kept").requireSuccess()
	cluster.run("put", "--release", "--writer", "support", "edited", "new").requireSuccess()
	cluster.run("put", "--release", "--writer", "support", "emptied", "").requireSuccess()
	zone := cluster.openWriter("zone")
	for key, expected := range map[string]string{"kept": "old", "edited": "new", "emptied": ""} {
		item, err := zone.Acquire(t.Context(), key)
		require.NoError(t, err)
		require.True(t, item.Found)
		require.Equal(t, expected, string(item.Value))
	}
}
