package main

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/operations/backup"
)

const chainCount, chainLength = 32, 4

// startChains makes each chain write its next counter to its keys in turn, each when the one
// before is saved, until the test ends. It returns a function that waits for more writes.
func (c *testCluster) startChains() (waitForWrites func()) {
	writer := c.openWriter("chains")
	var group sync.WaitGroup
	var counters [chainCount]atomic.Int64
	for chain := range chainCount {
		group.Go(func() {
			for step := 0; c.t.Context().Err() == nil; counters[chain].Store(int64(step / chainLength)) {
				if _, err := writer.Put(c.t.Context(), fmt.Sprint("chain/", chain, "/", step%chainLength), []byte(strconv.Itoa(step/chainLength))); err == nil {
					step++
				}
				time.Sleep(time.Millisecond)
			}
		})
	}
	c.t.Cleanup(group.Wait)
	return func() {
		for chain := range chainCount {
			previous := counters[chain].Load()
			waitUntil(c.t, "a chain advances", func() bool { return counters[chain].Load() > previous+1 })
		}
	}
}

// requireConsistentChains requires that the keys of each chain could have had their counters at one instant.
func requireConsistentChains(t *testing.T, contents map[string][2]string) {
	for chain := range chainCount {
		var counters []int
		for index := range chainLength {
			counter, err := strconv.Atoi(contents[fmt.Sprint("chain/", chain, "/", index)][1])
			require.NoError(t, err)
			counters = append(counters, counter)
			require.True(t, counter >= counters[0]-1 && counter <= counters[max(index-1, 0)], "chain %d has the counters %v", chain, counters)
		}
	}
}

// exportWithFault exports to path, and calls injectFault after the first page.
func (c *testCluster) exportWithFault(ctx context.Context, path string, injectFault func()) (backup.Summary, error) {
	client := admin.NewClient(c.addresses, nil)
	defer client.Close()
	current, err := client.GetRing(ctx)
	require.NoError(c.t, err)
	injectOnce := sync.OnceFunc(injectFault)
	return backup.Export(ctx, backup.ExportConfig{
		Path: path, Header: getBackupHeader(current), Source: client.NewCutReader(current, time.Hour, waitTimeout),
		MaxResumeAge: time.Hour, Logger: slog.New(slog.NewTextHandler(&c.exportLog, nil)), OnProgress: func(int64) { injectOnce() },
	})
}

func TestExportIsAConsistentCutUnderWritesAndFailures(t *testing.T) {
	t.Parallel()
	source, destination, path := startCluster(t, 4, ""), startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	source.writeKeys("zone", 3000)
	waitForWrites := source.startChains()
	waitForWrites()
	requireConsistentBackup := func() {
		t.Helper()
		require.Contains(t, destination.run("import", "--force", path).requireSuccess(), fmt.Sprint("imported ", 3000+chainCount*chainLength, " keys"))
		destination.requireConvergence()
		requireConsistentChains(t, destination.readAll())
	}

	// An interrupted export keeps its cut, although the keys change and a node fails.
	// A cut omits a voter that is slow, and is then lost with the node. Only that permits another attempt.
	const maxAttemptCount = 10
	for attemptCount, isResumed := 0, false; !isResumed; attemptCount++ {
		require.Less(t, attemptCount, maxAttemptCount, "no export was resumed: %s", source.exportLog.String())
		ctx, interrupt := context.WithCancel(t.Context())
		_, err := source.exportWithFault(ctx, path, interrupt)
		require.ErrorIs(t, err, context.Canceled)
		waitForWrites()
		logLength := len(source.exportLog.String())
		summary, err := source.exportWithFault(t.Context(), path, source.nodes[0].kill)
		require.NoError(t, err)
		if isResumed = summary.ResumedKeyCount > 0; !isResumed {
			t.Logf("the export started over: %s", source.exportLog.String()[logLength:])
			require.Contains(t, source.exportLog.String()[logLength:], "starting over with a new cut")
		}
		requireConsistentBackup()
		source.startNode(source.nodes[0])
		source.getStatus("--wait")
	}

	// A restart of every node loses the cut, so the export starts over.
	_, err := source.exportWithFault(t.Context(), path, func() {
		for _, node := range source.nodes {
			node.kill()
			source.startNode(node)
		}
		waitForWrites()
	})
	require.NoError(t, err)
	requireConsistentBackup()
}

func TestBackupGivesEveryAdoptedKeyToItsAdopter(t *testing.T) {
	t.Parallel()
	const keyCount = 3000
	source, destination, path := startCluster(t, 3, ""), startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	client := source.connect()
	owner, err := client.OpenWriter(t.Context(), "first")
	require.NoError(t, err)
	for index := range keyCount {
		owner.PutAsync(getPlayerKey(index), []byte("value"))
	}
	require.NoError(t, owner.Close())
	startAdoption := func(name string) {
		adopter, err := client.OpenWriter(t.Context(), name)
		require.NoError(t, err)
		for _, err := range adopter.Adopt(t.Context(), owner.Name(), owner.Epoch()) {
			require.NoError(t, err)
			break
		}
		owner = adopter
	}

	// The pages of the interrupted export name the second writer, so they must not be kept.
	startAdoption("second")
	ctx, interrupt := context.WithCancel(t.Context())
	_, err = source.exportWithFault(ctx, path, interrupt)
	require.ErrorIs(t, err, context.Canceled)
	startAdoption("third")
	source.run("export", path).requireSuccess()

	destination.run("import", path).requireSuccess()
	destination.requireConvergence()
	keyCounts := map[string]int{}
	for _, content := range destination.readAll() {
		keyCounts[content[0]]++
	}
	require.Equal(t, map[string]int{"third": keyCount}, keyCounts)
}

func TestImportChecksOwnersBeforeItsFirstWrite(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	put := func(writer, key, value string) {
		cluster.run("put", "--force", "--take-ownership", "--writer", writer, key, value).requireSuccess()
	}
	readSettled := func() map[string][2]string {
		cluster.requireConvergence()
		return cluster.readAll()
	}
	cluster.writeKeys("zone-1", 100)
	put("zone-9", "player/z", "old")
	cluster.run("export", path).requireSuccess()
	expected := readSettled()
	put("zone-1", "data/1", "new")
	put("zone-1", "data/2", "new")
	put("support", "player/z", "new")
	changed := readSettled()

	cluster.run("import", path).requireFailure(`key "player/z" now belongs to writer "support"`)
	require.True(t, maps.Equal(changed, readSettled()), "a refused import changed keys")
	cluster.run("writer", "retire", "support").requireSuccess()
	cluster.run("writer", "retire", "zone-9").requireSuccess()
	cluster.run("import", path).requireFailure(`writer "zone-9" is retired`)
	cluster.run("import", "--prefix", "absent/", path).requireFailure(`no key starts with "absent/"`)
	require.Equal(t, "new", readSettled()["data/1"][1])

	require.Contains(t, cluster.run("import", "--prefix", "data/1", path).requireSuccess(), "imported 11 keys")
	restored := readSettled()
	require.Equal(t, expected["data/1"], restored["data/1"])
	require.Equal(t, changed["data/2"], restored["data/2"])

	cluster.run("import", "--force", path).requireSuccess()
	expected["player/z"] = [2]string{"", "old"}
	require.Equal(t, expected, readSettled())
}

func TestReleasedImportRestoresOnePlayerAndFencesNobody(t *testing.T) {
	t.Parallel()
	cluster, path, ctx := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.Context()
	zone := cluster.openWriter("zone-1")
	putAll := func(value string, players ...string) {
		for _, player := range players {
			_, err := zone.Put(ctx, player+"/gold", []byte(value))
			require.NoError(t, err)
		}
	}
	putAll("100", "offline", "online", "stranded", "other")
	cluster.run("export", path).requireSuccess()
	putAll("0", "online", "other")
	_, err := zone.Release(ctx, "offline/gold", []byte("0"))
	require.NoError(t, err)
	cluster.run("put", "--writer", "stopped-zone", "--take-ownership", "--force", "stranded/gold", "0").requireSuccess()
	cluster.requireConvergence()

	cluster.run("import", "--released", "--prefix", "offline/", path).requireSuccess()
	cluster.run("import", "--released", "--prefix", "stranded/", path).requireSuccess()
	cluster.run("import", "--released", "--prefix", "online/", path).requireFailure(`key "online/gold" belongs to the live writer "zone-1"`)
	require.Equal(t, [2]string{"zone-1", "0"}, cluster.readAll()["online/gold"])
	cluster.run("import", "--released", "--force", "--prefix", "online/", path).requireSuccess()

	putAll("1", "other")
	_, err = zone.Put(ctx, "online/gold", []byte("1"))
	require.ErrorIs(t, err, ringkv.ErrNotOwner)
	cluster.requireConvergence()
	require.Equal(t, map[string][2]string{
		"offline/gold": {"", "100"}, "stranded/gold": {"", "100"}, "online/gold": {"", "100"}, "other/gold": {"zone-1", "1"},
	}, cluster.readAll())
}

func TestToolsAreNoSuccessorsOfAStoppedWriter(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	cluster.writeKeys("zone", 10)
	cluster.run("export", path).requireSuccess()
	client, zone := cluster.connect(), cluster.openWriter("zone")
	for _, arguments := range [][]string{{"import", path}, {"put", "--writer", "zone", "data/1", "new"}, {"delete", "--writer", "zone", "data/2"}} {
		require.NoError(t, zone.Close())
		cluster.run(arguments...).requireSuccess()
		var err error
		zone, err = client.OpenWriter(t.Context(), "zone", ringkv.IfEpoch(zone.Epoch()))
		require.NoError(t, err, "after %q", arguments)
	}
}

func TestToolsReplaceAnEphemeralKeyOnlyWhenForced(t *testing.T) {
	t.Parallel()
	cluster, path, ctx := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.Context()
	cluster.writeKeys("zone", 4)
	cluster.run("export", path).requireSuccess()
	expected := cluster.readAll()
	presence, err := cluster.connect().OpenWriter(ctx, "presence", ringkv.WithLease(time.Minute))
	require.NoError(t, err)
	for key := range expected {
		_, err := presence.Acquire(ctx, key, ringkv.Force())
		require.NoError(t, err)
		_, err = presence.Put(ctx, key, []byte("ephemeral"), ringkv.Ephemeral())
		require.NoError(t, err)
	}
	cluster.requireConvergence()
	cluster.run("import", "--released", path).requireFailure("live writer")
	cluster.run("release", "--writer", "support", "--take-ownership", "--force", "data/0").requireFailure("ephemeral")
	require.Equal(t, [2]string{"presence", "ephemeral"}, cluster.readAll()["data/0"])

	cluster.run("import", "--force", "--prefix", "data/0", path).requireSuccess()
	cluster.run("import", "--force", "--released", "--prefix", "data/1", path).requireSuccess()
	cluster.run("put", "--writer", "support", "--take-ownership", "--force", "--release", "data/2", "new").requireSuccess()
	cluster.run("delete", "--writer", "support", "--take-ownership", "--force", "data/3").requireSuccess()
	expected["data/1"], expected["data/2"] = [2]string{"", "1"}, [2]string{"", "new"}
	delete(expected, "data/3")
	cluster.requireConvergence()
	require.Equal(t, expected, cluster.readAll())
}

func TestExportWithoutControllerLeaderFailsUnlessItMayIgnoreAdoptions(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup")
	cluster.writeKeys("zone", 10)
	// Only the adoptions are asked of the client's own addresses.
	client := admin.NewClient(cluster.addresses, nil)
	defer client.Close()
	current, err := client.GetRing(t.Context())
	require.NoError(t, err)
	leaderless := admin.NewClient(allocateAddresses(1), nil)
	defer leaderless.Close()
	source := leaderless.NewCutReader(current, time.Hour, 10*time.Second)
	config := backup.ExportConfig{Path: path, Header: getBackupHeader(current), Source: source, Logger: slog.Default(), OnProgress: func(int64) {}}
	_, err = backup.Export(t.Context(), config)
	require.ErrorIs(t, err, admin.ErrAdoptionsUnknown)
	require.NoFileExists(t, path)

	source.IgnoresAdoptions = true
	summary, err := backup.Export(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 10, summary.KeyCount)
}
