package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/storage/segment"
)

func TestEvictionExaminesOnlyCachedValues(t *testing.T) {
	cache := NewCache(1 << 30)
	for location := range segment.Location(10_000) {
		cache.InsertValue(1+location, 0, []byte("value"))
	}
	cache.SetCapacity(cache.GetUsedBytes() / 10_000)
	require.Len(t, cache.clock, 1)
	cache.SetCapacity(0)
	require.Zero(t, cache.GetUsedBytes())
}
