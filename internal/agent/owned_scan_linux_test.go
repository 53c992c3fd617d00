package agent

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/agent/resp"
	"github.com/helmsgate/ringkv/ringkvtest"
)

// newScanConnection returns a connection that has a writer, and that no goroutine serves. The writer is the agent's, unless sharedName is empty.
func newScanConnection(t *testing.T, sharedName string) *connection {
	s := &server{config: Config{
		Client:     ringkv.Config{Addresses: ringkvtest.Start(t, ringkvtest.Config{NodeCount: 3}).GetAddresses(), Timeout: time.Minute},
		WriterName: sharedName, StateDirectory: t.TempDir(), WriteTimeout: time.Minute, MaxBytes: DefaultMaxBytes, Logger: slog.New(slog.DiscardHandler),
	}}
	s.ownedScans.slots = make(chan struct{}, 1)
	var err error
	s.client, err = ringkv.Connect(t.Context(), s.config.Client)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, s.client.Close()) })
	require.NoError(t, s.openViewAndWriter(t.Context(), nil))

	paused := newPausedAgent(t, "127.0.0.1:0")
	paused.dial()
	local, remote := net.Pipe()
	go func() { _, _ = io.Copy(io.Discard, remote) }()
	t.Cleanup(func() { assert.NoError(t, local.Close()) })
	ctx, cancel := context.WithCancel(t.Context())
	c := s.newConnection(ctx, cancel, access{socket: local, slot: s.connections.AcquireSlot(1, cancel)}, paused.accept())
	if sharedName == "" {
		c.executeRequest(resp.Request{Arguments: bytes.Fields([]byte("RKV.OPEN zone"))})
	}
	require.NotNil(t, c.session.GetWriter())
	return c
}

// countSuccessesInSlots runs RKV.OWNED on a scan that yields one key for each nil of results, and returns how often it
// has restarted the timeout of the scans that wait for a slot.
func countSuccessesInSlots(t *testing.T, c *connection, expectedError error, results ...error) int64 {
	next := func() (ringkv.Item, error, bool) {
		if len(results) == 0 {
			return ringkv.Item{}, nil, false
		}
		err := results[0]
		results = results[1:]
		return ringkv.Item{Key: "key"}, err, true
	}
	id := c.server.ownedCursors.putCursor(&ownedCursor{source: scanSource{writer: c.session.GetWriter()}, next: next, cancel: func() {}, stop: func() {}}, 0)
	require.ErrorIs(t, c.runScanOwned([][]byte{fmt.Append(nil, id)}), expectedError)
	require.Empty(t, results)
	require.Empty(t, c.server.ownedScans.slots)
	return c.server.ownedScans.releaseCount.Swap(0)
}

func TestOnlyScansOfTheSharedWriterTakeASlot(t *testing.T) {
	t.Parallel()
	require.Zero(t, countSuccessesInSlots(t, newScanConnection(t, ""), nil, nil))
	require.EqualValues(t, 1, countSuccessesInSlots(t, newScanConnection(t, "shared"), nil, nil))
}

func TestScanThatFailsAfterSomeKeysIsNoSuccess(t *testing.T) {
	t.Parallel()
	c := newScanConnection(t, "shared")
	require.Zero(t, countSuccessesInSlots(t, c, ringkv.ErrUnavailable, ringkv.ErrUnavailable))
	require.Zero(t, countSuccessesInSlots(t, c, nil, nil, ringkv.ErrUnavailable), "the error is left to the next call")
}
