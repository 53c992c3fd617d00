package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/footprint"
)

func TestFootprintOfAKeyMatchesItsCellAndTimer(t *testing.T) {
	for keyLength := range 2 * wordBytes {
		expected := int64(getCellBytes(keyLength) + footprint.KeyOverheadBytes)
		require.Equal(t, expected, footprint.EstimateIndexBytes(keyLength, false))
		require.Equal(t, expected+timerBytes, footprint.EstimateIndexBytes(keyLength, true))
	}
}
