package writer_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func (c *scriptedCluster) submitPuts(target *writer.Writer, keyCount int, value string) (calls []*call) {
	for index := range keyCount {
		calls = append(calls, c.submit(target, fmt.Sprintf("put key%d %s", index, value)))
	}
	return calls
}

func TestRefusingRangeGetsOnlyProbesAndStillTakesDeletes(t *testing.T) {
	const keyCount = 5000
	c, w := startWriter(t)
	c.runLoad(w, keyCount, 0)
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if isWrite = isWrite && len(write.Record.Value) > 0; isWrite {
			connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusUnavailable})
		}
		return isWrite
	}
	calls := c.submitPuts(w, keyCount, "refused")
	c.world.RunFor(time.Second)
	c.writes = nil
	c.world.RunFor(5 * time.Second)
	require.Less(t, len(c.writes), 5*10*len(c.nodes))

	deletion := c.submit(w, "delete other")
	c.waitFor(deletion)
	require.Less(t, deletion.latency, 10*time.Millisecond, "simulated time")

	c.intercept = nil
	startTime := c.world.Now()
	c.waitFor(calls...)
	require.Less(t, c.world.Now()-startTime, 500*time.Millisecond, "simulated time")
}

func TestWindowHoldsWritesInTheClientWhereTheyCoalesce(t *testing.T) {
	const keyCount, tickCount = 300, 10
	c, loud := startWriter(t)
	quiet := c.openWriter("quiet", writer.Options{})
	c.window = wire.GetRequestCost(0)
	c.runLoad(loud, keyCount, time.Millisecond)
	require.NoError(t, c.run(quiet, "put quiet a").Err)
	c.writes = nil
	var calls []*call
	for tick := range tickCount {
		calls = append(calls, c.submitPuts(loud, keyCount, fmt.Sprint(tick))...)
	}
	require.Equal(t, len(c.nodes), c.dispatcher.GetStats().OutstandingRequests)

	put := c.submit(quiet, "put quiet b")
	c.waitFor(put)
	require.Less(t, put.latency, 5*time.Millisecond, "simulated time")
	c.waitFor(calls...)
	require.Less(t, len(c.writes), keyCount+20)
	for index := range keyCount {
		require.Equal(t, fmt.Sprint(tickCount-1), c.getValue(fmt.Sprint("key", index)))
	}
}

func TestDelaysFollowSlowCommitsAndLinks(t *testing.T) {
	c, w := startWriter(t)
	for _, node := range c.nodes {
		node.replyDelay = 1200 * time.Millisecond
	}
	for range 4 {
		require.NoError(t, c.run(w, "put k a").Err)
	}
	hedgeCount := c.dispatcher.GetStats().Hedges
	require.NoError(t, c.run(w, "put k b").Err)
	for _, node := range c.nodes {
		node.replyDelay = 4 * time.Second
	}
	require.NoError(t, c.run(w, "put k "+strings.Repeat("v", 4<<20)).Err)
	require.Equal(t, hedgeCount, c.dispatcher.GetStats().Hedges)
}

func TestRetryDoesNotWaitBehindTheBacklogAgain(t *testing.T) {
	c, w := startWriter(t)
	c.window = wire.GetRequestCost(0)
	c.runLoad(w, 3000, time.Millisecond)
	refusalCount := 0
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		write, isWrite := message.(*wire.Write)
		if !isWrite || write.Record.Key != "key0" || refusalCount == 2 {
			return false
		}
		refusalCount++
		connection.Send(&wire.WriteReply{RequestID: write.RequestID, Status: wire.StatusUnknown})
		return true
	}
	calls := c.submitPuts(w, 3000, "new")
	c.waitFor(calls...)
	require.Equal(t, 2, refusalCount)
	require.Less(t, calls[0].latency, calls[len(calls)-1].latency/10, "simulated time")
}

func TestWaitingKeysCostNoMoreInManyRangesThanInFew(t *testing.T) {
	countEvents := func(rangeCount int) uint64 {
		c, w := startWriter(t)
		c.window = wire.GetRequestCost(0)
		c.publishRing(func(changed *ring.Ring) {
			whole, slotCount := changed.Ranges[0], ring.SlotCount/rangeCount
			changed.Ranges = nil
			for index := range rangeCount {
				whole.Span, whole.Epoch = ring.Span{First: ring.Slot(index * slotCount), Last: ring.Slot((index+1)*slotCount - 1)}, whole.Epoch+1
				changed.Ranges = append(changed.Ranges, whole)
			}
		})
		c.runLoad(w, 2000, 0)
		for _, node := range c.nodes {
			node.replyDelay = 9 * time.Second
		}
		c.submitPuts(w, 2000, "waits")
		c.world.RunFor(4 * time.Second)
		firstCount := c.world.GetEventCount()
		c.world.RunFor(4 * time.Second)
		return c.world.GetEventCount() - firstCount
	}
	require.Less(t, countEvents(256), 2*countEvents(4))
}
