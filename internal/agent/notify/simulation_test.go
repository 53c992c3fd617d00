package notify

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/budget"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

const groupCount, groupSize = 4, 3

// simulatedView has groups of keys that commits change together. A commit may arrive between any two of its reads.
type simulatedView struct {
	random   *rand.Rand
	feed     *Feed
	versions map[string]uint64
	changed  []string
	// unwatched keys change without notice.
	unwatched map[string]bool
	isBusy    bool
}

func formatKey(group, member int) string { return fmt.Sprintf("{%d}%d", group, member) }

func listGroup(group int) (keys []string) {
	for member := range groupSize {
		keys = append(keys, formatKey(group, member))
	}
	return keys
}

func (v *simulatedView) commit(group int) {
	for _, key := range listGroup(group) {
		if v.versions[key]++; !v.unwatched[key] && !slices.Contains(v.changed, key) {
			v.changed = append(v.changed, key)
		}
	}
}

func (v *simulatedView) commitSometimes() {
	if v.isBusy && v.random.IntN(4) == 0 {
		v.commit(v.random.IntN(groupCount))
	}
}

func (v *simulatedView) readSaved(key string) ringkv.Item {
	return ringkv.Item{Key: key, Found: true, Version: ringkv.Version{Generation: 1, Counter: v.versions[key]}}
}

func (v *simulatedView) Get(key string) (ringkv.Item, bool) {
	if v.commitSometimes(); v.unwatched[key] {
		return ringkv.Item{Key: key}, false
	}
	return v.readSaved(key), true
}

func (v *simulatedView) Changes() iter.Seq[ringkv.Item] {
	return func(yield func(ringkv.Item) bool) {
		var items []ringkv.Item
		for _, key := range v.changed {
			if !v.unwatched[key] {
				items = append(items, v.readSaved(key))
			}
		}
		v.changed = nil
		for _, item := range items {
			v.commitSometimes()
			yield(item)
		}
	}
}

func newSimulatedView(seed uint64) *simulatedView {
	v := &simulatedView{random: rand.New(rand.NewPCG(seed, 0)), versions: map[string]uint64{}, unwatched: map[string]bool{}, isBusy: true}
	v.feed = New(v, budget.New(1<<30, time.Second, func() int64 { return 0 }).GetShare(budget.KeySets))
	for group := range groupCount {
		v.commit(group)
	}
	return v
}

type simulatedHold struct{ releaseCount *int }

func (simulatedHold) IsDropped() bool { return false }
func (h simulatedHold) Release(bool)  { *h.releaseCount++ }

func TestSimulatedSubscriptionsGetEveryCommitWhole(t *testing.T) {
	for seed := range testutil.GetSeedCount(500) {
		v := newSimulatedView(seed)
		var holdCount, releaseCount int
		subscriptions, copies := make([]*Subscription, 3), make([]map[string]uint64, 3)
		subscribe := func(index int) {
			holdCount++
			require.NoError(t, subscriptions[index].AddPrefix("{", simulatedHold{&releaseCount}))
		}
		collect := func(index int) (itemCount int) {
			items, err := subscriptions[index].TakeChanges(1 + v.random.Int64N(20))
			require.NoError(t, err)
			if v.isBusy && v.random.IntN(8) == 0 {
				subscriptions[index].RestoreChanges(items)
				return 0
			}
			for _, item := range items {
				require.GreaterOrEqual(t, item.Version.Counter, copies[index][item.Key], "seed %d", seed)
				copies[index][item.Key] = item.Version.Counter
			}
			for key, version := range copies[index] {
				require.Equal(t, copies[index][key[:3]+"0"], version, "seed %d: a reply has part of a commit", seed)
			}
			return len(items)
		}
		for index := range subscriptions {
			subscriptions[index], copies[index] = v.feed.NewSubscription(func() {}), map[string]uint64{}
			subscribe(index)
		}
		for range 100 {
			switch index := v.random.IntN(len(subscriptions)); v.random.IntN(10) {
			case 0:
				subscribe(index)
			case 1:
				v.feed.RunMaintenance()
			default:
				v.commitSometimes()
				collect(index)
			}
		}
		v.isBusy = false
		for index, subscription := range subscriptions {
			for collect(index) > 0 {
			}
			require.Equal(t, v.versions, copies[index], "seed %d", seed)
			subscription.Close()
		}
		require.Equal(t, holdCount, releaseCount)
		require.Empty(t, v.feed.prefixes)
	}
}

// cachingClient applies the messages of its tracker in order.
type cachingClient struct {
	tracker *Tracker
	cached  map[string]uint64
}

func (c *cachingClient) applyInvalidations(readKeys ...string) {
	keys, isFlushDue := c.tracker.TakeInvalidations(readKeys)
	if isFlushDue {
		clear(c.cached)
	}
	for _, key := range keys {
		delete(c.cached, key)
	}
}

// readKey reads as the agent does, and returns the version of its reply.
func (c *cachingClient) readKey(v *simulatedView, group int, key string) uint64 {
	c.applyInvalidations()
	c.tracker.Track([]string{key})
	item, isWatched := v.Get(key)
	if !isWatched {
		// The cluster has a commit that reaches the view only after the reply.
		item = v.readSaved(key)
		item.Version.Counter++
		defer v.commit(group)
		c.tracker.HandleClusterRead(slices.Values([]ringkv.Item{item}))
	}
	v.commitSometimes()
	c.applyInvalidations(key)
	c.cached[key] = item.Version.Counter
	return item.Version.Counter
}

func TestSimulatedTrackersInvalidateBeforeAReplyShowsACommit(t *testing.T) {
	for seed := range testutil.GetSeedCount(500) {
		v := newSimulatedView(seed)
		clients := []*cachingClient{{v.feed.NewTracker(func() {}), map[string]uint64{}}, {v.feed.NewTracker(func() {}), map[string]uint64{}}}
		for range 200 {
			c, group := clients[v.random.IntN(len(clients))], v.random.IntN(groupCount)
			switch key := formatKey(group, v.random.IntN(groupSize)); v.random.IntN(20) {
			case 0:
				v.unwatched[key] = true
				v.feed.RecordUnwatch(key, false)
			case 1:
				for _, member := range listGroup(group) {
					v.unwatched[member] = true
				}
				v.feed.RecordUnwatch(key[:3], true)
			case 2, 3, 4, 5:
				delete(v.unwatched, key)
			case 6:
				c.tracker.discardKeys()
			default:
				version := c.readKey(v, group, key)
				for _, member := range listGroup(group) {
					cached, isCached := c.cached[member]
					require.True(t, !isCached || cached >= version, "seed %d: %q is cached from before the commit that %q shows", seed, member, key)
				}
			}
		}
		v.isBusy = false
		for _, c := range clients {
			c.applyInvalidations()
			for key, version := range c.cached {
				require.Equal(t, v.versions[key], version, "seed %d: %q stays cached", seed, key)
			}
			c.tracker.Close()
		}
		require.Zero(t, v.feed.trackers.Len())
	}
}

func TestTakeChangesReturnsWhileItsTagKeepsChanging(t *testing.T) {
	v, wakeCount := newSimulatedView(0), 0
	v.isBusy = false
	subscription := v.feed.NewSubscription(func() { wakeCount++; v.commit(0) })
	require.NoError(t, subscription.AddPrefix("{0}", simulatedHold{}))
	items, err := subscription.TakeChanges(1 << 20)
	require.NoError(t, err)
	require.Len(t, items, groupSize)
	require.Less(t, wakeCount, 5)
}

// A comparison of each change or prefix with each tracker or key would exceed the timeout of the test binary.
func TestInvalidationsCostNothingForOtherTrackers(t *testing.T) {
	const count = 200_000
	v, trackers := newSimulatedView(0), make([]*Tracker, count)
	v.isBusy = false
	for index := range trackers {
		trackers[index] = v.feed.NewTracker(func() {})
		trackers[index].addKey(fmt.Sprintf("%06d", index))
		trackers[index].addKey("shared")
	}
	for index := range trackers {
		v.feed.RecordUnwatch(fmt.Sprintf("%06d", index), index%2 == 0)
		v.feed.HandleChange()
	}
	v.feed.trackers.invalidateKey("shared")
	require.Zero(t, v.feed.trackers.Len())
	for index, tracker := range trackers {
		require.Equal(t, []string{fmt.Sprintf("%06d", index), "shared"}, tracker.invalidatedKeys)
	}
}
