package ringkv_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	internalclient "github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// The next poll is an hour away, so a call that waited for it would time out.
func TestBlockingCallsNeedNoPoll(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()})
	require.NoError(t, err)
	loop := internalclient.GetTarget(client).Loop
	loop.Call(func() { loop.GetTickSchedule().RecordPoll(loop.Now()+time.Hour, 0) })

	writer, err := client.OpenWriter(ctx, "zone")
	require.NoError(t, err)
	_, err = writer.Put(ctx, "put", []byte("value"))
	require.NoError(t, err)
	_, err = writer.PutAsync("waited", make([]byte, ringkv.MaxValueBytes)).Wait(ctx)
	require.NoError(t, err)
	_, err = client.Update(ctx, "updated", func(ringkv.Item) ([]byte, error) { return []byte("value"), nil })
	require.NoError(t, err)
	view, err := client.NewView(ringkv.ViewConfig{})
	require.NoError(t, err)
	require.NoError(t, view.WatchPrefix(ctx, ""))

	writer.PutAsync("held", []byte("value"))
	item, err := client.Get(ctx, "held")
	require.NoError(t, err)
	require.False(t, item.Found, "a read must leave the asynchronous write to the next poll")
	require.NoError(t, writer.Flush(ctx))
	ownedCount := 0
	for _, err := range writer.Scan(ctx, "") {
		require.NoError(t, err)
		ownedCount++
	}
	require.Equal(t, 3, ownedCount)
	require.NoError(t, client.Close())
	require.Zero(t, ctx.Err())
}

// Each read may wait for its reply on its own thread, while polls and other reads take that reply.
func TestConcurrentReadsOfAPolledClientComplete(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	client, err := ringkv.Connect(ctx, ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{}).GetAddresses()})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Update(ctx, "key", func(ringkv.Item) ([]byte, error) { return []byte("value"), nil })
	require.NoError(t, err)
	var group errgroup.Group
	for range 4 {
		group.Go(func() error {
			for range 300 {
				client.Poll(time.Second)
				if item, err := client.Get(ctx, "key"); err != nil || string(item.Value) != "value" {
					return fmt.Errorf("got %q: %w", item.Value, err)
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}
