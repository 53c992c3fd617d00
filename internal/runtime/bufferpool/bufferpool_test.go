package bufferpool

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGrowingBufferKeepsItsContentsAndAllocatesOnlyOnce(t *testing.T) {
	pool, part := Pool{MaxBytes: 1 << 20}, bytes.Repeat([]byte("0123456789"), 70)
	expected, isEqual := bytes.Repeat(part, 100), true
	require.Zero(t, testing.AllocsPerRun(10, func() {
		var buffer []byte
		for range 100 {
			buffer = pool.AppendBytes(buffer, part)
		}
		isEqual = isEqual && bytes.Equal(expected, buffer)
		pool.ReturnBuffer(buffer)
	}))
	require.True(t, isEqual)
}

func TestTakenBufferHasTheRequestedCapacity(t *testing.T) {
	pool := Pool{MaxBytes: 1 << 20}
	for size := range 5000 {
		pool.ReturnBuffer(make([]byte, 1, size+1))
		taken := pool.TakeBuffer(size + 2)
		require.Empty(t, taken)
		require.GreaterOrEqual(t, cap(taken), size+2)
	}
}

func TestFullPoolDropsItsLargestBuffers(t *testing.T) {
	pool := Pool{MaxBytes: 1 << 20}
	for _, size := range []int{1 << 19, 1 << 19, 1 << 21, 1 << 10, 1 << 10} {
		pool.ReturnBuffer(make([]byte, size))
		require.LessOrEqual(t, pool.idleBytes, pool.MaxBytes)
	}
	require.Equal(t, 1<<19+2<<10, pool.idleBytes)
}
