package writer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/writer"
)

func TestReopenedWriterDoesNotCreateAKeyThatItsPredecessorLost(t *testing.T) {
	c, predecessor := startWriter(t)
	require.NoError(t, c.run(predecessor, "put k a").Err)
	c.deleteAndPurge("k")
	err := c.run(c.openWriter("zone", writer.Options{}), "put k b").Err
	knownissue.Expect(t, "the put created the key", func(t require.TestingT) {
		require.Error(t, err, "the put created the key")
	})
}

// The scripted nodes remember no expiry, as after a restart.
func TestExpiredKeyIsWritableAfterItsVoterRestarted(t *testing.T) {
	c, w := startWriter(t)
	put := &writer.Operation{Kind: writer.KindPut, Key: "k", Value: []byte("a"), Timer: writer.Timer{TTL: time.Second}}
	require.NoError(t, c.runOperation(w, put).Err)
	// The value has expired, and the purge of another key's forced acquisition has raised the slot's floor.
	const floor = record.DisplacementGap + 6
	*c.getRegister("k") = register{promise: floor, floor: floor}
	err := c.run(w, "put k b").Err
	require.NoError(t, c.run(w, "acquire k").Err)
	require.NoError(t, c.run(w, "put k b").Err)
	knownissue.Expect(t, "to create it again, acquire it first", func(t require.TestingT) { require.NoError(t, err) })
}
