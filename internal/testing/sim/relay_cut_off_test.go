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
	for _, relayCount := range []int{2, 3} {
		t.Run(fmt.Sprint(relayCount, " relays"), func(t *testing.T) {
			runWithRelays(t, relayCount, relay.Config{}, func(r *relayRun) {
				const clientCount = 10
				keys := formatKeys("key/", 10)
				r.saveKeys(keys, []byte("old"))
				first, _ := r.startReader("key/")
				// The relay that has the keys is cut off first, so the watermark of any other relay would understate their lag.
				r.Partition([]string{r.findRelay(first).address}, r.listAddresses())
				first.process.Pause()
				r.saveKeys(keys, []byte("new"))
				savedTime := r.Now()
				r.advanceTime(3 * time.Second)
				r.Partition(r.listRelayAddresses(), r.listAddresses())
				r.advanceTime(3 * time.Second)
				var loaded []*view.View
				for index := range clientCount {
					watching := r.startClient().reader.NewView(view.Options{})
					onLoad := func(err error) {
						require.NoError(t, err)
						require.True(t, hasValues(watching, keys, []byte("old")))
						for _, key := range keys {
							item, _ := watching.Get(key)
							require.Greater(t, item.Lag, r.Now()-savedTime, "lag of %s", key)
						}
						loaded = append(loaded, watching)
					}
					if index%2 == 0 {
						watching.WatchPrefix("key/", onLoad)
					} else {
						watching.Watch(keys, onLoad)
					}
				}
				r.requireWithin(4*time.Second, "every load", func() bool { return len(loaded) == clientCount })
				r.Heal()
				first.process.Resume()
				for _, watching := range loaded {
					r.requireWithin(10*time.Second, "a current view", func() bool { return hasValues(watching, keys, []byte("new")) })
				}
			})
		})
	}
}

// startSiteWithDisjointCaches cuts off two relays that cache "{first}" and "{second}", and returns a new client that has loaded "{first}".
func (r *relayRun) startSiteWithDisjointCaches() (*client, *view.View) {
	r.watchThrough(r.listRelayAddresses()[1:], []string{"{first}", "{first}/later"})
	r.watchThrough(r.listRelayAddresses()[:1], []string{"{second}"})
	r.Partition(r.listRelayAddresses(), r.listAddresses())
	r.advanceTime(3 * time.Second)
	watching := r.watchThrough(nil, []string{"{first}"})
	return r.clients[len(r.clients)-1], watching
}

// Any other relay would need a barrier, so the client would lose the cache that it can still use.
func TestClientThatHasReadStaysAtItsCutOffRelay(t *testing.T) {
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		reader, watching := r.startSiteWithDisjointCaches()
		initialCount, isLoaded := reader.relays.GetStats().ChangeCount, false
		reader.reader.NewView(view.Options{}).Watch([]string{"{uncached}"}, func(error) {})
		r.advanceTime(10 * time.Second)
		require.Equal(t, initialCount, reader.relays.GetStats().ChangeCount)
		watching.Watch([]string{"{first}/later"}, func(err error) { isLoaded = err == nil })
		r.requireWithin(time.Second, "the watch of a cached key", func() bool { return isLoaded })
		r.Heal()
	})
}

func TestClientOfACutOffSiteLoadsKeysFromBothRelays(t *testing.T) {
	isLoaded, wasLoaded := false, false
	runWithRelays(t, 2, relay.Config{}, func(r *relayRun) {
		reader, _ := r.startSiteWithDisjointCaches()
		reader.reader.NewView(view.Options{}).Watch([]string{"{second}"}, func(err error) { isLoaded = err == nil })
		r.advanceTime(10 * time.Second)
		wasLoaded = isLoaded
		r.Heal()
	})
	knownissue.Expect(t, "the other relay's key is not loaded", func(t require.TestingT) { require.True(t, wasLoaded, "the other relay's key is not loaded") })
}
