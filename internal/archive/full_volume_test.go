package archive

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/runtime/oserror"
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
