package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// The file of one node and that of a recovery look alike, and an absent entry of the second is a delete.
func TestMergeOfANodesExportKeepsTheLaterValueOfAnAcquiredKey(t *testing.T) {
	keepsValue := func(isPartial bool) (result bool) {
		source := pageSource{isPartial: isPartial, visitPages: func(_ context.Context, visit func([]Entry, int64) error) error {
			return visit([]Entry{{Key: "item", Owner: "zone", IsAbsent: true}}, 1)
		}}
		require.NoError(t, source.visitSelectedEntries(t.Context(), ImportConfig{Surplus: KeepSurplus}, nil, func(_ context.Context, entries []Entry, _ int64) error {
			result = entries[0].keepsValue
			return nil
		}))
		return result
	}
	require.True(t, keepsValue(false), "the backup of a whole cluster")
	isKept := keepsValue(true)
	knownissue.Expect(t, "the export of a node", func(t require.TestingT) { require.True(t, isKept, "the export of a node") })
}
