package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func (r *relayRun) powerOffRelays(rack string) {
	for _, m := range r.relays {
		if m.rack == rack {
			r.stopRelay(m, losePower)
		}
	}
}

func TestAClientLeavesASilentRackOfManyRelaysWithinOneSecond(t *testing.T) {
	testutil.SkipIfShort(t, "a simulation of 40 clients and up to 30 relays")
	for _, relayCount := range []int{6, 12, 30} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			runWithRelays(t, relayCount, relay.Config{}, func(r *relayRun) {
				r.assignRacks()
				r.settings.session.Rack = "rack-1"
				keys, readers, views := formatKeys("key/", 10), make([]*client, 40), make([]*view.View, 40)
				for index := range readers {
					readers[index], views[index] = r.startReader("key/")
				}
				r.advanceTime(2 * time.Second)
				r.powerOffRelays("rack-1")
				// The outage outlasts two timeouts of a dial.
				for second := range 12 {
					value, endTime := fmt.Append(nil, second), r.Now()+time.Second
					r.saveKeys(keys, value)
					r.requireWithin(endTime-r.Now(), fmt.Sprint("the writes of second ", second), func() bool {
						return !slices.ContainsFunc(views, func(watching *view.View) bool { return !hasValues(watching, keys, value) })
					})
					r.advanceTime(endTime - r.Now())
				}
				for _, reader := range readers {
					require.EqualValues(t, 1, reader.relays.GetStats().ChangeCount)
				}
			})
		})
	}
}

func TestAClientStartsWhileTheRelaysOfItsRackAreSilent(t *testing.T) {
	runWithRelays(t, 30, relay.Config{}, func(r *relayRun) {
		r.assignRacks()
		r.powerOffRelays("rack-1")
		r.settings.session.Rack = "rack-1"
		for range 5 {
			startTime := r.Now()
			r.startReader("key/")
			require.Less(t, r.Now()-startTime, 3*time.Second)
		}
	})
}

func TestAClientRepeatsNoSlowHandshakeWithARelay(t *testing.T) {
	runWithRelays(t, 12, relay.Config{}, func(r *relayRun) {
		reader, probed := r.startClient(), map[string]bool{}
		reader.process.Hardware.HandshakeTime = 3 * time.Second
		observeSend := r.OnSend
		r.OnSend = func(from, to string, message wire.Message) {
			if observeSend(from, to, message); eventloop.IsType[*wire.RelayProbe](message) {
				probed[to] = true
			}
		}
		r.requireWithin(3100*millisecond, "the first relay", func() bool { return reader.relays.GetStats().Address != "" })
		require.Len(t, probed, 4)
	})
}

func TestAClientReachesDistantRelays(t *testing.T) {
	runWithRelays(t, 12, relay.Config{}, func(r *relayRun) {
		reader := r.startClient()
		reader.process.Hardware.LinkDelay.Minimum = 400 * millisecond
		r.requireWithin(10*time.Second, "the first relay", func() bool { return reader.relays.GetStats().Address != "" })
	})
}

func TestAClientLeavesARelayThatReachesOneVoterOfEachRange(t *testing.T) {
	runWithAdjustedRelays(t, 2, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
		reader, _ := r.startReader("key/")
		r.advanceTime(2 * time.Second)
		cutOff := r.findRelay(reader)
		healthy, addresses := r.relays[1-slices.Index(r.relays, cutOff)], r.listAddresses()
		r.Partition([]string{cutOff.address, addresses[0]}, append(addresses[1:], healthy.address))
		// Each stall of the healthy relay sends the client back.
		for range 3 {
			r.advanceTime(4 * time.Second)
			require.Same(r.t, healthy, r.findRelay(reader))
			require.Positive(r.t, cutOff.relay.GetStats().UnreachableRangeCount)
			healthy.process.Pause()
			r.advanceTime(time.Second)
			healthy.process.Resume()
		}
	})
}
