package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestRelayChecksAHeldWatchOnlyWhenItsLoadEnds(t *testing.T) {
	const viewCount = 60
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		r.saveKeys(formatKeys("{tag}/saved-", viewCount), []byte("value"))
		reader, _ := r.startReader("{tag}/hot")
		m, loadedCount := r.relays[0], 0
		r.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == m.address && eventloop.IsType[*wire.StreamRequest](message)
		})
		countLoad := func(err error) {
			require.NoError(t, err)
			loadedCount++
		}
		for index := range viewCount {
			switch watching := reader.reader.NewView(view.Options{}); index % 3 {
			case 0:
				watching.Watch([]string{fmt.Sprint("{tag}/saved-", index)}, countLoad)
			case 1:
				watching.Watch([]string{fmt.Sprint("{tag}/absent-", index)}, countLoad)
			default:
				watching.WatchPrefix(fmt.Sprint("{tag}/prefix-", index), countLoad)
			}
		}
		r.advanceTime(100 * millisecond)
		before := m.relay.GetStats()
		require.GreaterOrEqual(t, before.HeldRequestCount, viewCount)
		for range 20 {
			r.saveKeys([]string{"{tag}/hot"}, []byte("value"))
			r.advanceTime(20 * millisecond)
		}
		require.Zero(t, loadedCount)
		require.Equal(t, before.MessageChecks, m.relay.GetStats().MessageChecks, "checks while no awaited load has ended")
		r.Heal()
		r.requireWithin(5*time.Second, "every load", func() bool { return loadedCount == viewCount })
	})
}

func TestLateSourceCostsNoChecksOfOtherRanges(t *testing.T) {
	testutil.SkipIfShort(t, "a simulated cluster of 48 nodes")
	const nodeCount, duration = 48, 2 * time.Second
	runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.nodeCount = nodeCount }, func(r *relayRun) {
		r.startReader("key/")
		// Each batch arrives late and at its own time, as over congested links.
		r.relays[0].process.Hardware.LinkDelay = simnet.Delay{Minimum: 600 * millisecond, Maximum: 900 * millisecond}
		r.advanceTime(3 * time.Second)
		before := r.relays[0].relay.GetStats()
		r.advanceTime(duration)
		after := r.relays[0].relay.GetStats()
		require.GreaterOrEqual(t, after.StaleRangeCount, nodeCount)
		checkCount := int(after.Router.RangeChecks-before.Router.RangeChecks) / after.StaleRangeCount
		require.Less(t, checkCount, int(duration/(10*millisecond)), "checks of each range in %v", duration)
		r.relays[0].process.Hardware = simnet.Hardware{}
	})
}
