package view

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/feed"
)

func TestFailedWatchKeepsTheReferenceOfALaterOne(t *testing.T) {
	type operations struct {
		watch   func(*View, func(error)) (cancel func(error))
		unwatch func(*View)
	}
	for name, call := range map[string]operations{
		"key": {
			func(v *View, done func(error)) func(error) { return v.Watch([]string{"key"}, done) },
			func(v *View) { v.Unwatch([]string{"key"}) },
		},
		"prefix": {
			func(v *View, done func(error)) func(error) { return v.WatchPrefix("k", done) },
			func(v *View) { v.UnwatchPrefix("k") },
		},
	} {
		for firstCount := 1; firstCount <= 2; firstCount++ {
			c := startDefaultClient(t, feed.Config{})
			c.Put("key", []byte("value"))
			v := c.reader.NewView(Options{})
			var cancels []func(error)
			for range firstCount {
				cancels = append(cancels, call.watch(v, func(error) {}))
			}
			call.unwatch(v)
			require.NoError(t, c.waitForResult(func(done func(error)) {
				call.watch(v, done)
				for _, cancel := range cancels {
					cancel(context.Canceled)
				}
			}))
			c.waitForValue(v, "key", "value")
			call.unwatch(v)
			require.Equal(t, "<unwatched>", readValue(v, "key"), name)
			require.Zero(t, v.GetBytes())
		}
	}
}

func TestConcurrentWatchesOfTheSameKeysAllFailPastMaxBytes(t *testing.T) {
	c := startDefaultClient(t, feed.Config{})
	keys := c.putKeys("k/", 100, make([]byte, 1000))
	v := c.reader.NewView(Options{MaxBytes: 50_000})
	var results []error
	for range 2 {
		v.Watch(keys, func(err error) { results = append(results, err) })
	}
	c.World.RunFor(time.Second)
	require.Len(t, results, 2)
	for _, err := range results {
		require.ErrorIs(t, err, ErrFull)
	}
	require.Zero(t, v.GetBytes())
}

func TestUnwatchCountsAgainstTheConcurrentWatchThatSucceeds(t *testing.T) {
	for cancelledIndex := range 2 {
		c := startDefaultClient(t, feed.Config{})
		v := c.reader.NewView(Options{})
		cancels := []func(error){v.Watch([]string{"key"}, func(error) {}), v.Watch([]string{"key"}, func(error) {})}
		v.Unwatch([]string{"key"})
		cancels[cancelledIndex](context.Canceled)
		c.World.RunFor(time.Second)
		require.Equal(t, "<unwatched>", readValue(v, "key"))
		require.Zero(t, getFieldLength(v.waiters, "revocations"))
	}
}
