package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// The nodes refuse one key's puts and accept the others, so only that key's own backoff spaces its retries.
func TestRingVersionEndsOnlyTheBackoffsOfItsChangedRanges(t *testing.T) {
	c, w := startWriter(t)
	require.NoError(t, c.run(w, "put refused a").Err)
	refusalCount := 0
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite = isWrite && write.Record.Key == "refused"; isWrite {
			refusalCount++
			connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusUnavailable})
		}
		return isWrite
	}
	c.submit(w, "put refused b")
	c.world.RunFor(3 * time.Second)
	const versionCount = 100
	countRefusals := func(change func(*ring.Ring)) int {
		refusalCount = 0
		for range versionCount {
			next := *c.ring
			next.Ranges = append([]ring.Range(nil), next.Ranges...)
			c.ring = &next
			c.publishRing(change)
			require.NoError(t, c.run(w, "put accepted a").Err)
		}
		return refusalCount
	}
	require.Less(t, countRefusals(func(*ring.Ring) {}), versionCount/4)
	require.Greater(t, countRefusals(func(next *ring.Ring) { next.Ranges[0].Epoch++ }), versionCount/2)
}
