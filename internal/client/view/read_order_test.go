package view

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
