package sim

import (
	"errors"
	"fmt"
	"slices"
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

// watchThrough returns the view of a new client that has loaded keys while it could reach none of excluded.
func (r *relayRun) watchThrough(excluded, keys []string) *view.View {
	r.t.Helper()
	reader, isLoaded := r.startClient(), false
	r.Partition([]string{reader.address}, excluded)
	watching := reader.reader.NewView(view.Options{})
	watching.Watch(keys, func(err error) {
		require.NoError(r.t, err)
		isLoaded = true
	})
	r.requireWithin(5*time.Second, "the watch", func() bool { return isLoaded })
	return watching
}

func TestRelayLeavesAFullNodeForAVoterWithRoom(t *testing.T) {
	testutil.SkipIfShort(t, "watches of 16,000 keys")
	const maxSubscriptions, keyCount = 12_000, 5400
	var movedLag time.Duration
	runWithAdjustedRelays(t, 2, relay.Config{}, func(drawn *settings) { drawn.node.Feed.MaxSubscriptions = maxSubscriptions }, func(r *relayRun) {
		countSubscriptions := func(voter *machine) int { return voter.node.GetFeed().GetStats().Subscriptions }
		voters, relayAddresses := r.listVoters("{tag}"), r.listRelayAddresses()
		r.advanceTime(3 * time.Second)
		first := r.watchThrough(relayAddresses[1:], formatKeys("{tag}/first/", keyCount))
		slices.SortStableFunc(voters, func(left, right *machine) int { return countSubscriptions(right) - countSubscriptions(left) })
		full, second, third := voters[0].address, voters[1].address, voters[2].address
		r.Partition(relayAddresses[1:], []string{full, third})
		r.advanceTime(3 * time.Second)
		moved := r.watchThrough(relayAddresses[:1], formatKeys("{tag}/second/", keyCount))
		r.settings.directClientShare = 1
		r.watchThrough([]string{full, second}, formatKeys("{tag}/direct/", keyCount))

		// The direct client fails over to the source of the first relay. Then the client of the second relay adds its keys there.
		r.Heal()
		r.Partition(relayAddresses[1:], []string{full, third})
		r.Partition([]string{r.clients[len(r.clients)-1].address}, []string{second, third})
		r.advanceTime(10 * time.Second)
		require.Equal(t, 2*keyCount, countSubscriptions(voters[0]))
		require.Less(t, moved.GetLag(), time.Second)
		// This refusal makes the relay pace its keys. Otherwise the node would end its stream, which then moves.
		first.Watch([]string{"{tag}/refused"}, func(err error) { require.ErrorIs(t, err, view.ErrWatchLimit) })
		r.advanceTime(time.Second)
		r.stopRelay(r.relays[1], killProcess)
		r.advanceTime(20 * time.Second)
		movedLag = moved.GetLag()
		r.Heal()
	})
	knownissue.Expect(t, "lag of the moved view", func(t require.TestingT) { require.Less(t, movedLag, time.Second, "lag of the moved view") })
}
