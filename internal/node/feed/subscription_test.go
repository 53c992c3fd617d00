package feed

import (
	"slices"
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

func TestAChangeVisitsOnlyThePrefixStreamsOfItsSlot(t *testing.T) {
	index := newSubscriptionIndex()
	var streams []*stream
	// The last span is of an older ring, and overlaps the others.
	for _, span := range []ring.Span{{Last: 9}, {First: 10, Last: 19}, {First: 10, Last: 19}, {Last: 19}} {
		streams = append(streams, &stream{span: span, prefixes: map[string]bool{}})
		index.addPrefix(streams[len(streams)-1], "price/")
	}
	require.Equal(t, [][]*stream{streams[1:3], streams[3:]}, slices.Collect(index.listStreamSets(15, "price/1")))

	for _, closed := range streams {
		require.True(t, index.removeSome(closed, 1))
	}
	require.Empty(t, index.streamsByPrefix)
	require.Zero(t, index.count+index.cost+index.prefixCost)
}
