package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestWatchesThatOneClientHasEndedStopNoOtherViewOfItsRelay(t *testing.T) {
	const maxSubscriptions, keysPerWatch = 2000, 200
	var highestLag time.Duration
	runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.node.Feed.MaxSubscriptions = maxSubscriptions }, func(r *relayRun) {
		_, bystander := r.startReader("key/")
		changing := r.startClient().reader.NewView(view.Options{})
		for round := range 200 {
			keys := formatKeys(fmt.Sprint("round-", round, "/"), keysPerWatch)
			changing.Watch(keys, func(err error) {
				if err == nil {
					changing.Unwatch(keys)
				}
			})
			r.advanceTime(100 * millisecond)
			highestLag = max(highestLag, bystander.GetLag())
		}
	})
	knownissue.Expect(t, "lag of the other view", func(t require.TestingT) {
		require.Less(t, highestLag, time.Second, "lag of the other view")
	})
}

func TestCutOffRelayServesACachedKeyAfterARequestForAnother(t *testing.T) {
	isLoaded := false
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		r.saveKeys([]string{"{player}/cached"}, []byte("value"))
		r.startReader("{player}/cached")
		r.Partition(r.listRelayAddresses(), r.listAddresses())
		r.advanceTime(time.Second)
		watching := r.startClient().reader.NewView(view.Options{})
		watching.Watch([]string{"{player}/other"}, func(error) {})
		r.advanceTime(time.Second)
		watching.Watch([]string{"{player}/cached"}, func(err error) { isLoaded = err == nil })
		r.advanceTime(10 * time.Second)
		r.Heal()
	})
	knownissue.Expect(t, "the cached key is not loaded", func(t require.TestingT) { require.True(t, isLoaded, "the cached key is not loaded") })
}

func TestNewClientsOfACutOffSiteFindTheRelayThatHasTheirKeys(t *testing.T) {
	const clientCount = 10
	loadedCount := 0
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		r.saveKeys(formatKeys("key/", 10), []byte("value"))
		r.startReader("key/")
		r.advanceTime(time.Second)
		r.Partition(r.listRelayAddresses(), r.listAddresses())
		r.advanceTime(3 * time.Second)
		for range clientCount {
			r.startClient().reader.NewView(view.Options{}).WatchPrefix("key/", func(err error) {
				if err == nil {
					loadedCount++
				}
			})
		}
		r.advanceTime(10 * time.Second)
		r.Heal()
	})
	knownissue.Expect(t, "loaded views", func(t require.TestingT) { require.Equal(t, clientCount, loadedCount, "loaded views") })
}
