package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

func TestOneConnectionListsAsManyWritersAsCanBeOpen(t *testing.T) {
	const writerCount = 80_000
	writers, connection := newConnectedWriters(), &struct{ eventloop.Connection }{}
	for index := range writerCount {
		writers.add(connection, record.Writer{Name: fmt.Sprint(index), Epoch: 1})
	}
	require.Equal(t, writerCount, len(writers.listNames("")))
	writers.handleCloseWriter(connection, &wire.CloseWriter{Writer: record.Writer{Name: "0", Epoch: 1}})
	require.Equal(t, writerCount-1, writers.entryCount)
	writers.removeConnection(connection)
	require.Zero(t, writers.entryCount)
}
