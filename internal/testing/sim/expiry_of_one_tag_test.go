package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/relay"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestKeysOfOneTagExpireWithinTwoSeconds(t *testing.T) {
	testutil.SkipIfShort(t, "95,000 simulated writes")
	const keyCount, lifetime = 95_000, 20 * time.Second
	var expiredCount uint64
	runWithRelays(t, 0, relay.Config{}, func(r *relayRun) {
		r.OnSend, r.OnDeliver = nil, nil
		savedCount := 0
		for _, key := range formatKeys("{event}/", keyCount) {
			r.owner.writer.Submit(&writer.Operation{Key: key, Value: []byte("v"), Timer: writer.Timer{TTL: lifetime}, Handler: writer.HandlerFunc(func(result writer.Result) {
				require.NoError(t, result.Err)
				savedCount++
			})})
		}
		r.requireWithin(lifetime, "the writes", func() bool { return savedCount == keyCount })
		r.advanceTime(lifetime + 2*time.Second)
		for _, m := range r.machines {
			expiredCount += m.node.GetReplica().GetStats().Expiries
		}
	})
	require.EqualValues(t, keyCount, expiredCount, "expired keys")
}
