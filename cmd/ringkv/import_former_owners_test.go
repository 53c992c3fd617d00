package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func requireNoCallError(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		require.NoError(t, err)
	}
}

// sellKeys leaves a key in each state that can make the name seller a former owner, and returns those keys.
func (c *testCluster) sellKeys() []string {
	seller, buyer, ctx, requireSuccess := c.openWriter("seller"), c.openWriter("buyer"), c.t.Context(), requireNoCallError(c.t)
	keys := []string{"sold", "deleted", "absent", "sold and released", "released", "adopted"}
	for _, key := range keys {
		requireSuccess(seller.Put(ctx, key, []byte("1")))
	}
	for _, key := range keys[:4] {
		requireSuccess(buyer.Acquire(ctx, key, ringkv.Force()))
	}
	requireSuccess(buyer.Delete(ctx, "deleted"))
	requireSuccess(buyer.Delete(ctx, "absent"))
	requireSuccess(buyer.Acquire(ctx, "absent"))
	requireSuccess(buyer.Release(ctx, "sold and released", nil))
	requireSuccess(seller.Release(ctx, "released", nil))
	require.NoError(c.t, seller.Close())
	for _, err := range buyer.Adopt(ctx, "seller", seller.Epoch()) {
		require.NoError(c.t, err)
	}
	return keys
}

func (c *testCluster) requireNoRevival(keys []string) {
	seller, buyer, ctx, requireSuccess := c.openWriter("seller"), c.openWriter("buyer"), c.t.Context(), requireNoCallError(c.t)
	for _, key := range keys {
		requireSuccess(buyer.Acquire(ctx, key))
		requireSuccess(buyer.Delete(ctx, key))
		_, err := seller.Put(ctx, key, []byte("revived"))
		require.ErrorIs(c.t, err, ringkv.ErrNotOwner, key)
		requireSuccess(buyer.Put(ctx, key, []byte("new")))
	}
}

func TestFormerOwnerRevivesNoKeyInAnImportedCluster(t *testing.T) {
	t.Parallel()
	source, path, url := startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	keys := source.sellKeys()
	source.run("export", path).requireSuccess()
	source.requireConvergence()
	source.run("export", "--node", source.addresses[0], path+"-node").requireSuccess()
	expected := source.readUnreservedKeys()
	source.startWorker(url)
	waitForArchive(t, url, expected)
	for name, arguments := range map[string][]string{
		"import": {"import", path}, "released": {"import", "--released", path}, "restore": {"restore", url, "--time", "latest"},
		"node": {"import", path + "-node"},
	} {
		t.Run(name, func(t *testing.T) {
			destination := startCluster(t, 3, "")
			destination.run(arguments...).requireSuccess()
			destination.requireNoRevival(keys)
		})
	}

	// A tombstone of the backup is no delete.
	source.run("put", "--writer", "other", "deleted", "new").requireSuccess()
	for _, imported := range []string{path, path + "-node"} {
		source.run("import", "--merge", "--force", imported).requireSuccess()
		require.Equal(t, [2]string{"other", "new"}, source.readUnreservedKeys()["deleted"])
	}
}

func TestRestoreAddsFormerOwnersToKeysThatAreOtherwiseUnchanged(t *testing.T) {
	t.Parallel()
	source, destination, path, url := startCluster(t, 3, ""), startCluster(t, 3, ""), filepath.Join(t.TempDir(), "backup"), t.TempDir()
	seller, buyer, ctx, requireSuccess := source.openWriter("seller"), source.openWriter("buyer"), t.Context(), requireNoCallError(t)
	keys := []string{"owned", "released", "author"}
	for _, key := range keys {
		requireSuccess(buyer.Put(ctx, key, []byte("1")))
	}
	requireSuccess(buyer.Release(ctx, "released", nil))
	requireSuccess(buyer.Release(ctx, "author", nil))
	source.run("export", path).requireSuccess()
	destination.run("import", path).requireSuccess()

	for _, key := range keys {
		requireSuccess(seller.Acquire(ctx, key, ringkv.Force()))
	}
	requireSuccess(buyer.Acquire(ctx, "owned", ringkv.Force()))
	requireSuccess(buyer.Acquire(ctx, "released", ringkv.Force()))
	requireSuccess(buyer.Release(ctx, "released", nil))
	requireSuccess(seller.Release(ctx, "author", nil))
	expected := source.readUnreservedKeys()
	source.startWorker(url)
	waitForArchive(t, url, expected)
	clusterID := fmt.Sprint(source.getStatus().ClusterID)
	destination.run("restore", url, "--time", "latest", "--force", "--from-cluster", clusterID).requireSuccess()
	destination.requireNoRevival(keys)
}

// The writers of an import with many names cache fewer keys than a page has, so that a write after an acquisition reads the key again.
func TestImportReturnsKeysToAnOwnerThatHadLostThem(t *testing.T) {
	t.Parallel()
	const keyCount, nameCount = 1200, 40
	cluster, ctx := startCluster(t, 3, ""), t.Context()
	var current, imported, others []backup.Entry
	for index := range keyCount {
		key, lost := fmt.Sprint("player/", index), record.Lineage{FormerOwners: record.FormerOwners{record.HashName("adopter")}}
		current = append(current, backup.Entry{Key: key, Owner: "later", Value: []byte("2")})
		imported = append(imported, backup.Entry{Key: key, Owner: "adopter", Value: []byte("1"), IsAbsent: index%2 == 1, Lineage: lost})
	}
	for index := range nameCount {
		others = append(others, backup.Entry{Owner: fmt.Sprint("service-", index)})
	}
	for _, entries := range [][]backup.Entry{current, imported} {
		cluster.waitUntilNoWriterIsConnected()
		config, client := cluster.newImportConfig("", true)
		config.Destination.RecordOwners(others)
		require.NoError(t, config.Destination.CheckEntries(ctx, entries))
		require.NoError(t, config.Destination.CheckCluster(ctx))
		require.NoError(t, config.Destination.WriteEntries(ctx, entries))
		require.NoError(t, client.Close())
	}
	adopter := cluster.openWriter("adopter")
	for _, entry := range imported[:2] {
		_, err := adopter.Put(ctx, entry.Key, []byte("stale"))
		require.ErrorIs(t, err, ringkv.ErrNotOwner, entry.Key)
	}
}
