package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestOnlyAnExplicitLapseReplacesTheCloseOfItsEpoch(t *testing.T) {
	newEvent := func(state wire.WriterState) wire.WriterEvent { return wire.WriterEvent{Epoch: 1, State: state} }
	closed, lapsed, adopted := newEvent(wire.WriterClosed), newEvent(wire.WriterLeaseLapsed), newEvent(wire.WriterAdopted)
	require.Equal(t, lapsed, mergeEvents(closed, lapsed))
	require.Equal(t, lapsed, mergeEvents(lapsed, closed))
	require.Equal(t, adopted, mergeEvents(adopted, lapsed))
	require.Equal(t, closed, mergeEvents(closed, newEvent(wire.WriterAlive)), "format version 2 gives no reason")
}
