package writer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// Without the flag, a replica or a view could show the record beside the state that precedes the key's commit.
func TestWriteAfterPhaseOneKeepsTheTransactionalFlagOfItsKey(t *testing.T) {
	for _, command := range []string{"put k b", "delete k", "acquire k", "release k b"} {
		c, w := startWriter(t)
		c.overwrite("k", "a", w.GetIdentity())
		member := &c.getRegister("k").newest
		member.Transactional = true
		memberVersion := member.Version
		require.NoError(t, c.run(w, command).Err, command)
		written := c.getRegister("k").newest
		require.True(t, written.Transactional, command)
		require.Equal(t, &record.IntentChain{Previous: memberVersion}, written.Chain, command)
	}
}
