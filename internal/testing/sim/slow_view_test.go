package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// commitValue puts value to each of keys in one commit, or deletes them if it is nil.
func (r *relayRun) commitValue(keys []string, value []byte) {
	r.t.Helper()
	template := writer.Operation{Kind: writer.KindPut, Value: value}
	if value == nil {
		template.Kind = writer.KindDelete
	}
	call := contention{r.cluster, r.t}.startCall(r.owner, template, keys)
	r.requireWithin(10*time.Second, "the commit", func() bool { return call.isDone })
	require.NoError(r.t, call.err)
}

func (r *relayRun) holdPulls(reader *client) {
	r.HoldMessages(func(from, _ string, message wire.Message) bool {
		forwarded, isForwarded := message.(*wire.Forwarded)
		return from == reader.address && (eventloop.IsType[*wire.FeedPull](message) || isForwarded && eventloop.IsType[*wire.FeedPull](forwarded.Message))
	})
}

func TestWholeSlotRemovesPurgedKeysFromASlowView(t *testing.T) {
	runWithRelays(t, 1, relay.Config{Feed: feed.Config{MaxChangedKeys: 1, CreditBytes: 100}}, func(r *relayRun) {
		keys, value := formatKeys("{tag}/", 6), bytes.Repeat([]byte("v"), 100)
		r.commitValue(keys, []byte("old"))
		reader, watching := r.startReader("{tag}/")
		r.holdPulls(reader)
		r.commitValue(keys[:2], value)
		r.advanceTime(100 * millisecond)
		r.commitValue(keys[2:], nil)
		r.advanceTime(15 * time.Second)
		require.True(t, hasValues(watching, keys[2:], []byte("old")))
		r.Heal()
		r.requireWithin(time.Second, "the deletes", func() bool { return hasValues(watching, keys[5:], nil) })
		require.True(t, hasValues(watching, keys[:2], value) && hasValues(watching, keys[2:], nil))
		require.Zero(t, reader.reader.GetStats().Reconciles)
	})
}

// The nodes clean the segments with the overwritten values meanwhile.
func TestSlowViewsGetWholeCommitsOfATagPastTheSizeOfAMessage(t *testing.T) {
	testutil.SkipIfShort(t, "a long simulation under load")
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		keys, value := formatKeys("{tag}/", 40), make([]byte, 450_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(value)
		relayed, relayedView := r.startReader("{tag}/")
		r.settings.directClientShare = 1
		direct, directView := r.startReader("{tag}/")
		relayed.process.Hardware.LinkBytesPerSecond, direct.process.Hardware.LinkBytesPerSecond = 20<<20, 20<<20
		var checkPairs func()
		checkPairs = func() {
			for _, watching := range []*view.View{relayedView, directView} {
				for pair := range slices.Chunk(keys, 2) {
					first, _ := watching.Get(pair[0])
					second, _ := watching.Get(pair[1])
					require.True(t, first.Found == second.Found && (!first.Found || first.Value[0] == second.Value[0]), "keys %q", pair)
				}
			}
			r.After(5*millisecond, checkPairs)
		}
		checkPairs()
		for round := range byte(6) {
			value = append([]byte{round}, value[1:]...)
			for pair := range slices.Chunk(keys, 2) {
				r.commitValue(pair, value)
			}
		}
		r.requireWithin(5*time.Second, "the last round", func() bool { return hasValues(relayedView, keys, value) && hasValues(directView, keys, value) })
		require.Zero(t, relayed.reader.GetStats().Timeouts+direct.reader.GetStats().Timeouts)
		require.Positive(t, r.relays[0].relay.GetStats().Feed.SplitUpdates)
		require.NotEmpty(t, r.listMachines(func(m *machine) bool { return m.node.GetFeed().GetStats().SplitUpdates > 0 }))
	})
}
