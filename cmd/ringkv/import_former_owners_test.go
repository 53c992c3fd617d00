package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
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
