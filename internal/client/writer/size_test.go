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
