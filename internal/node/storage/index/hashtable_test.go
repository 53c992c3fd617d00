package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// A resize stalls the loop in proportion to the size of its shard.
func TestKeysOfOneArcFillAllShardsEvenly(t *testing.T) {
	const keysPerShard = 100
	var table hashTable
	for index := range keysPerShard * len(table.shards) {
		table.insertCell(CellID(index+1), xxh3.HashString(fmt.Sprint(index))>>5)
	}
	for index, shard := range table.shards {
		require.Positive(t, shard.usedCount, "shard %d", index)
		require.Less(t, shard.usedCount, 2*keysPerShard, "shard %d", index)
	}
}

func TestHashTableSeparatesCollidingKeys(t *testing.T) {
	var table hashTable
	var cells arena
	random, ids := rand.New(rand.NewPCG(1, 1)), make([]CellID, 100)
	// Five hashes, of which the last makes probes wrap around.
	getHash := func(index int) uint64 { return uint64(index%5) * (1<<32 - 1) / 4 }
	for range 2000 {
		if index := random.IntN(len(ids)); ids[index] == 0 {
			ids[index] = cells.allocateCell(fmt.Sprint(index), 0)
			table.insertCell(ids[index], getHash(index))
		} else {
			table.removeCell(ids[index], getHash(index))
			cells.freeCell(ids[index])
			ids[index] = 0
		}
		for index, id := range ids {
			require.Equal(t, id, table.findCell(&cells, fmt.Sprint(index), getHash(index)))
		}
	}
}

func TestSortByKeyOrdersKeysWithCommonPrefixes(t *testing.T) {
	var cells arena
	var ids []CellID
	var expected, actual []string
	for index := range 3000 {
		key := strings.Repeat("a", index%20) + strings.Repeat("\x00", index/20%30) + []string{"", "b", "\xff", "ab", "0123456789"}[index/600]
		ids, expected = append(ids, cells.allocateCell(key, 0)), append(expected, key)
	}
	cells.sortByKey(ids, make([]sortItem, len(ids)), 0)
	for _, id := range ids {
		actual = append(actual, string(cells.getCell(id).getKey()))
	}
	slices.Sort(expected)
	require.Equal(t, expected, actual)
}
