package notify

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func TestFetchedItemIsInvalidatedUnlessTheViewHasItsVersion(t *testing.T) {
	v := newSimulatedView(0)
	v.isBusy, v.unwatched["unwatched"] = false, true
	tracker := v.feed.NewTracker(func() {})
	tracker.Track([]string{"same", "different", "unwatched"})
	different := v.readSaved("different")
	different.Version.Counter++
	tracker.HandleClusterRead(slices.Values([]ringkv.Item{v.readSaved("same"), different, {Key: "unwatched"}}))
	keys, _ := tracker.TakeInvalidations(nil)
	require.Equal(t, []string{"different", "unwatched"}, keys)
}

func TestReadOfAnUnannouncedChangeIsInvalidatedFirst(t *testing.T) {
	v := newSimulatedView(0)
	v.isBusy = false
	tracker, keys := v.feed.NewTracker(func() {}), []string{"same", "changed", "deleted", "created"}
	items := []ringkv.Item{{Key: "same", Found: true}, {Key: "changed", Found: true}, {Key: "deleted", Found: true}, {Key: "created"}}
	for index := range items {
		items[index].Version.Counter = 1
	}
	readItems := func() []string {
		tracker.Track(keys)
		tracker.HandleViewRead(items)
		invalidated, _ := tracker.TakeInvalidations(nil)
		return invalidated
	}
	require.Empty(t, readItems())
	items[1].Version.Counter, items[2].Found, items[3].Found = 2, false, true
	require.Equal(t, keys[1:], readItems())
	require.Empty(t, readItems())
}
