package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func TestDeleteThatContradictsItsReadIsAnError(t *testing.T) {
	var writes stagedWrites
	require.NoError(t, writes.stageDelete([][]byte{[]byte("mailbox")}))
	// A zero future has found no key.
	read := snapshot{items: []ringkv.Item{{Key: "mailbox"}}}
	require.NoError(t, read.checkDeletedKeys(&writes, &ringkv.Future{}))
	read.items[0].Found = true
	require.ErrorIs(t, read.checkDeletedKeys(&writes, &ringkv.Future{}), ringkv.ErrOutcomeUnknown)
}

func TestEveryCommandThatChangesAKeyIsAWrite(t *testing.T) {
	for name := range stagingFunctions {
		require.True(t, isWriteCommand([]byte(name)), name)
	}
	for name, expected := range map[string]bool{"RKV.ACQUIRE": true, "RKV.MACQUIRE": true, "RKV.ADOPT": true, "RKV.SETASYNC": true, "GET": false, "RKV.OWNED": false, "UNKNOWN": false} {
		require.Equal(t, expected, isWriteCommand([]byte(name)), name)
	}
}
