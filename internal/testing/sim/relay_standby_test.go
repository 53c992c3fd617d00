package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// findOtherRelay requires a run with two relays.
func (r *relayRun) findOtherRelay(reader *client) *relayMachine {
	return r.relays[1-slices.Index(r.relays, r.findRelay(reader))]
}

func TestAStandbyRelayCachesOnlyTheLargePrefixesOfItsClients(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		r.settings.view.StepKeys = 100
		largeKeys, smallKeys := formatKeys("large/", 500), formatKeys("small/", 50)
		r.saveKeys(slices.Concat(largeKeys, smallKeys), []byte("before"))
		reader, largeView := r.startReader("large/")
		_, err := r.watchPrefix(reader, "small/")
		require.NoError(t, err)
		standby := r.findOtherRelay(reader)
		r.stopRelay(standby, killProcess)
		r.startRelay(standby)
		r.advanceTime(2 * time.Minute)
		stats := standby.relay.GetStats()
		require.EqualValues(t, len(largeKeys), stats.ReceivedRecords, "the prefix is loaded once, and stays past the retention")
		require.Zero(t, stats.ClientCount)

		r.findRelay(reader).process.Pause()
		r.saveKeys(largeKeys[:1], []byte("after"))
		r.requireWithin(200*millisecond, "the change", func() bool { return hasValues(largeView, largeKeys[:1], []byte("after")) })
		r.advanceTime(time.Second)
		require.EqualValues(t, len(largeKeys)+len(smallKeys)+1, standby.relay.GetStats().ReceivedRecords)
	})
}

func TestAStandbyRelayFreesAPrefixThatNoClientWatches(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		r.settings.view.StepKeys = 100
		r.saveKeys(formatKeys("large/", 500), []byte("value"))
		reader, watching := r.startReader("large/")
		standby := r.findOtherRelay(reader).relay
		r.requireWithin(2*time.Second, "the preload", func() bool { return standby.GetStats().CachedWatchCount == 1 })
		watching.UnwatchPrefix("large/")
		r.requireWithin(61*time.Second, "the release", func() bool { return standby.GetStats().UsedBytes == 0 })
	})
}

func TestAStandbyRelayDoesNotRepeatThePreloadOfAPrefixThatDoesNotFit(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		r.settings.view.StepKeys = 100
		keys := formatKeys("large/", 500)
		r.saveKeys(keys, bytes.Repeat([]byte("v"), 1000))
		reader, _ := r.startReader("large/")
		standby := r.findOtherRelay(reader)
		r.settings.relay.MaxBytes = 500 << 10
		r.stopRelay(standby, killProcess)
		r.startRelay(standby)
		r.advanceTime(25 * time.Second)
		stats := standby.relay.GetStats()
		require.Positive(t, stats.ReceivedRecords)
		require.LessOrEqual(t, int(stats.ReceivedRecords), len(keys))
		require.Zero(t, stats.UsedBytes)
	})
}

func TestAPreloadThatDoesNotFitFailsNoWatchOfTheRelaysOwnClients(t *testing.T) {
	runWithRelays(t, 2, relay.Config{Retention: time.Second}, func(r *relayRun) {
		const keyCount = 5000
		r.settings.view.StepKeys = 100
		for keys := range slices.Chunk(formatKeys("large/", keyCount), 500) {
			r.saveKeys(keys, bytes.Repeat([]byte("v"), 1000))
		}
		reader, _ := r.startReader("large/")
		standby := r.findOtherRelay(reader)
		// The relay frees the prefix in many steps.
		r.settings.relay.MaxBytes, r.settings.relay.View.StepKeys = keyCount<<10, 10
		r.stopRelay(standby, killProcess)
		r.startRelay(standby)
		var own *client
		for own == nil || r.findRelay(own) != standby {
			own = r.startClient()
			r.advanceTime(time.Second)
		}
		watching, receivedCount := own.reader.NewView(view.Options{}), standby.relay.GetStats().ReceivedRecords
		for _, key := range formatKeys("absent/", 1500) {
			watching.Watch([]string{key}, func(err error) { require.NoError(t, err) })
			r.advanceTime(3 * millisecond)
		}
		require.Greater(t, standby.relay.GetStats().ReceivedRecords, receivedCount+keyCount/4, "the preload has not been repeated")
	})
}

func TestAClientHasAStandbyRelayWhileItsRackIsSilent(t *testing.T) {
	testutil.SkipIfShort(t, "a simulation of 20 clients and 30 relays")
	for _, outage := range []time.Duration{3 * time.Second, 5500 * millisecond, 17 * time.Second} {
		t.Run(fmt.Sprint(outage), func(t *testing.T) {
			runWithRelays(t, 30, relay.Config{}, func(r *relayRun) {
				r.assignRacks()
				r.settings.session.Rack = "rack-1"
				keys, readers, views := formatKeys("key/", 10), make([]*client, 20), make([]*view.View, 20)
				for index := range readers {
					readers[index], views[index] = r.startReader("key/")
				}
				r.advanceTime(2 * time.Second)
				r.powerOffRelays("rack-1")
				r.advanceTime(outage)
				// Each client loses its own relay, and no other client's.
				for _, reader := range readers {
					r.Block(r.findRelay(reader).address, reader.address)
				}
				startTime := r.Now()
				r.saveKeys(keys, []byte("after"))
				r.requireWithin(150*millisecond-(r.Now()-startTime), "the changes through the standby", func() bool {
					return !slices.ContainsFunc(views, func(watching *view.View) bool { return !hasValues(watching, keys, []byte("after")) })
				})
			})
		})
	}
}
