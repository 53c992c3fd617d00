package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestQueuedPageCountsTowardTheBytesThatALoadMayAdd(t *testing.T) {
	const valueBytes, valuesPerUpdate = 5000, 4
	c := connect(startCluster(feed.Config{CreditBytes: 8000}), "client")
	for index := range 5 * valuesPerUpdate {
		c.Commit(fmt.Sprint("cold/{1}/", index), make([]byte, valueBytes), "other/{1}")
	}
	watchPrefix := func(requestID uint64, prefix string) {
		c.send(&wire.StreamRequest{StreamID: 1, RequestID: requestID, Operation: wire.WatchPrefixes, Keys: []wire.KeyVersion{{Key: prefix}}})
	}
	c.send(&wire.OpenStream{StreamID: 1, Span: wholeRing})
	watchPrefix(1, "hot/")
	c.returnsCredit = false
	for index := range valuesPerUpdate {
		c.Commit(fmt.Sprint("hot/{0}/", index), make([]byte, valueBytes-100), "other/{0}")
	}
	c.World.RunFor(100 * time.Millisecond)
	require.Equal(t, valuesPerUpdate, len(c.records), "the update that exhausts the credit")

	c.records = nil
	watchPrefix(2, "cold/")
	c.send(&wire.FeedPull{ReceivedBytes: c.lastBatch.SentBytes})
	require.Equal(t, valuesPerUpdate, len(c.records), "the next update")
}
