package record_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestCopiesAtAnyDistanceKeepTheirOriginal(t *testing.T) {
	original := record.Version{Generation: 1<<33 + 5, Counter: 3}
	others := []record.Version{{Generation: original.Generation, Counter: 2}, {Generation: original.Generation - 1, Counter: 3}, {Generation: original.Generation + 1, Counter: 3}}
	versions := []record.Version{original}
	for _, distance := range []uint64{1, 1<<29 - 1, 1 << 29, 1<<30 - 1, 1 << 30, 1<<30 + 1, 1<<36 + 12345, 1 << 52} {
		generation := original.Generation + distance
		copied := original.GetCopyVersion(generation)
		require.Equal(t, copied, versions[len(versions)-1].GetCopyVersion(generation), "the copy of a copy")
		require.GreaterOrEqual(t, copied.GetOriginal().Compare(original), 0, "a lower original would prove that the write was not applied")
		require.Equal(t, distance < 1<<30, copied.GetOriginal() == original)
		require.Equal(t, original.GetOriginalGeneration(), copied.GetOriginalGeneration())
		versions = append(versions, copied)
	}
	for _, version := range versions {
		saved := record.Header{Version: version, Transactional: true}
		for _, member := range versions {
			require.True(t, version.HasSameOriginal(member) && saved.ProvesCommit(member), "%v and %v", version, member)
		}
		for index, other := range others {
			for _, member := range []record.Version{other, other.GetCopyVersion(1 << 53)} {
				require.False(t, version.HasSameOriginal(member), "%v and %v", version, member)
				require.Equal(t, index == 0, saved.ProvesCommit(member), "%v and %v", version, member)
			}
		}
	}
	require.False(t, original.HasSameOriginal(record.Version{Generation: original.Generation + 1<<29, Counter: 3}), "neither is a copy")
}
