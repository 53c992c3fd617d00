package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// Small pages stand for saturated loops, in which a pull lists fewer keys than its round trip admits.
func TestPullsThatFellBehindCatchUpUnderASaturatingLoad(t *testing.T) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	// backlogCount exceeds the entries whose proposals a node remembers, so pulls then list every key.
	const backlogCount, writerCount, pendingCount = 140_000, 4, 1000
	drawn := settings{world: simnet.Config{Seed: 1, NetworkDelay: simnet.Delay{Minimum: 2 * millisecond, Maximum: 3 * millisecond}}, nodeCount: 3}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes, drawn.node.Replica.BatchKeyCount = 3*time.Second, 16<<20, 128
	drawn.node.Replica.Admission.MinOpenCost = 32 << 10
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		var writers []*loadWriter
		for index := range writerCount {
			writers = append(writers, c.startLoadWriter(fmt.Sprint("zone", index), 2*pendingCount, 8))
		}
		for _, m := range c.machines {
			for number := range backlogCount {
				m.node.GetStore().AppendSaved(record.Record{Key: fmt.Sprint("backlog/", number), Header: record.Header{Version: record.Version{Generation: 1, Counter: 1}}})
			}
		}
		for _, w := range writers {
			w.setClosedLoop(pendingCount)
		}
		getLag := func() (highest time.Duration) {
			for _, m := range c.machines {
				highest = max(highest, m.node.GetReplica().GetRangeStatuses()[0].Lag)
			}
			return highest
		}
		c.waitUntil("a lag from the backlog", func() bool { return getLag() > 300*millisecond })
		firstCount := writers[0].writeCount
		for ; getLag() > 300*millisecond && c.err == nil; c.advanceTime(10 * millisecond) {
			require.Less(t, getLag(), 2*time.Second, "simulated time")
		}
		require.Greater(t, writers[0].writeCount, firstCount+100, "writes must go on meanwhile")
	}).Err)
}
