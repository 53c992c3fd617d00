package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestKeyStaysWatchedWhileOthersOfItsSlotAreRemoved(t *testing.T) {
	index, slot := newSubscriptionIndex(), ring.HashKey("{tag}")
	first, second := &stream{keys: map[string]bool{}}, &stream{keys: map[string]bool{}}
	index.addKey(first, "{tag}a")
	index.addKey(second, "{tag}a")
	index.addKey(second, "{tag}b")
	index.addKey(second, "{tag}b")
	index.removeKey(first, "{tag}b")
	index.removeKey(first, "{tag}a")
	index.removeKey(second, "{tag}a")
	require.True(t, index.isWatching(second, slot, "{tag}b"))
	index.removeKey(second, "{tag}b")
	require.False(t, index.keySlots.hasSlot(slot))
}
