package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// startLargeViews gives each client of r a view of keysPerView keys. They are long, since a simulated CPU is charged by the byte.
func (r *manyClientsRun) startLargeViews(keysPerView int) (views []*view.View) {
	keys := formatKeys(strings.Repeat("k", 200), keysPerView)
	for _, core := range r.cores {
		watching, isLoaded := core.Reader.NewView(view.Options{}), false
		watching.Watch(keys, func(err error) { require.NoError(r.t, err); isLoaded = true })
		r.waitUntil("the load", func() bool { return isLoaded })
		views = append(views, watching)
	}
	r.advanceTime(2 * time.Second)
	return views
}

func (r *manyClientsRun) countSourceChanges() (count int) {
	for _, core := range r.cores {
		count += int(core.Reader.GetStats().SourceChanges)
	}
	return count
}

func hasLagOver(views []*view.View, limit time.Duration) bool {
	return slices.ContainsFunc(views, func(watching *view.View) bool { return watching.GetLag() > limit })
}

// The subscriptions of all views take each node 3 s of CPU time.
func TestLargeViewsBecomeCurrentAfterAPauseOfAllNodes(t *testing.T) {
	t.Parallel()
	const clientCount = 150
	r := startManyClientsRun(t, 3, clientCount, 0)
	views := r.startLargeViews(1000)
	for _, m := range r.machines {
		m.process.Hardware = simnet.Hardware{MessageTime: 50 * microsecond, KibibyteTime: 300 * microsecond}
	}
	r.advanceTime(2 * time.Second)
	require.False(t, hasLagOver(views, time.Second), "before the pause")

	initialCount := r.countSourceChanges()
	for _, m := range r.machines {
		m.process.Pause()
		r.After(7*time.Second, m.process.Resume)
	}
	r.advanceTime(7 * time.Second)
	require.Equal(t, initialCount, r.countSourceChanges(), "no view moves to a silent node")
	r.advanceTime(time.Second)
	for range 40 {
		r.advanceTime(200 * millisecond)
		require.False(t, hasLagOver(views, time.Second))
	}
}

// During the pause of all nodes each client measures a round trip of seconds, which says nothing about a later move.
func TestLargeViewsLeaveASilentSourceSoonAfterAPauseOfAllNodes(t *testing.T) {
	t.Parallel()
	r := startManyClientsRun(t, 3, 12, 0)
	views := r.startLargeViews(2000)
	for _, m := range r.machines {
		m.process.Pause()
		r.After(2*time.Second, m.process.Resume)
	}
	r.advanceTime(4 * time.Second)

	initialCount := r.countSourceChanges()
	r.machines[2].process.Pause()
	require.False(t, r.RunUntil(2*time.Second, func() bool { return hasLagOver(views, 500*millisecond) }))
	require.Greater(t, r.countSourceChanges(), initialCount)
}

// Every view loses its stream, and each node then has seconds of subscriptions to apply, during which its answers are late.
func TestLargeViewsBecomeCurrentAfterAllHaveLostTheirStreams(t *testing.T) {
	t.Parallel()
	r := startManyClientsRun(t, 3, 150, 0)
	views := r.startLargeViews(1000)
	for _, m := range r.machines {
		m.process.Hardware = simnet.NewServerHardware(0.3)
		m.process.Hardware.KibibyteTime = 300 * microsecond
	}
	initialCount := r.countSourceChanges()
	r.Partition(r.addresses, r.listAddresses())
	r.advanceTime(8 * time.Second)
	r.Heal()
	r.advanceTime(20 * time.Second)
	t.Logf("%d moves", r.countSourceChanges()-initialCount)
	require.False(t, r.RunUntil(3*time.Second, func() bool { return hasLagOver(views, time.Second) }))
}

// The round trip to the next voter is the network's, or else that of a node that has become slower since the first probes.
func TestViewOfALargePrefixLeavesASilentSourceWithinABoundedTime(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "a simulated load of 60,000 keys")
	r := startManyClientsRun(t, 3, 0, 0)
	load := openLoop{cluster: r.cluster, random: r.random, writesPerSecond: 300, writers: []*loadWriter{r.startLoadWriter("large", 60_000, 8)}}
	load.runTick()
	process := r.StartProcess("distant")
	setRoundTrip := func(roundTrip time.Duration) {
		process.Hardware.LinkDelay = simnet.Delay{Minimum: roundTrip / 2, Maximum: roundTrip / 2}
	}
	setRoundTrip(16 * millisecond)
	reader, isLoaded := r.connectProcess(process).Reader, false
	watching := reader.NewView(view.Options{})
	watching.WatchPrefix("large/", func(err error) { require.NoError(t, err); isLoaded = true })
	r.waitUntil("the load", func() bool { return isLoaded })
	requireFailovers := func(maxLag time.Duration) {
		initialCount, peakLag := reader.GetStats().SourceChanges, time.Duration(0)
		for _, m := range r.machines {
			r.advanceTime(6 * time.Second)
			m.process.Pause()
			r.RunUntil(1500*millisecond, func() bool { peakLag = max(peakLag, watching.GetLag()); return false })
			m.process.Resume()
		}
		t.Logf("peak lag %v", peakLag)
		require.Less(t, peakLag, maxLag, "simulated time")
		require.Greater(t, reader.GetStats().SourceChanges, initialCount)
	}
	requireFailovers(200 * millisecond)
	setRoundTrip(46 * millisecond)
	requireFailovers(700 * millisecond)
}
