package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
)

// A resize stalls the loop in proportion to the size of its shard.
func TestKeysOfOneArcFillAllShardsEvenly(t *testing.T) {
	const keysPerShard = 100
	var table hashTable
	for index := range keysPerShard * len(table.shards) {
		table.insertCell(cellID(index+1), xxh3.HashString(formatArcKey(index)))
	}
	for index, shard := range table.shards {
		require.Positive(t, shard.usedCount, "shard %d", index)
		require.Less(t, shard.usedCount, 2*keysPerShard, "shard %d", index)
	}
}
