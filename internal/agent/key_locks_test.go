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
	read := snapshot{items: map[string]*ringkv.Item{"mailbox": {}}}
	require.NoError(t, read.checkDeletedKeys(&writes, &ringkv.Future{}))
	read.items["mailbox"] = &ringkv.Item{Found: true}
	require.ErrorIs(t, read.checkDeletedKeys(&writes, &ringkv.Future{}), ringkv.ErrOutcomeUnknown)
}

func TestReadersShareALock(t *testing.T) {
	var locks keyLocks
	expired, cancel := context.WithCancel(t.Context())
	cancel()
	first, second := locks.acquireLock(expired, []string{"a"}, "price", "a"), locks.acquireLock(expired, []string{"b"}, "price", "price")
	require.NotNil(t, first)
	require.NotNil(t, second)
	require.Nil(t, locks.acquireLock(expired, nil, "a"))
	locks.releaseLock(second)
	require.False(t, locks.runIfUnlocked([]string{"price"}, func() {}))
	require.Nil(t, locks.acquireLock(expired, []string{"price"}))
	require.Nil(t, locks.acquireLock(expired, nil, "price"), "a reader follows a waiting writer")
	locks.releaseLock(first)
	locks.releaseLock(locks.acquireLock(t.Context(), []string{"a", "price"}))
	require.Empty(t, locks.newest)
}
