package main

import (
	"crypto/rand"
	"maps"
	"math"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestExportOfOneNodeNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	cluster, path := startCluster(t, 3, generateCredentials(t)), filepath.Join(t.TempDir(), "backup")
	// One tag exceeds a page of headers, and the large values a page of values.
	writer := cluster.openSetupWriter("zone")
	for index := range 5000 {
		writer.PutAsync("{tag}/"+strconv.Itoa(index), []byte("value"))
		writer.PutAsync("key/"+strconv.Itoa(index), []byte("value"))
	}
	for index := range 4 {
		value := make([]byte, ringkv.MaxValueBytes)
		_, _ = rand.Read(value) // It never fails.
		writer.PutAsync("{tag}/large/"+strconv.Itoa(index), value)
	}
	writer.PutAsync("session", []byte("value"), ringkv.TTL(time.Hour))
	writer.DeleteAsync("key/7")
	require.NoError(t, writer.Close())
	cluster.requireConvergence()
	expected := cluster.readAll()
	cluster.nodes[1].kill()
	cluster.nodes[2].kill()

	startProcess(t, nil, "credentials", "issue", "--authority", cluster.getCredentials("authority"), "--role", "read-only", "--name", "reader",
		cluster.getCredentials("reader")).requireSuccess()
	cluster.run("export", "--node", cluster.addresses[0], path, "--credentials", cluster.getCredentials("reader")).requireFailure("refused")
	cluster.run("export", "--node", cluster.addresses[1], path).requireFailure(cluster.addresses[1])
	require.NoFileExists(t, path)
	require.Contains(t, cluster.run("export", "--node", cluster.addresses[0], path).requireSuccess(), "exported 10004 keys")
	restored := startCluster(t, 3, "")
	restored.run("import", path).requireSuccess()
	restored.requireConvergence()
	require.True(t, maps.Equal(expected, restored.readAll()), "the restored keys differ")
	require.InDelta(t, time.Hour, restored.getTTL("session"), float64(5*time.Minute))
}

func TestNodeReadsTheNewestRecordOfAReplacedKey(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 3, "")
	for _, value := range []string{"first", "second"} {
		cluster.run("put", "--writer", "zone", "key", value).requireSuccess()
	}
	cluster.requireConvergence()
	client := admin.NewClient(cluster.addresses, nil)
	defer client.Close()
	disk, err := client.InspectDisk(t.Context(), cluster.addresses[0], math.MaxUint64)
	require.NoError(t, err)
	records, err := disk.ReadRecords(t.Context(), []wire.KeyVersion{
		{Key: "key", Version: record.Version{Generation: 1, Counter: 1}}, {Key: "key", Version: wire.NewestVersion}, {Key: "absent", Version: wire.NewestVersion},
	})
	require.NoError(t, err)
	require.True(t, records[0].IsReplaced)
	require.Equal(t, "second", string(records[1].Value))
	require.False(t, records[2].IsReplaced || records[2].IsUnreadable || records[2].IsLive())
}

func TestExportOfOneNodeReplacesNoBackupThatMayHaveOtherKeys(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t, 3, ""), t.TempDir()
	clusterPath, nodePath := filepath.Join(directory, "cluster"), filepath.Join(directory, "node")
	exportNode := func(path string) *process { return cluster.run("export", "--node", cluster.addresses[0], path) }
	cluster.run("put", "--writer", "zone", "key", "value").requireSuccess()
	cluster.run("export", clusterPath).requireSuccess()
	exportNode(clusterPath).requireFailure("is no export of one node")
	exportNode(nodePath).requireSuccess()
	exportNode(nodePath).requireSuccess()

	cluster.nodes[1].kill()
	cluster.nodes[2].kill()
	cluster.run("recover", "--lost", cluster.addresses[1]+","+cluster.addresses[2], "--accept-data-loss", "--save-to", filepath.Join(directory, "saved")).requireSuccess()
	exportNode(nodePath).requireFailure("from before ringkv recover")
}
