package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/storage/segment"
)

func TestEvictionExaminesOnlyCachedValues(t *testing.T) {
	cache := NewCache(1 << 30)
	for location := range segment.Location(10_000) {
		cache.InsertValue(1+location, 0, []byte("value"), 1, CacheUntilEvicted)
	}
	undurable := cache.InsertValue(20_000, 0, []byte("value"), 2, CacheUntilEvicted)
	cache.SetCapacity(0)
	cache.EvictValues(1)
	require.Equal(t, []CacheIndex{undurable.CacheIndex}, cache.clock)
	require.NotNil(t, cache.FindValue(undurable, 0))
	cache.EvictValues(2)
	require.Zero(t, cache.GetUsedBytes())
}
