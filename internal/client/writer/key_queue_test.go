package writer

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// queueOverheadBytes assumes these size classes of the allocator, which adds a header of 8 bytes to an object of over 512.
func TestQueueFitsItsSizeClass(t *testing.T) {
	require.LessOrEqual(t, int(unsafe.Sizeof(keyQueue{})), 640-8)
	require.LessOrEqual(t, int(unsafe.Sizeof(keyState{})), 112)
}

func TestNextBatchStartsWithoutContention(t *testing.T) {
	q := keyQueue{writer: &Writer{}, key: &keyState{}, operationList: operationList{head: &Operation{}}}
	q.promises.ObservePromise(100, 0, &q.contention)
	q.promises.ObservePromise(200, 0, &q.contention)
	require.NotZero(t, q.contention)
	q.startNextBatch(false)
	require.Zero(t, q.contention)
}
