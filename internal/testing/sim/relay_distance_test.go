package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

func TestDistantRelayLeavesASilentNodeWithinTwoHundredMilliseconds(t *testing.T) {
	var highestDelay time.Duration
	runWithAdjustedRelays(t, 1, relay.Config{}, func(drawn *settings) { drawn.nodeCount = 3 }, func(r *relayRun) {
		keys := formatKeys("{tag}/", 2000)
		r.saveKeys(keys, []byte("value"))
		mainSite := append(r.listAddresses(), r.owner.address)
		r.Config.GetDistance = func(from, to string) time.Duration {
			if slices.Contains(mainSite, from) == slices.Contains(mainSite, to) {
				return 0
			}
			return 40 * millisecond
		}
		_, watching := r.startReader("{tag}/")
		for _, m := range r.machines {
			r.advanceTime(6 * time.Second)
			m.process.Pause()
			r.saveKeys(keys[:1], []byte(m.address))
			savedTime := r.Now()
			r.requireWithin(time.Second, "the change", func() bool { return hasValues(watching, keys[:1], []byte(m.address)) })
			highestDelay = max(highestDelay, r.Now()-savedTime)
			m.process.Resume()
		}
	})
	knownissue.Expect(t, "delay of a change", func(t require.TestingT) { require.Less(t, highestDelay, 200*millisecond, "delay of a change") })
}
