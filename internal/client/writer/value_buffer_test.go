package writer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestValueBufferFitsEverySizeOfItsClass(t *testing.T) {
	for byteCount := 1; byteCount < record.MaxValueBytes; byteCount += 1 + byteCount/50 {
		buffer := takeValueBuffer(byteCount)
		require.GreaterOrEqual(t, len(buffer.data), byteCount)
		require.LessOrEqual(t, len(buffer.data), max(minBufferBytes, byteCount+byteCount/4))
		buffer.free()
	}
	require.Len(t, takeValueBuffer(record.MaxValueBytes).data, record.MaxValueBytes)
}
