package view

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/router"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// startCoveringView returns a view of "clock" and the prefix "k/", whose nodes take 3,000 watched keys.
func startCoveringView(t *testing.T) (*testClient, *View) {
	c := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: 6400}})
	c.Repartition(1, 0)
	c.World.RunFor(100 * time.Millisecond)
	v := c.startView("clock")
	require.NoError(t, c.watchPrefix(v, "k/"))
	return c, v
}

func listAbsentKeys(count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprint("k/absent/", index))
	}
	return keys
}

func TestWatchUnderALoadedPrefixFailsAlonePastTheLimitOfANode(t *testing.T) {
	for name, test := range map[string]struct{ hasValues, isCutOff, isDisconnected, unwatchesPrefix bool }{
		"absent keys": {}, "existing keys": {hasValues: true}, "partition": {isCutOff: true},
		"no stream": {isCutOff: true, isDisconnected: true}, "unwatched prefix": {unwatchesPrefix: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, v := startCoveringView(t)
			c.reader.config.StepKeys = 10_000
			keys := listAbsentKeys(8000)
			if test.hasValues {
				keys = c.putKeys("k/", 8000, nil)
				c.World.RunFor(time.Second)
			}
			if test.isCutOff {
				c.World.Partition([]string{clientAddress}, c.GetAddresses())
			}
			if test.isDisconnected {
				c.reader.sources.handleDisconnect(v.partitions[0].source.id)
			}
			// The second watch shares the references of the first.
			var results [2]error
			v.Watch(keys, func(err error) { results[0] = err })
			if test.unwatchesPrefix {
				v.UnwatchPrefix("k/")
			}
			v.Watch(keys, func(err error) { results[1] = err })
			c.World.RunFor(time.Second)
			c.World.Heal()
			c.World.RunFor(5 * time.Second)
			require.Less(t, c.writeFor(time.Second, 10*time.Millisecond, v, "clock"), time.Second/2)
			require.ErrorIs(t, results[0], ErrWatchLimit)
			require.ErrorIs(t, results[1], ErrWatchLimit)
			require.NoError(t, c.watchKeys(v, keys[:1000]...))
		})
	}
}

func TestClientsDoNotPassTheLimitOfANodeUnderLoadedPrefixes(t *testing.T) {
	first, _ := startCoveringView(t)
	for index := range 30 {
		c := startClient(t, first.Cluster, fmt.Sprint("client", index), Config{})
		v := c.startView("clock")
		require.NoError(t, c.watchPrefix(v, "k/"))
		if err := c.watchKeys(v, listAbsentKeys(500)...); index < 5 {
			require.NoError(t, err)
		}
	}
	first.World.RunFor(time.Second)
	require.LessOrEqual(t, first.GetStats().Subscriptions, len(first.Nodes)*3000)
}

func TestFewKeysUnderALoadedPrefixAreWatchedInAnOutage(t *testing.T) {
	c, v := startCoveringView(t)
	keys := listAbsentKeys(1000)
	require.NoError(t, c.watchKeys(v, keys[500:]...))
	for start := 0; start < 200; start += 100 {
		c.World.Partition([]string{clientAddress}, c.GetAddresses())
		for _, key := range keys[start : start+maxUnansweredKeys] {
			require.NoError(t, c.watchKeys(v, key))
		}
		require.NoError(t, c.watchKeys(v, keys[500:]...), "a second reference needs no subscription")
		isDone := false
		v.Watch([]string{keys[start+maxUnansweredKeys]}, func(err error) { isDone = err == nil })
		c.World.RunFor(time.Second)
		require.False(t, isDone)
		c.World.Heal()
		c.waitUntil("the watch completes", func() bool { return isDone })
	}
}

func TestLimitOfAFormerSourceExaminesNoWatch(t *testing.T) {
	c, v := startCoveringView(t)
	former := v.partitions[0].source
	v.Watch(listAbsentKeys(1000), func(error) {})
	c.reader.sources.handleDisconnect(former.id)
	slices.Collect(v.waiters.ListOldestFirst)[0].CheckLimit = func(ring.NodeID) error {
		t.Error("the notice examined the keys of a watch")
		return nil
	}
	c.reader.sources.handleWatchLimit(former.id, &wire.WatchLimit{RefusesKeys: true})
}

func TestViewsOfRepeatedFailoversFitInTheOtherVoters(t *testing.T) {
	first := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: 640}})
	first.Repartition(1, 0)
	world, failing := first.World, first.Nodes[0]
	var views []*View
	// One node gets each view, and is empty again after each restart. It must refuse those that its neighbors could not take.
	for index := range 5 {
		if index > 0 {
			failing.Start()
			world.RunFor(10 * time.Millisecond)
		}
		address := fmt.Sprint(clientAddress, index)
		world.Partition([]string{address}, first.GetAddresses()[1:])
		c := startTunedClient(t, first.Cluster, address, Config{}, router.Config{RebalanceInterval: time.Hour})
		views = append(views, c.startView("clock"))
		if err := c.watchKeys(views[index], listAbsentKeys(290)...); index < 2 {
			require.NoError(t, err)
		} else if err != nil {
			require.ErrorIs(t, err, ErrWatchLimit)
		}
		world.Heal()
		failing.Process.Kill()
		world.RunFor(10 * time.Second)
	}
	for index, v := range views {
		require.Less(t, v.GetLag(), time.Second, "view %d is frozen", index)
	}
	for _, v := range views[:len(views)-1] {
		v.Close()
	}
	failing.Start()
	world.RunFor(time.Second)
	require.NoError(t, first.watchKeys(first.startView(), listAbsentKeys(290)...))
}

func TestFirstWatchOfARangeMayUseTheWholeLimit(t *testing.T) {
	for _, stepKeys := range []int{100, 10_000} {
		for _, followsFailover := range []bool{false, true} {
			for keyCount, expected := range map[int]error{2999: nil, 3001: ErrWatchLimit} {
				c := startDefaultClient(t, feed.Config{Limits: feed.Limits{MaxSubscriptions: 6400}})
				c.Repartition(1, 0)
				c.World.RunFor(100 * time.Millisecond)
				c.reader.config.StepKeys = stepKeys
				v := c.startView()
				if followsFailover {
					require.NoError(t, c.watchKeys(v, "clock"))
					c.reader.sources.failStream(v.partitions[0])
				}
				require.ErrorIs(t, c.watchKeys(v, listAbsentKeys(keyCount)...), expected, "%d keys, StepKeys %d, followsFailover %v", keyCount, stepKeys, followsFailover)
			}
		}
	}
}
