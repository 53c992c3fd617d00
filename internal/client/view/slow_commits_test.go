package view

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view/barrier"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// commitForever commits to keyCount keys of keyFormat in turn, 3,333 in a second, and returns them.
func (c *testClient) commitForever(keyFormat string, keyCount, valueLength int) (keys []string) {
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf(keyFormat, index))
	}
	commitCount, value := 0, newRandomValue(valueLength)
	var commit func()
	commit = func() {
		commitCount++
		c.Commit(keys[commitCount%keyCount], value, keys[commitCount%keyCount]+"/offer")
		c.World.After(300*time.Microsecond, commit)
	}
	commit()
	return keys
}

// measureCommitDelay returns the time until v shows a new commit of goldKey.
func (c *testClient) measureCommitDelay(v *View) time.Duration {
	startTime := c.World.Now()
	c.Commit(goldKey, []byte(startTime.String()), offerKey)
	c.waitForValue(v, goldKey, startTime.String())
	return c.World.Now() - startTime
}

func TestViewWithABacklogOfCommitsReconciles(t *testing.T) {
	c := startSlowClient(t)
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.commitForever("hot/{%d}/gold", 1000, 1000)
	c.World.RunFor(3 * time.Second)
	c.World.Partition([]string{clientAddress}, []string{c.Nodes[v.partitions[0].source.id-1].Address})
	c.World.RunFor(time.Second)
	require.Less(t, c.measureCommitDelay(v), 8*time.Second)
	require.NoError(t, c.watchKeys(v, "{other}/key"))
}

// startSlowClientWithOneSource is startSlowClient for a client that reaches one node, which feeds all of rangeCount ranges.
func startSlowClientWithOneSource(t *testing.T, rangeCount int) *testClient {
	c := startSlowClient(t)
	c.Repartition(rangeCount, 0)
	c.World.RunFor(100 * time.Millisecond)
	c.World.Partition([]string{clientAddress}, c.GetAddresses()[1:])
	return c
}

func TestRepeatedLoadsDoNotStarveEarlierCommits(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	keys := c.commitForever("hot/{tag}/%d", 100, 1000)
	c.commitForever("hot/{%d}/gold", 300, 1000)
	c.World.RunFor(time.Second)
	var refresh func()
	refresh = func() {
		v.overlays.refreshKey(keys[0], func() {})
		c.World.After(10*time.Millisecond, refresh)
	}
	refresh()
	c.World.RunFor(time.Second)
	require.Less(t, c.measureCommitDelay(v), 2*time.Second)
}

func TestLoadOfALargeTagDoesNotResendItForEachPage(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	keys := c.commitForever("hot/{tag}/%d", 500, 1000)
	c.World.RunFor(time.Second)
	startTime := c.World.Now()
	require.NoError(t, c.watchKeys(v, keys...))
	require.Less(t, c.World.Now()-startTime, 5*time.Second)
}

func TestLargeTagSharesTheCreditOfASlowView(t *testing.T) {
	for _, test := range []struct{ rangeCount, tagCount, plainKeyCount int }{{1, 1, 500}, {2, 1, 500}, {3, 1, 500}, {3, 3, 0}, {3, 3, 500}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startSlowClientWithOneSource(t, test.rangeCount)
			v := c.startView(goldKey)
			require.NoError(t, c.watchPrefix(v, "hot/"))
			for index, tagged := 0, map[*barrier.Route]bool{}; len(tagged) < test.tagCount; index++ {
				prefix := fmt.Sprintf("hot/{%d}/", index)
				if target := c.reader.routes.FindRoute(ring.HashKey(prefix)); !tagged[target] {
					tagged[target] = true
					c.commitForever(prefix+"%d", 300, 1000)
				}
			}
			if test.plainKeyCount > 0 {
				c.writeForever(c.putKeys("hot/", test.plainKeyCount, nil), newRandomValue(1000))
			}
			c.World.RunFor(6 * time.Second)
			require.Less(t, v.GetLag(), 3*time.Second)
		})
	}
}

func TestQueuedCommitDoesNotCompleteTheListingOfAnEqualPrefix(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	keys := c.putKeys("hot/{tag}/0/", 300, newRandomValue(1000))
	v := c.startView(c.commitForever("hot/{tag}/%d", 1, 10)...)
	require.NoError(t, c.watchPrefix(v, "hot/{tag}/0"))
	require.Len(t, formatItems(v.Scan("hot/{tag}/0/")), len(keys))
}

func TestQueuedCommitDoesNotServeALoadBeforeItsBarrier(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	v := c.startView(goldKey)
	for index := range 50 {
		key := fmt.Sprintf("{%d}/gold", index)
		c.reader.routes.RecordOwnWrite(key)
		c.World.After(time.Duration(index)*50*time.Microsecond, func() { c.Commit(key, []byte("new"), key+"/offer") })
		c.World.RunFor(time.Millisecond)
		require.NoError(t, c.watchKeys(v, key))
	}
}

func TestSmallCommitsDoNotFlushChangesBeforeATick(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	c.startView(c.commitForever("hot/{tag}/%d", 1, 10)...)
	v := c.startView("plain")
	v.SetTick(c.process.Now(), 150*time.Millisecond)
	c.World.RunFor(10 * time.Millisecond)
	c.Put("plain", []byte("new"))
	c.World.RunFor(50 * time.Millisecond)
	require.Equal(t, "<absent>", readValue(v, "plain"))
}

// A batch of commits has only the watermark of its own stream.
func TestSteadyCommitsOfOneRangeAddNoLagToIdleRanges(t *testing.T) {
	c := startSlowClientWithOneSource(t, 3)
	keys := c.commitForever("hot/{tag}/%d", 1, 10)
	c.process.Hardware.LinkBytesPerSecond = 100 << 20
	v := c.startView()
	require.NoError(t, c.watchPrefix(v, "hot/"))
	for range 30 {
		c.World.RunFor(100 * time.Millisecond)
		require.Less(t, v.GetLag(), 500*time.Millisecond)
	}
	require.NotEqual(t, "<absent>", readValue(v, keys[0]))
}

func TestSlowViewGetsCommitsPastTheSizeLimitOfOneTag(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	v, value := c.startView(), newRandomValue(200_000)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.process.Hardware.LinkBytesPerSecond = 20 << 20
	for index := range 20_000 {
		key := fmt.Sprint("hot/{tag}/", index%80)
		c.Commit(key, value, key+"/offer")
		c.World.RunFor(500 * time.Microsecond)
	}
	require.Less(t, v.GetLag(), 7*time.Second, "the view is frozen")
}

func TestWatchDuringAFalseAlarmDoesNotFreezeALargeTag(t *testing.T) {
	c := startSlowClient(t)
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.commitForever("hot/{0}/%d", 3000, 300)
	c.World.RunFor(5 * time.Second)
	for deadline := c.World.Now() + 5*time.Second; c.World.Now() < deadline && v.partitions[0].outgoing.source == nil; {
		c.World.RunFor(10 * time.Millisecond)
	}
	require.Less(t, v.GetLag(), 7*time.Second)
	isLoaded := false
	v.Watch([]string{"other"}, func(err error) { isLoaded = err == nil })
	c.World.RunFor(10 * time.Second)
	require.Less(t, v.GetLag(), 7*time.Second, "the view is frozen")
	require.True(t, isLoaded, "the watch is frozen")
}

func TestReconcileDoesNotResendALargeTagForEachPage(t *testing.T) {
	for _, hasCursors := range []bool{true, false} {
		c := startSlowClientWithOneSource(t, 1)
		v := c.startView(goldKey)
		require.NoError(t, c.watchPrefix(v, "hot/"))
		c.commitForever("hot/{0}/%d", 3000, 300)
		c.World.RunFor(4 * time.Second)
		p, startTime := v.partitions[0], c.World.Now()
		if !hasCursors {
			p.cursors = nil
		}
		p.closeStreams()
		v.sendTask.Defer()
		c.waitUntil("the view has reconciled", p.isVerified)
		require.Less(t, c.World.Now()-startTime, 10*time.Second, "hasCursors is %v", hasCursors)
	}
}

func TestTagPastTheSizeLimitLoadsBesideABusyOne(t *testing.T) {
	c := startSlowClientWithOneSource(t, 1)
	v, value := c.startView(goldKey), newRandomValue(100_000)
	for index := range 140 {
		c.Commit(fmt.Sprint("cold/{1}/", index), value, "cold/{1}/offer")
	}
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.process.Hardware.LinkBytesPerSecond = 5 << 20
	c.commitForever("hot/{0}/%d", 500, 4000)
	c.World.RunFor(time.Second)
	require.NoError(t, c.watchPrefix(v, "cold/"))
	require.Zero(t, c.Nodes[0].Feed.GetStats().Overflows)
}

func TestSlowViewLeavesItsSourceOnlyOnceNoBytesArrive(t *testing.T) {
	c := startSlowClient(t)
	v := c.startView(goldKey)
	require.NoError(t, c.watchPrefix(v, "hot/"))
	c.commitForever("hot/{0}/%d", 3000, 300)
	c.World.RunFor(5 * time.Second)
	timeoutCount := c.reader.GetStats().Timeouts
	c.World.RunFor(20 * time.Second)
	require.Equal(t, timeoutCount, c.reader.GetStats().Timeouts)
	id := c.reader.routes.ListRoutes()[0].GetSource()
	c.World.Partition([]string{clientAddress}, []string{c.Nodes[id-1].Address})
	c.World.RunFor(2 * time.Second)
	require.NotEqual(t, id, c.reader.routes.ListRoutes()[0].GetSource())
}

// Every voter has a backlog for a client whose own link is slow, so a move gains nothing.
func TestSlowViewVisitsEachVoterOnlyOnceInHalfAMinute(t *testing.T) {
	c := startSlowClient(t)
	require.NoError(t, c.watchPrefix(c.startView(goldKey), "hot/"))
	c.commitForever("hot/{0}/%d", 3000, 300)
	c.World.RunFor(time.Minute)
	require.LessOrEqual(t, c.reader.GetStats().SourceChanges, uint64(7))
}
