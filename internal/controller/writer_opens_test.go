package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestDuplicateOpenNeverAdvancesTheName(t *testing.T) {
	applied := newState(nil)
	first := &writerChange{Name: "zone", OpenID: 1}
	firstEpoch := applied.applyWriterOpen(first).Epoch
	require.Equal(t, firstEpoch, applied.applyWriterOpen(first).Epoch)

	conditional := &writerChange{Name: "zone", OpenID: 2, ExpectedEpoch: &firstEpoch}
	reply := applied.applyWriterOpen(conditional)
	require.Greater(t, reply.Epoch, firstEpoch)
	require.Equal(t, reply, applied.applyWriterOpen(conditional))

	for _, refused := range []*writerChange{first, {Name: "zone", OpenID: 3, ExpectedEpoch: &firstEpoch}} {
		require.Equal(t, wire.StatusFenced, applied.applyWriterOpen(refused).Status)
		require.Equal(t, reply.Epoch, applied.Writers["zone"].Epoch)
	}
}

func TestRecentOpensAreBounded(t *testing.T) {
	applied := newState(nil)
	for index := range uint64(maxRecentOpens + 10) {
		applied.applyWriterOpen(&writerChange{Name: "zone", OpenID: index + 1})
	}
	require.Len(t, applied.RecentOpens, maxRecentOpens)
	require.Zero(t, applied.findRecentOpen(10))
	require.NotZero(t, applied.findRecentOpen(11))
}
