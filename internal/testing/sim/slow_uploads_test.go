package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// Each value takes 4.8 s on the link of its client, and holds its room at an otherwise idle node for that time.
func TestLargePutsOfSlowClientsEndWithinTheirTimeoutOnSmallNodes(t *testing.T) {
	testutil.SkipIfShort(t, "many values of 3 MB")
	t.Parallel()
	// maxQueuedCost is that of a node of 256 MiB.
	const clientCount, valueBytes, maxQueuedCost = 20, 3_000_000, 8 << 20
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
	drawn.node.Storage.SegmentBytes, drawn.node.Controller.DemoteAfter, drawn.node.Replica.Admission.MaxQueuedCost = 16<<20, 3*time.Second, maxQueuedCost
	var maxLatency time.Duration
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		var writers []*loadWriter
		for index := range clientCount {
			writers = append(writers, c.startLoadWriter(fmt.Sprint("zone", index), 1, 8))
		}
		for _, w := range writers {
			w.process.Hardware.LinkBytesPerSecond, w.valueBytes = 5_000_000/8, valueBytes
			w.setClosedLoop(1)
		}
		c.advanceTime(2 * callTimeout)
		for _, w := range writers {
			maxLatency = max(maxLatency, w.maxLatency)
		}
	}).Err)
	require.Positive(t, maxLatency)
	knownissue.Expect(t, "the slowest put", func(t require.TestingT) { require.Less(t, maxLatency, callTimeout, "the slowest put") })
}
