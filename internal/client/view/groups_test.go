package view

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const goldKey, offerKey = "{player}gold", "{player}offer"

// recreateAfterCommit commits goldKey with a delete of offerKey, purges that, and creates it again with value.
func (c *testClient) recreateAfterCommit(value []byte) record.Record {
	c.Commit(goldKey, []byte("new"), offerKey)
	c.World.RunFor(5 * time.Millisecond)
	require.True(c.t, c.Purge(offerKey))
	c.World.RunFor(5 * time.Millisecond)
	return c.Put(offerKey, value)
}

// requireWholeCommit checks v after every event, until it has both keys of recreateAfterCommit.
func (c *testClient) requireWholeCommit(v *View, value []byte) {
	c.waitUntil("the view has the commit", func() bool {
		gold, offer := readValue(v, goldKey), readValue(v, offerKey)
		require.Equal(c.t, gold == "old", offer == "old", "gold is %q and the offer %.8q", gold, offer)
		return offer == string(value)
	})
}

func startCommitView(t *testing.T) (*testClient, *View) {
	c := startDefaultClient(t, feed.Config{LargeValueBytes: 100})
	c.Put(goldKey, []byte("old"))
	c.Put(offerKey, []byte("old"))
	return c, c.startView(goldKey, offerKey)
}

func TestKeyCreatedAfterItsPurgeFollowsTheCommitThatDeletedIt(t *testing.T) {
	largeValue := make([]byte, 1000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(largeValue)
	for _, value := range [][]byte{[]byte("new"), largeValue} {
		t.Run(fmt.Sprintf("%d bytes from a new source", len(value)), func(t *testing.T) {
			c, v := startCommitView(t)
			c.World.Partition([]string{clientAddress}, c.GetAddresses())
			// The commit is older than what a new source replays.
			c.recreateAfterCommit([]byte("early"))
			c.World.RunFor(3 * time.Second)
			for _, slowed := range c.Nodes {
				slowed.ExtraBarrierDelay = 50 * time.Millisecond
			}
			c.World.Heal()
			c.waitUntil("a new stream", func() bool { return c.GetStats().Subscriptions > 0 })
			c.Put(offerKey, value)
			c.requireWholeCommit(v, value)
		})
		t.Run(fmt.Sprintf("%d bytes on a stream that holds the commit back", len(value)), func(t *testing.T) {
			c, v := startCommitView(t)
			source := c.findSourceNode(goldKey)
			source.IsInconsistent = true
			c.recreateAfterCommit(value)
			c.World.After(20*time.Millisecond, func() { source.IsInconsistent = false })
			c.requireWholeCommit(v, value)
		})
	}
}

func TestWriteOrReadOfARecreatedKeyWaitsForTheViewsStream(t *testing.T) {
	c, v := startCommitView(t)
	source := c.findSourceNode(goldKey)
	source.IsInconsistent = true
	startTime, isDone := c.process.Now(), false
	c.reader.HandleOwnWrite(c.recreateAfterCommit([]byte("new")), startTime, func() { isDone = true })
	require.Equal(t, "new", string(c.getItem(offerKey).Value))
	require.Equal(t, "old", readValue(v, offerKey))
	require.False(t, isDone)

	source.IsInconsistent = false
	c.requireWholeCommit(v, []byte("new"))
	c.waitUntil("the write completes", func() bool { return isDone })
}

func TestPagedReadIsRepeatedAfterAPurgeBetweenItsPages(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := append(append([]string{goldKey}, c.putKeys("{player}", wire.MaxKeysPerRequest, nil)...), offerKey)
	c.Put(goldKey, []byte("old"))
	c.Put(offerKey, []byte("old"))
	c.World.HoldMessages(func(_, _ string, message wire.Message) bool {
		read, isRead := message.(*wire.Read)
		return isRead && read.Keys[0] != goldKey
	})
	var items []Item
	c.reader.Get(keys, func(received []Item, err error) {
		require.NoError(t, err)
		items = received
	})
	c.World.RunFor(50 * time.Millisecond)
	c.recreateAfterCommit([]byte("new"))
	c.World.RunFor(5 * time.Millisecond)
	c.World.Heal()
	c.waitUntil("the read completes", func() bool { return items != nil })
	require.Equal(t, items[len(items)-1].Value, items[0].Value)
}

func TestOwnCommitWaitsForTheCommitsBeforeIt(t *testing.T) {
	for name, previous := range map[string]record.Version{"over a later version": {Generation: 1, Counter: 2}, "over an absent key": {}} {
		c, v := startCommitView(t)
		own := record.Record{Key: offerKey, Header: record.Header{Version: record.Version{Generation: 2}, Transactional: true, Chain: &record.IntentChain{Previous: previous}}}
		isDone := false
		c.reader.HandleOwnCommit([]record.Record{own}, c.process.Now(), func() { isDone = true })
		require.Equal(t, "old", readValue(v, offerKey), name)
		require.False(t, isDone, name)
	}
}
