package archive

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// countRestorablePoints tries the restore of every cut.
func countRestorablePoints(t *testing.T, target *Archive) (pointCount int) {
	newest, err := target.GetNewestSequence(t.Context())
	require.NoError(t, err)
	for sequence := range newest {
		state, err := target.OpenState(t.Context(), sequence+1)
		if err == nil {
			_, err = collectEntries(state.Scan(t.Context(), Selection{}))
		}
		if err == nil {
			pointCount++
		}
	}
	return pointCount
}

func TestStatusOmitsAPointWhoseValueTurnsCorruptAfterItsMerge(t *testing.T) {
	for runLevel := range baseLevel + 1 {
		t.Run(fmt.Sprint("level ", runLevel), func(t *testing.T) {
			store := newMemoryBucket()
			h := newHistory(t, store, 1)
			h.publishCut(Entry{Key: "unchanged", Value: []byte("value")})
			h.publishValues(20)
			for range 3 {
				maintainArchive(t, h.archive, 100*testCutInterval, unlimitedAge)
				h.publishValues(5)
			}
			scrubAndCountPoints := func() int {
				for workerIndex := range 2 {
					require.NoError(t, h.archive.scrubRuns(t.Context(), workerIndex, 2, 0, func(error) {}))
				}
				status, err := h.archive.GetStatus(t.Context())
				require.NoError(t, err)
				return status.RestorePointCount
			}
			intactCount, names := scrubAndCountPoints(), slices.Sorted(maps.Keys(store.objects))
			name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, getDataDirectory(runLevel)) })]
			intact := store.objects[name]

			// A file starts with a value block, which no check of its index reads.
			store.objects[name] = slices.Concat([]byte{^intact[0]}, intact[1:])
			pointCount := scrubAndCountPoints()
			require.Less(t, pointCount, intactCount)
			require.LessOrEqual(t, pointCount, countRestorablePoints(t, h.archive))

			store.objects[name] = intact
			require.Equal(t, intactCount, scrubAndCountPoints())
			marks, err := h.archive.listCorruptMarks(t.Context())
			require.NoError(t, err)
			require.Empty(t, marks)
		})
	}
}
