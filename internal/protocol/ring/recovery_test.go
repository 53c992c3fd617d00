package ring

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryIsStoredAndPassedInDeltas(t *testing.T) {
	base := &Ring{ClusterID: 1, Version: 1, Nodes: []Node{{ID: 1, Address: "a"}}, Ranges: []Range{{Span: Span{Last: SlotCount - 1}, Epoch: 1}}}
	for _, recovery := range []Recovery{
		{ID: 1, FirstWriterEpoch: 2, IsHeld: true}, {ID: 1, FirstCertainEpoch: 3, AcceptsAnyEpoch: true}, {ID: 1, HasWithheldKeys: true},
	} {
		next := *base
		next.Version, next.Recovery = 2, recovery
		applied, err := base.ApplyDeltas(ComputeDelta(base, &next))
		require.NoError(t, err)
		decoded, err := DecodeStored(applied.EncodeStored())
		require.NoError(t, err)
		require.Equal(t, recovery, decoded.Recovery)
	}
}
