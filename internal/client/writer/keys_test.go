package writer_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
)

func TestWritersShareOneLimitOfCachedKeys(t *testing.T) {
	const maxKeyCount = 100
	c, options := newScriptedCluster(t, writer.Config{}), writer.Options{MaxCachedKeys: maxKeyCount, SharesCachedKeys: true}
	separate := c.openWriter("separate", writer.Options{MaxCachedKeys: maxKeyCount})
	first, second := c.openWriter("first", options), c.openWriter("second", options)
	countPrepares := func(w *writer.Writer, keyCount int) int {
		before := c.dispatcher.GetStats().Prepares
		for index := range keyCount {
			require.NoError(t, c.run(w, fmt.Sprintf("put %s/%d a", w.GetIdentity().Name, index)).Err)
		}
		return int(c.dispatcher.GetStats().Prepares - before)
	}
	for _, w := range []*writer.Writer{separate, second} {
		countPrepares(w, maxKeyCount)
		require.Zero(t, countPrepares(w, maxKeyCount), "one writer may use the whole limit")
	}
	countPrepares(first, maxKeyCount/2)
	require.Zero(t, countPrepares(first, maxKeyCount/2)+countPrepares(separate, maxKeyCount))
	require.Equal(t, maxKeyCount/4, countPrepares(second, maxKeyCount/4))
}

func TestEvictedKeysTakeNoMemory(t *testing.T) {
	c := newScriptedCluster(t, writer.Config{})
	w, writtenCount := c.openWriter("zone", writer.Options{MaxCachedKeys: 1}), 0
	measureHeap := func(keyCount int) int64 {
		for ; writtenCount < keyCount; writtenCount++ {
			require.NoError(t, c.run(w, fmt.Sprintf("put %d a", writtenCount)).Err)
			c.writes, c.registers = nil, map[string]*register{}
		}
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	initialBytes := measureHeap(5000)
	require.Less(t, measureHeap(45_000)-initialBytes, int64(8*40_000))
}
