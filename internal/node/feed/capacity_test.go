package feed

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A relay sends no key to a node that reports IsFull, so that node could not take over a neighbor that had filled such room.
func TestRoomThatANodeOffersLeavesItNotFull(t *testing.T) {
	for _, maxSubscriptions := range []int{640, 3200, 104_857} {
		f := &Feed{config: Config{Limits: Limits{MaxSubscriptions: maxSubscriptions}}, neighborRoom: maxSubscriptions}
		maxKeys := f.getWatchLimit().MaxKeys
		for count := range maxSubscriptions {
			f.subscriptions.count, f.subscriptions.cost = count, count
			room := f.ExchangeWatchRoom(f.neighborRoom)
			require.True(t, count > maxKeys || room >= maxKeys, "with %d accepted keys, the room of %d lowers a neighbor's limit of %d", count, room, maxKeys)
			f.subscriptions.count += room
			require.False(t, room > 0 && f.getWatchLimit().IsFull, "%d subscriptions and a room of %d, of %d", count, room, maxSubscriptions)
		}
	}
}
