package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

func TestAbandonedLockKeepsItsPosition(t *testing.T) {
	var locks keyLocks
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	holder := locks.acquireLock(t.Context(), []string{"a", "a"})
	require.Nil(t, locks.acquireLock(expired, []string{"a", "b"}))
	require.False(t, locks.runIfUnlocked([]string{"a"}, func() {}))
	require.True(t, locks.runIfUnlocked([]string{"c"}, func() {}))
	locks.releaseLock(holder)
	locks.releaseLock(locks.acquireLock(t.Context(), []string{"b", "a"}))
	require.Empty(t, locks.newest)
}

func TestDeleteThatContradictsItsReadIsAnError(t *testing.T) {
	var writes stagedWrites
	require.NoError(t, writes.stageDelete([][]byte{[]byte("mailbox")}))
	// A zero future has found no key.
	read := snapshot{items: map[string]ringkv.Item{"mailbox": {}}}
	require.NoError(t, read.checkDeletedKeys(&writes, &ringkv.Future{}))
	read.items["mailbox"] = ringkv.Item{Found: true}
	require.ErrorIs(t, read.checkDeletedKeys(&writes, &ringkv.Future{}), ringkv.ErrOutcomeUnknown)
}
