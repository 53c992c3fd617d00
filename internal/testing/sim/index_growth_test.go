package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// putKeys puts value under the keys from first to end, and returns the number of saves. A put ends after a second at the latest.
func (c *cluster) putKeys(owner *writer.Writer, first, end int, value []byte, timer writer.Timer) (savedCount int) {
	openCount := end - first
	for number := first; number < end; number++ {
		operation, isDone := &writer.Operation{Key: fmt.Sprint("key/", number), Value: value, Timer: timer}, false
		operation.Handler = writer.HandlerFunc(func(result writer.Result) {
			if isDone, openCount = true, openCount-1; result.Err == nil {
				savedCount++
			}
		})
		owner.EncodeValue(operation)
		if err := owner.Reserve(operation); err != nil {
			c.fail(err)
		}
		owner.Submit(operation)
		c.After(time.Second, func() {
			if !isDone {
				owner.Cancel(operation, ErrLiveness)
			}
		})
	}
	c.waitUntil("the end of the puts", func() bool { return openCount == 0 })
	return savedCount
}

func TestVoterCopiesANearlyFullIndexAfterEditsOfAllKeys(t *testing.T) {
	t.Parallel()
	const batchLength = 20
	for _, timer := range []writer.Timer{{}, {TTL: time.Hour}} {
		drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 3}
		drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes, drawn.node.Storage.MemoryBytes = time.Second, 256<<10, 512<<10
		require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
			c.OnSend, c.OnDeliver = nil, nil
			owner, value, keyCount := c.openCoreWriter("zone", writer.Options{}), drawLetters(c.random, 300), 0
			store := c.machines[0].node.GetStore()
			for ; !store.IsIndexFull(); keyCount += batchLength {
				c.putKeys(owner, keyCount, keyCount+batchLength, value, writer.Timer{})
			}
			keyCount -= batchLength
			c.stopNode(c.machines[2], losePower)
			c.advanceTime(3 * time.Second)
			savedCount := 0
			for first := 0; first < keyCount; first += batchLength {
				savedCount += c.putKeys(owner, first, first+batchLength, append(bytes.Clone(value), "edit"...), timer)
			}
			require.Equal(t, keyCount, savedCount, "a full index refuses no change of a held key")
			if timer.TTL != 0 {
				return // Timers do not yield as deltas do: see TestEditsThatTheStoreAdmitsLeaveItsIndexRoomForCopies.
			}
			require.False(t, store.IsIndexExhausted())
			workerKeyCount := 0
			owner.Submit(&writer.Operation{Key: record.ArchivePrefix + "member", Value: value, Timer: timer, Handler: c.countSaves(&workerKeyCount)})
			c.waitUntil("the new key of an archive's worker", func() bool { return workerKeyCount == 1 })
			c.startNode(c.machines[2])
			c.waitUntil("three voters", func() bool { return len(c.getStatus().Ranges[0].Voters) == 3 })
		}).Err)
	}
}
