package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// The clients choose their sources at random, so some links have more of them. A load that moves lists its keys again.
func TestManyClientsLoadAPrefixInLittleMoreThanItsTransferTime(t *testing.T) {
	const nodeCount, clientCount, keyCount, valueBytes, transferTime = 6, 60, 6000, 300, 10 * time.Second
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	var loadTime time.Duration
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: nodeCount}
	drawn.node.Storage.SegmentBytes = 4 << 20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		c.startLoadWriter("zone", keyCount, valueBytes)
		var views []*view.View
		for index := range clientCount {
			views = append(views, c.connectClient(fmt.Sprint("reader", index)).Reader.NewView(view.Options{}))
		}
		for _, m := range c.machines {
			m.process.Hardware.LinkBytesPerSecond = clientCount * keyCount * valueBytes / nodeCount / int(transferTime.Seconds())
		}
		startTime, loadedCount := c.Now(), 0
		for _, loading := range views {
			loading.WatchPrefix("zone/", func(err error) {
				require.NoError(t, err)
				loadedCount++
			})
		}
		c.waitUntil("the loads", func() bool { return loadedCount == clientCount })
		loadTime = c.Now() - startTime
	}).Err)
	t.Logf("the loads took %v", loadTime)
	require.Less(t, loadTime, transferTime*3/2)
	knownissue.Expect(t, "time of the loads", func(t require.TestingT) { require.Less(t, loadTime, transferTime*12/10, "time of the loads") })
}
