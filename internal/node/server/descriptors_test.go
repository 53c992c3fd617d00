package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDescriptorBudgetLeavesAFixedReserveOfALargeLimit(t *testing.T) {
	for total, expected := range map[int]descriptorBudget{
		1024:    {segmentFileCount: 256, acceptedCount: 512, clientCount: 384},
		20000:   {segmentFileCount: 5000, acceptedCount: 12440, clientCount: 10392},
		1 << 20: {segmentFileCount: 1 << 18, acceptedCount: 16384, clientCount: 14336},
	} {
		require.Equal(t, expected, computeDescriptorBudget(total), "limit %d", total)
	}
}
