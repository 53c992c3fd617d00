package index

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArenaFillsGapsWithCellsOfAnySize(t *testing.T) {
	var cells arena
	random, keys := rand.New(rand.NewPCG(1, 2)), map[CellID]string{}
	var freedIDs []CellID
	for round := range 12 {
		for maxLength := []int{1000, 30, 200}[round%3]; cells.usedBytes < 4*chunkBytes; {
			key := strings.Repeat(string(rune('a'+random.IntN(26))), 1+random.IntN(maxLength))
			keys[cells.allocateCell(key, 0)] = key
		}
		require.Less(t, cells.totalBytes, int64(6*chunkBytes))
		var scannedIDs []CellID
		for start := CellID(firstCellID); start != 0; {
			start = cells.scanCells(start, 100, func(id CellID, _ cell) { scannedIDs = append(scannedIDs, id) })
		}
		require.Equal(t, slices.Sorted(maps.Keys(keys)), scannedIDs)
		for _, id := range freedIDs {
			require.Equal(t, keys[id] != "", cells.isUsed(id))
		}
		for _, id := range scannedIDs {
			require.Equal(t, keys[id], cells.borrowKey(id))
			if random.IntN(10) > 0 || round%4 == 3 {
				cells.freeCell(id)
				delete(keys, id)
				freedIDs = append(freedIDs, id)
			}
		}
	}
	require.Zero(t, cells.usedBytes)
	require.LessOrEqual(t, cells.totalBytes, int64(2*chunkBytes))
}
