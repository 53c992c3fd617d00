package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// runWithWatchLimit calls startRound ten times a second with the view of a client. Another client's view must stay current, and its new watch succeed.
func runWithWatchLimit(t *testing.T, maxSubscriptions, roundCount int, startRound func(round int, changing *view.View)) {
	runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.node.Feed.MaxSubscriptions = maxSubscriptions }, func(r *relayRun) {
		_, bystander := r.startReader("key/")
		changing := r.startClient().reader.NewView(view.Options{})
		for round := range roundCount {
			startRound(round, changing)
			r.advanceTime(100 * millisecond)
			require.Less(t, bystander.GetLag(), 500*millisecond, "lag of the other view in round %d", round)
		}
		r.advanceTime(time.Second)
		isLoaded := false
		bystander.Watch([]string{"{tag}/other"}, func(err error) {
			require.NoError(t, err)
			isLoaded = true
		})
		r.requireWithin(time.Second, "the other client's watch", func() bool { return isLoaded })
	})
}

func TestWatchesThatOneClientHasEndedStopNoOtherViewOfItsRelay(t *testing.T) {
	runWithWatchLimit(t, 2000, 100, func(round int, changing *view.View) {
		keys := formatKeys(fmt.Sprint("round-", round, "/"), 200)
		changing.Watch(keys, func(err error) {
			require.NoError(t, err, "round %d", round)
			changing.Unwatch(keys)
		})
	})
}

func TestWatchPastTheCapacityOfANodeStopsNoOtherViewOfItsRelay(t *testing.T) {
	testutil.SkipIfShort(t, "watches of 60,000 keys")
	keys := formatKeys("{tag}/", 60_000)
	runWithWatchLimit(t, 40_000, 12, func(round int, changing *view.View) {
		if round%4 == 0 {
			changing.Watch(keys, func(err error) { require.ErrorIs(t, err, view.ErrWatchLimit) })
		}
	})
}

func TestLongKeysCountForTheirBytesAtANode(t *testing.T) {
	runWithAdjustedRelays(t, 0, relay.Config{}, func(drawn *settings) { drawn.node.Feed.MaxSubscriptions = 2000 }, func(r *relayRun) {
		watching := r.startClient().reader.NewView(view.Options{})
		for _, keyBytes := range []int{10, 1000} {
			var results []error
			watching.Watch(formatKeys("{tag}"+strings.Repeat("k", keyBytes), 200), func(err error) { results = append(results, err) })
			r.requireWithin(time.Second, "the watch", func() bool { return len(results) > 0 })
			require.Equal(t, keyBytes == 1000, errors.Is(results[0], view.ErrWatchLimit), "keys of %d bytes: %v", keyBytes, results[0])
		}
	})
}

func TestRelayCountsBothCopiesOfALongKey(t *testing.T) {
	const keyCount, keyBytes = 100, 1000
	runWithRelays(t, 1, relay.Config{}, func(r *relayRun) {
		r.saveKeys(formatKeys(strings.Repeat("k", keyBytes), keyCount), nil)
		r.startReader("k")
		require.Greater(t, r.relays[0].relay.GetStats().UsedBytes, int64(2*keyCount*keyBytes))
	})
}

func TestPrefixThatNobodyWatchesRefusesNoOtherAtARelay(t *testing.T) {
	tuning := relay.Config{MaxBytes: 2 << 20, View: view.Config{StepKeys: 4}}
	runWithRelays(t, 1, tuning, func(r *relayRun) {
		for _, prefix := range []string{"first/", "second/"} {
			r.saveKeys(formatKeys(prefix, 2000), make([]byte, 150))
			_, watching := r.startReader(prefix)
			require.Greater(t, r.relays[0].relay.GetStats().UsedBytes, tuning.MaxBytes/4)
			watching.Close()
			r.advanceTime(time.Second)
		}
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
