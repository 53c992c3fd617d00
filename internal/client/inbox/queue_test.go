package inbox

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func newPendingMessage(id string, generation uint64) Message {
	return Message{Address: "{a}", ID: id, kind: kindMessage, generation: generation}
}

func TestNewMessageWithAKnownIDIsDelivered(t *testing.T) {
	var queue Queue
	queue.setMessage(newPendingMessage("id", 5))
	require.Len(t, queue.TakeMessages(), 1)
	queue.setMessage(newPendingMessage("id", 5))
	require.Empty(t, queue.TakeMessages(), "a recovery's copy")
	queue.setMessage(newPendingMessage("id", 9))
	require.Equal(t, []Message{newPendingMessage("id", 9)}, queue.TakeMessages())
	_, isFound := queue.FindMessage("{a}", "id")
	require.False(t, isFound, "the ID stands for two deliveries")

	queue.removeAddress("{a}")
	queue.setMessage(newPendingMessage("id", 9))
	queue.setMessage(newPendingMessage("id", 12))
	require.Len(t, queue.TakeMessages(), 1)
	require.NoError(t, queue.CheckID("{a}", "id"), "only one was taken since the subscription")
}

func TestExpiredIDsAreBoundedAndNeverForgotten(t *testing.T) {
	var expired expiredIDs
	expired.addID("{other}", "0")
	for index := range maxExpiredIDs + 1 {
		expired.addID("{a}", fmt.Sprint(index))
	}
	require.Equal(t, 1, expired.count)
	require.Error(t, expired.checkID("{a}", "0"))
	require.Error(t, expired.checkID("{other}", "0"))
	require.NoError(t, expired.checkID("{other}", "1"))
	expired.removeAddress("{a}")
	require.NoError(t, expired.checkID("{a}", "0"))
}

func TestAckAcceptsOnlyItsMessageAndCopiesOfIt(t *testing.T) {
	for _, isTransactional := range []bool{false, true} {
		stored := record.Record{Value: new(newPendingMessage("id", 0)).encode(), Header: record.Header{Version: record.Version{Generation: 5, Counter: 1}, Transactional: isTransactional}}
		for generation := range uint64(3) {
			require.NoError(t, requirePending(stored, 5))
			require.ErrorIs(t, requirePending(stored, 4), ErrRemoved)
			stored.Version = stored.GetRecoveredVersion(7 + generation)
		}
	}
}
