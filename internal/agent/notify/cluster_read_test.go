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
