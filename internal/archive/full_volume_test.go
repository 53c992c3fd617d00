package archive

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// fullBucket creates only objects that take no block.
type fullBucket struct{ bucket.Bucket }

func (b fullBucket) Create(ctx context.Context, name string, data []byte) error {
	if len(data) > 0 {
		return oserror.NoSpace
	}
	return b.Bucket.Create(ctx, name, data)
}

func TestShorterRetentionFreesAFullVolume(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	for range 10 {
		h.publishRandomCuts(8)
		maintainArchive(t, h.archive, 100*testCutInterval, 100*testCutInterval)
	}
	objectCount := len(store.objects)
	reopened, err := createOrOpen(t.Context(), fullBucket{store}, h.archive.descriptor)
	require.NoError(t, err)
	enforcer := retentionEnforcer{archive: reopened, retention: 10 * testCutInterval, thinAfter: 10 * testCutInterval}
	for range 2 {
		if err := enforcer.runPass(t.Context()); err != nil {
			require.ErrorIs(t, err, oserror.NoSpace)
		}
	}
	require.Less(t, len(store.objects), objectCount/2)
	h.requireState(h.getNewest())
}

// On ext4, a directory takes a block, which a full volume lacks at the first horizon.
func TestOpenCreatesTheDirectoryOfTheHorizons(t *testing.T) {
	root := filepath.Join(t.TempDir(), "archive")
	for range 2 {
		_, err := OpenForCluster(t.Context(), root, 1)
		require.NoError(t, err)
		// This also requires an empty directory, and leaves an archive as release 0.5 has created it.
		require.NoError(t, os.Remove(filepath.Join(root, horizonDirectory)))
	}
}

// fullObjectStore creates no object, not even an empty one.
type fullObjectStore struct{ bucket.Bucket }

func (fullObjectStore) Create(context.Context, string, []byte) error {
	return errors.New("the object store is full")
}

func TestShorterRetentionFreesAFullObjectStore(t *testing.T) {
	store := newMemoryBucket()
	h := newHistory(t, store, 1)
	for range 10 {
		h.publishRandomCuts(8)
		maintainArchive(t, h.archive, 100*testCutInterval, 100*testCutInterval)
	}
	objectCount := len(store.objects)
	reopened, err := createOrOpen(t.Context(), fullObjectStore{store}, h.archive.descriptor)
	if err == nil {
		enforcer := retentionEnforcer{archive: reopened, retention: 10 * testCutInterval, thinAfter: 10 * testCutInterval}
		err = errors.Join(enforcer.runPass(t.Context()), enforcer.runPass(t.Context()))
	}
	knownissue.Expect(t, "the object store is full", func(t require.TestingT) { require.Less(t, len(store.objects), objectCount, "error: %v", err) })
}
