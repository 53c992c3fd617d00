package writer_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// A scan skips a key after ErrNotOwner, and ends after any other error.
func TestResumptionOfAKeyThatIsDeletedMeanwhileIsRefused(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	successor := c.openWriter("zone", writer.Options{})
	c.loseNextReply(true, func() { c.takeAndDelete("k") })
	requireOnly(t, c.run(successor, "resume k").Err, writer.ErrNotOwner)
}

func TestLargeListingIsSortedOutsideTheLoop(t *testing.T) {
	const workerDelay = time.Minute
	c, w := startWriter(t)
	c.world.Config.BlockingDelay.Minimum, c.world.Config.BlockingDelay.Maximum = workerDelay, workerDelay
	var expected, keys []string
	for index := range 5000 {
		expected = append(expected, fmt.Sprintf("%04d", index))
	}
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isList := message.(*wire.ListOwned)
		if isList {
			connection.Send(&wire.ListOwnedReply{RequestID: request.RequestID, Keys: expected})
		}
		return isList
	}
	w.ListKeys("", time.Second, func(listed []string, err error) {
		require.NoError(t, err)
		keys = listed
	})
	c.world.RunFor(workerDelay)
	require.Zero(t, len(keys), "the listing did not wait for a worker")
	c.world.RunFor(2 * workerDelay)
	require.Equal(t, expected, keys)
}

func TestListingsShareOneBackoffAtAnOverloadedNode(t *testing.T) {
	const listingCount = 10
	c, w := startWriter(t)
	status, requestCount, doneCount := wire.StatusOverloaded, 0, 0
	c.intercept = func(_ *scriptedNode, connection eventloop.Connection, message wire.Message) bool {
		request, isList := message.(*wire.ListOwned)
		if isList {
			requestCount++
			connection.Send(&wire.ListOwnedReply{RequestID: request.RequestID, Status: status})
		}
		return isList
	}
	for range listingCount {
		w.ListKeys("", time.Minute, func(_ []string, err error) {
			require.NoError(t, err)
			doneCount++
		})
	}
	c.world.RunFor(10 * time.Second)
	require.Less(t, requestCount, 3*(listingCount+20))

	status = wire.StatusOK
	c.world.RunFor(2500 * time.Millisecond)
	require.Equal(t, listingCount, doneCount)
}
