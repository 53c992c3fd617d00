package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOldestUnpinnedSlotIsEvicted(t *testing.T) {
	var (
		limiter Limiter
		evicted []string
	)
	acquireSlot := func(name string) *Slot { return limiter.AcquireSlot(3, func() { evicted = append(evicted, name) }) }
	pinned, older, newer := acquireSlot("pinned"), acquireSlot("older"), acquireSlot("newer")
	pinned.Pin()
	acquireSlot("fourth").Pin()
	older.Release()
	newer.Pin()
	require.Nil(t, acquireSlot("refused"))
	pinned.Unpin()
	require.NotNil(t, acquireSlot("fifth"))
	require.Equal(t, []string{"older", "pinned"}, evicted)

	newer.Release()
	newer.Pin()
	require.Equal(t, 2, limiter.GetCount())
}
