package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// holdNewStreams delays what reader sends to its relay from its next wire.OpenStream on.
func (r *relayRun) holdNewStreams(reader *client) {
	isHolding := false
	r.HoldMessages(func(from, _ string, message wire.Message) bool {
		carried := wire.Unwrap(message)
		isHolding = isHolding || from == reader.address && eventloop.IsType[*wire.OpenStream](carried)
		return isHolding && from == reader.address && (eventloop.IsType[*wire.OpenStream](carried) || eventloop.IsType[*wire.StreamRequest](carried))
	})
}

// joinNode returns once the ring has a range for the new node.
func (r *relayRun) joinNode() {
	rangeCount := len(r.ring.Ranges)
	r.startNode(r.addMachine())
	r.requireWithin(time.Minute, "the new range", func() bool { return len(r.ring.Ranges) > rangeCount })
	r.waitUntilHealthy()
}

// purgeKey deletes key, and returns once no voter has its tombstone.
func (r *relayRun) purgeKey(key string) {
	s := &scenario{cluster: r.cluster, t: r.t, key: key}
	s.saveThroughClient(r.owner, history.Delete, key)
	s.awaitPurge(r.listVoters(key)...)
}

func TestAJoinMakesNoRelayedClientCompareItsKeys(t *testing.T) {
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		keys := formatKeys("key/", 600)
		reader, watching := r.startReader("key/")
		r.saveKeys(keys, []byte("before"))
		r.advanceTime(time.Second)
		r.holdNewStreams(reader)
		r.joinNode()
		r.saveKeys(keys[:30], []byte("after"))
		// No replay covers changes that are this old.
		r.advanceTime(3 * time.Second)
		require.False(t, hasValues(watching, keys[:30], []byte("after")))
		r.HoldMessages(nil)
		r.requireWithin(time.Second, "a current view", func() bool { return watching.GetLag() < time.Second })
		require.True(t, hasValues(watching, keys[:30], []byte("after")))
		require.Positive(t, reader.reader.GetStats().Reconciles)
		require.Zero(t, reader.reader.GetStats().Comparisons)
	})
}

func TestARelayRefusesACursorFromBeforeAWatchThatItHasDropped(t *testing.T) {
	runWithRelays(t, 1, relay.Config{Retention: millisecond}, func(r *relayRun) {
		keys, busyKeys := formatKeys("key/", 60), formatKeys("busy/", 60)
		r.saveKeys(keys, []byte("value"))
		reader := r.startClient()
		watching := reader.reader.NewView(view.Options{})
		watching.Watch(slices.Concat(keys, busyKeys), func(error) {})
		r.advanceTime(time.Second)
		// Only an update carries a cursor, which must be later than the load of keys.
		for range 3 {
			r.saveKeys(busyKeys, []byte("value"))
			r.advanceTime(time.Second)
		}
		previous := r.ring
		r.holdNewStreams(reader)
		r.joinNode()
		purgedKey := keys[slices.IndexFunc(keys, func(key string) bool {
			return previous.FindRange(ring.HashKey(key)).Span != r.ring.FindRange(ring.HashKey(key)).Span
		})]
		r.purgeKey(purgedKey)
		r.HoldMessages(nil)
		r.requireWithin(2*time.Second, "a current view", func() bool { return watching.GetLag() < time.Second })
		item, _ := watching.Get(purgedKey)
		require.False(t, item.Found)
	})
}
