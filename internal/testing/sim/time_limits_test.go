package sim

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clientcore "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// virtualMachine is a process whose clock omits stoppedTime.
type virtualMachine struct {
	*simnet.Process
	stoppedTime time.Duration
}

func (m *virtualMachine) Now() time.Duration { return m.Process.Now() - m.stoppedTime }

func (m *virtualMachine) GetTimeUpperBound() time.Duration { return m.Now() }

func TestLagOmitsAStopOfTheClockUntilTheFirstMessages(t *testing.T) {
	t.Parallel()
	const stopDuration = 2 * time.Second
	var resumed view.Item
	runSlowDiskScenario(t, 3, func(c *cluster) {
		owner, guest := c.startLoadWriter("zone", 1, 8), &virtualMachine{Process: c.StartProcess("guest")}
		core := clientcore.New(clientcore.Config{Session: session.Config{Loop: guest, Network: guest, Addresses: c.listAddresses()}})
		c.waitUntil("the ring", func() bool { return core.Session.GetRing() != nil })
		watching := core.Reader.NewView(view.Options{})
		(&overloadRun{cluster: c, watching: watching}).watchPrefix("zone")

		guest.Pause()
		pauseTime := c.Now()
		owner.submitPut()
		c.waitUntil("the write", func() bool { return owner.pendingCount == 0 })
		c.advanceTime(stopDuration)
		guest.stoppedTime = c.Now() - pauseTime
		guest.Resume()
		resumed, _ = watching.Get(owner.getKey(0))

		c.advanceTime(100 * millisecond)
		require.True(t, owner.isVisibleIn(watching), "the first messages must deliver the write")
	})
	require.Equal(t, uint64(1), binary.BigEndian.Uint64(resumed.Value))
	require.Less(t, resumed.Lag, stopDuration)
}

// A barrier waits for the pending records, and each of those for the running flush and its own.
func TestLagStaysUnderOneSecondWithSlowFlushes(t *testing.T) {
	t.Parallel()
	var highest time.Duration
	runSlowDiskScenario(t, 3, func(c *cluster) {
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 200, writers: []*loadWriter{c.startLoadWriter("zone", 1000, 100)}}
		run := &overloadRun{cluster: c, watching: c.connectClient("reader").Reader.NewView(view.Options{})}
		run.watchPrefix("zone")
		load.runTick()
		c.setSyncTime(800 * millisecond)
		highest = (&latencyRun{cluster: c, views: []*view.View{run.watching}}).measureHighestLag(10 * time.Second)
	})
	knownissue.Expect(t, "lag with slow flushes", func(t require.TestingT) { require.Less(t, highest, time.Second, "lag with slow flushes") })
}

func TestLargeBacklogConvergesAtTheRateOfTheLink(t *testing.T) {
	t.Parallel()
	const keyCount, valueBytes, linkBytesPerSecond = 4000, 10_000, 10_000_000 / 8
	var duration time.Duration
	runSlowDiskScenario(t, 3, func(c *cluster) {
		returning := c.machines[2]
		returning.process.Pause()
		c.advanceTime(10 * time.Second)
		c.startLoadWriter("zone", keyCount, valueBytes)
		returning.process.Hardware.LinkBytesPerSecond = linkBytesPerSecond
		returning.process.Resume()
		startTime := c.Now()
		for returning.countLiveKeys() < keyCount && c.err == nil {
			require.Less(t, c.Now()-startTime, 2*keyCount*valueBytes/linkBytesPerSecond*time.Second, "the copy must use half of the link")
			c.advanceTime(500 * millisecond)
		}
		duration = c.Now() - startTime
	})
	const transferTime = keyCount * valueBytes * time.Second / linkBytesPerSecond
	require.Greater(t, duration, history.MaxConvergenceTime)
	require.Less(t, duration, transferTime*11/10, "the copy must use over 90% of the link")
}

// The manual promises 1 s, and another for each 100,000 keys of a range.
func TestManyKeysWithOneDeadlineExpireInTime(t *testing.T) {
	t.Parallel()
	require.LessOrEqual(t, measureMassExpiry(t, 100_000), 2*time.Second)
	require.LessOrEqual(t, measureMassExpiry(t, 300_000), 4*time.Second)
}

// measureMassExpiry returns the delay of the last of keyCount expiries with one deadline.
func measureMassExpiry(t *testing.T, keyCount int) (delay time.Duration) {
	const tagCount = 1000
	keysPerTag := keyCount / tagCount
	runSlowDiskScenario(t, 3, func(c *cluster) {
		c.setSyncTime(2 * millisecond)
		for tag := range tagCount {
			c.storeExpiringKeys(fmt.Sprint(tag), keysPerTag)
		}
		deadline := c.Now() + time.Second
		for c.machines[0].countLiveKeys() > 0 && c.err == nil {
			require.Less(t, c.Now()-deadline, time.Minute)
			c.advanceTime(100 * millisecond)
		}
		delay = c.Now() - deadline
	})
	return delay
}

// runUnevenOverload runs a spike on three nodes, of which the first differs from the others.
func runUnevenOverload(seed uint64, first, others simnet.Hardware, writerCount, valueBytes int) error {
	drawn, _ := drawOverloadSettings(seed)
	drawn.nodeCount = 3
	load := overloadSettings{hardware: []simnet.Hardware{first, others, others}, writerCount: writerCount, keysPerWriter: 4800 / writerCount, valueBytes: valueBytes}
	return runOverload(drawn, load, Options{}).Err
}

func TestSpikeSavesMostOfTheCapacityOfTwoNodesWithSlowFlushes(t *testing.T) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	slowDisk, slowFlush := fastHardware, fastHardware
	slowDisk.DiskBytesPerSecond = 10 << 20
	slowFlush.SyncTime, slowFlush.KibibyteTime = 400*millisecond, 100*microsecond
	require.NoError(t, runUnevenOverload(1, slowDisk, slowFlush, 1, 3000))
	slowDisk.DiskBytesPerSecond = 4 << 20
	for seed := range uint64(4) {
		require.NoError(t, runUnevenOverload(seed, slowDisk, slowFlush, 12, 1000), "seed %d", seed)
	}
}

// The two nodes with slow disks ask to be avoided, since the third one's disk is faster.
func TestSpikeSavesMostOfTheCapacityBesideASlowLink(t *testing.T) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	slowLink, slowDisk := fastHardware, fastHardware
	slowLink.LinkBytesPerSecond, slowDisk.DiskBytesPerSecond = 10_000_000/8, 10<<20
	for seed := range uint64(8) {
		require.NoError(t, runUnevenOverload(seed, slowLink, slowDisk, 1, 1000), "seed %d", seed)
	}
}

// It runs seeds until one fails, so its result does not depend on what any one seed does.
func TestSpikeWithLargeValuesOnTwoSlowLinksKeepsItsLimits(t *testing.T) {
	testutil.SkipIfShort(t, "many seeds to find its expected failure")
	t.Parallel()
	const maxSeedCount = 100
	slowFlush, slowLink := fastHardware, fastHardware
	slowFlush.SyncTime, slowFlush.KibibyteTime, slowLink.LinkBytesPerSecond = 400*millisecond, 100*microsecond, 10_000_000/8
	load := overloadSettings{
		hardware: []simnet.Hardware{slowFlush, slowLink, slowLink}, writerCount: 12, keysPerWriter: 400, valueBytes: 3000, largeValueBytes: 1 << 20,
	}
	var err error
	for seed := uint64(0); seed < maxSeedCount && err == nil; seed++ {
		drawn, _ := drawOverloadSettings(seed)
		drawn.nodeCount = len(load.hardware)
		err = runOverload(drawn, load, Options{}).Err
	}
	if err != nil {
		require.Regexp(t, "the spike saved|latency in the spike", err.Error())
	}
	knownissue.Expect(t, "the spike", func(t require.TestingT) { require.NoError(t, err) })
}
