package values

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestValueBufferFitsEverySizeOfItsClass(t *testing.T) {
	for byteCount := 1; byteCount < record.MaxValueBytes; byteCount += 1 + byteCount/50 {
		buffer := takeBuffer(byteCount)
		require.GreaterOrEqual(t, len(buffer.data), byteCount)
		require.LessOrEqual(t, len(buffer.data), max(minBufferBytes, byteCount+byteCount/4))
		buffer.Free()
	}
	require.Len(t, takeBuffer(record.MaxValueBytes).data, record.MaxValueBytes)
}
