package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestPlainReadWaitsForTheOrderedView(t *testing.T) {
	for name, startRead := range map[string]func(*Reader, func(error)){
		"deleted key": func(r *Reader, done func(error)) { r.Get([]string{offerKey}, func(_ []Item, err error) { done(err) }) },
		"written key": func(r *Reader, done func(error)) { r.Get([]string{goldKey}, func(_ []Item, err error) { done(err) }) },
		"scan": func(r *Reader, done func(error)) {
			r.NewScanner(offerKey).Next(func(_ []Item, _ bool, err error) { done(err) })
		},
	} {
		for _, isPurged := range []bool{false, true} {
			c, v := startCommitView(t)
			v.OrderPlainReads()
			c.World.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.FeedBatch](message) })
			c.Commit(goldKey, []byte("new"), offerKey)
			if c.World.RunFor(2 * time.Second); isPurged {
				require.True(t, c.Purge(offerKey))
				c.World.RunFor(5 * time.Millisecond)
			}
			isDone := false
			startRead(v.reader, func(err error) {
				require.NoError(t, err, name)
				require.Equal(t, "new", readValue(v, goldKey), name)
				isDone = true
			})
			c.World.After(time.Second, c.World.Heal)
			c.waitUntil("the read", func() bool { return isDone })
		}
	}
}

// The view and the refusal both have no value, and the one between them is still in the stream.
func TestRefusalWaitsForItsVersion(t *testing.T) {
	for _, isPrefix := range []bool{false, true} {
		c := startDefaultClient(t, feed.Config{})
		v := c.startView()
		if v.OrderPlainReads(); isPrefix {
			require.NoError(t, c.watchPrefix(v, offerKey))
		} else {
			require.NoError(t, c.watchKeys(v, offerKey))
		}
		c.World.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.FeedBatch](message) })
		c.Put(offerKey, []byte("sold"))
		c.World.RunFor(20 * time.Millisecond)
		// The view takes the tombstone of a commit only from its stream.
		tombstone := c.Delete(offerKey, "").Header
		tombstone.Transactional = true
		hasReached := v.reader.ObserveRefusal(offerKey, &tombstone, v.loop.Now())
		require.NotNil(t, hasReached)
		c.World.RunFor(20 * time.Millisecond)
		require.False(t, hasReached())
		c.World.Heal()
		c.waitUntil("the tombstone", hasReached)
		item, _ := v.Get(offerKey)
		require.False(t, item.Found)
	}
}

func TestRefusalForASavedTombstoneWaitsForNoStream(t *testing.T) {
	c, v := startCommitView(t)
	v.OrderPlainReads()
	c.World.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.FeedBatch](message) })
	c.World.RunFor(time.Millisecond)
	require.Nil(t, v.reader.ObserveRefusal(offerKey, new(c.Delete(offerKey, "").Header), v.loop.Now()))
	item, _ := v.Get(offerKey)
	require.False(t, item.Found)
}

func TestFirstLoadAfterARefusalAsksForABarrier(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	v := c.startView(goldKey)
	v.OrderPlainReads()
	require.Nil(t, v.reader.ObserveRefusal(offerKey, new(c.Put(offerKey, []byte("new")).Header), v.loop.Now()))
	hasBarrier := false
	c.World.HoldMessages(func(_, _ string, message wire.Message) bool {
		request, isRequest := message.(*wire.StreamRequest)
		hasBarrier = hasBarrier || isRequest && request.Barrier != wire.BarrierNone
		return false
	})
	require.NoError(t, c.watchKeys(v, offerKey))
	require.True(t, hasBarrier)
}
