package antientropy

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/antientropy/resync"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

func TestFetchOfATransferLimitsItsKeyBytes(t *testing.T) {
	for keyBytes, expectedCount := range map[int]int{10: maxFetchKeyCount, record.MaxKeyBytes: maxFetchKeyBytes / record.MaxKeyBytes} {
		var current transfer
		for range 2 * maxFetchKeyCount {
			current.missing.PushBack(resync.MissingValue{Key: strings.Repeat("k", keyBytes), ValueBytes: 1})
		}
		require.Equal(t, expectedCount, len(current.takeMissingValues(maxFetchKeyCount, fullChunkBytes)))
		require.Equal(t, 2*maxFetchKeyCount-expectedCount, current.missing.Len())
	}
}
