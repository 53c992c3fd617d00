package ringkv_test

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
)

func testConcurrentFlushes(t *testing.T, config ringkv.Config) {
	_, owner := startWriter(t, config, "flush owner")
	requirePut(t, owner, "flush/foreign", "")
	_, writer := startWriter(t, config, "flushed")
	startFlush := func() func(context.Context) error {
		cursor := client.GetTarget(writer).NewCursor()
		wait := client.GetTarget(writer).StartFlush(cursor)
		return func(ctx context.Context) error {
			defer cursor.SettleReports()
			return wait(ctx)
		}
	}

	writer.PutAsync("flush/own", nil)
	waitBefore := startFlush()
	<-writer.PutAsync("flush/foreign", nil).Done()
	waitFirst, waitSecond := startFlush(), startFlush()
	require.NoError(t, waitBefore(t.Context()))
	require.ErrorIs(t, waitSecond(t.Context()), ringkv.ErrNotOwner)
	require.ErrorIs(t, waitFirst(t.Context()), ringkv.ErrNotOwner)
	require.NoError(t, writer.Flush(t.Context()))
}

func testFlushOfStoppedWriter(t *testing.T, config ringkv.Config) {
	connected, fenced := startWriter(t, config, "stopped")
	successor, err := connected.OpenWriter(t.Context(), "stopped")
	require.NoError(t, err)
	<-fenced.Done()
	require.ErrorIs(t, fenced.Flush(t.Context()), ringkv.ErrFenced)
	require.NoError(t, fenced.Close())

	successor.PutAsync("stopped", nil, ringkv.TTL(-1))
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() { assert.ErrorIs(t, successor.Close(), ringkv.ErrInvalid) })
	}
	group.Wait()
	require.ErrorIs(t, successor.Flush(t.Context()), ringkv.ErrClosed)
}
