package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// cancelUnsavedCreate submits a put of "k" whose Write no node receives, and cancels it.
func (c *scriptedCluster) cancelUnsavedCreate(w *writer.Writer) {
	isSent := false
	c.intercept = func(_ *scriptedNode, _ eventloop.Connection, message wire.Message) bool {
		_, isWrite := message.(*wire.Write)
		isSent = isSent || isWrite
		return isWrite
	}
	started := c.submit(w, "put k a")
	c.runUntil(func() bool { return isSent })
	w.Cancel(&started.operation, session.ErrUnavailable)
	require.ErrorIs(c.t, started.Err, writer.ErrOutcomeUnknown)
	c.intercept = nil
}

func TestUnsavedCreateIsWritableAfterAPurgeInItsSlot(t *testing.T) {
	c, w := startWriter(t)
	c.cancelUnsavedCreate(w)
	c.purgeKey("k")
	require.NoError(t, c.run(w, "put k b").Err)
}
