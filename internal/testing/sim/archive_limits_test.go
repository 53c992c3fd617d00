package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/follower"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// Each cut of an archive or an export needs a leader, which lists the adoptions.
func TestControllerElectsALeaderWithSlowFlushes(t *testing.T) {
	t.Parallel()
	hasLeaderAfterPause := func(syncTime time.Duration) (hasLeader bool) {
		runSlowDiskScenario(t, 3, func(c *cluster) {
			isLeader := func(m *machine) bool { return m.node.GetController().GetStats().IsLeader }
			leader := c.listMachines(isLeader)[0]
			c.setSyncTime(syncTime)
			leader.process.Pause()
			c.advanceTime(2 * time.Second)
			leader.process.Resume()
			c.advanceTime(time.Second)
			hasLeader = c.RunUntil(time.Minute, func() bool { return len(c.listMachines(isLeader)) > 0 })
		})
		return hasLeader
	}
	require.True(t, hasLeaderAfterPause(250*millisecond))
	hasLeader := hasLeaderAfterPause(800 * millisecond)
	knownissue.Expect(t, "has no leader", func(t require.TestingT) { require.True(t, hasLeader, "the controller has no leader") })
}

// backlogStream always has another cut of one page.
type backlogStream struct {
	loop     eventloop.Loop
	entries  []follower.Entry
	sequence uint64
}

func (s *backlogStream) Close() {}

func (s *backlogStream) ReadPage(done func(*follower.Page, error)) {
	s.sequence++
	page := &follower.Page{
		Cut: &follower.Cut{Sequence: s.sequence, LastWriterEpoch: 1}, Entries: s.entries, StartCursor: fmt.Sprint(s.sequence - 1), EndCursor: fmt.Sprint(s.sequence),
	}
	s.loop.Defer(func() { done(page, nil) })
}

// The CPUs and the bucket take no time here. The follower saves its progress, writes one page, and waits for all of it.
func TestFollowerAppliesAHundredThousandWritesASecond(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "a simulation under load")
	// A page of package standby has that many entries of 100 bytes.
	const pageEntryCount, pageCount = 15_000, 2
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3, isStandby: true}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 16<<20
	var duration time.Duration
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		cl, appliedSequence := c.startClient(), uint64(0)
		c.waitUntil("a ring", func() bool { return cl.session.GetRing() != nil })
		stream := &backlogStream{loop: cl.process}
		for index := range pageEntryCount {
			stream.entries = append(stream.entries, follower.Entry{Key: fmt.Sprint("key/", index), Owner: record.Writer{Name: "zone", Epoch: 1}, Value: make([]byte, 100)})
		}
		c.setSyncTime(20 * millisecond)
		follower.Start(follower.Config{
			Loop: cl.process, Core: cl.core, ArchiveURL: "archive",
			OnProgress: func(progress wire.StandbyProgress) { appliedSequence = progress.AppliedSequence },
			OpenStream: func(wire.StandbyProgress) follower.Stream { return stream },
		}, c.fail)
		c.waitUntil("the first copy", func() bool { return appliedSequence > 0 })
		startTime := c.Now()
		c.waitUntil("the later cuts", func() bool { return appliedSequence > pageCount })
		duration = c.Now() - startTime
	}).Err)
	knownissue.Expect(t, "writes a second", func(t require.TestingT) {
		require.Greater(t, pageEntryCount*pageCount/duration.Seconds(), 100_000.0, "writes a second")
	})
}
