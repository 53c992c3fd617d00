package availability

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func accept(first, last ring.Slot, reached ...ring.NodeID) []wire.AcceptingRange {
	return []wire.AcceptingRange{{Span: ring.Span{First: first, Last: last}, ReachedVoters: reached}}
}

func TestIsWritable(t *testing.T) {
	const lastSlot = ring.SlotCount - 1
	span, voters := ring.Span{First: 10, Last: lastSlot}, []ring.NodeID{1, 2, 3}
	for name, test := range map[string]struct {
		reports                        Reports
		isWritable, isWritableWithout1 bool
	}{
		"three voters":                   {Reports{1: accept(0, lastSlot, 2, 3), 2: accept(0, lastSlot, 1, 3), 3: accept(0, lastSlot, 1, 2)}, true, true},
		"two voters":                     {Reports{1: accept(0, lastSlot, 2), 2: accept(0, lastSlot, 1)}, true, false},
		"reached voters cannot vote":     {Reports{1: accept(0, lastSlot, 2, 3), 2: nil}, false, false},
		"voters cut off from each other": {Reports{1: accept(0, lastSlot), 2: accept(0, lastSlot), 3: accept(0, lastSlot)}, false, false},
		"split range":                    {Reports{1: accept(0, 99, 2), 2: append(accept(0, 99, 1), accept(100, lastSlot, 4)...), 4: accept(100, lastSlot, 2)}, true, false},
		"half of a split range":          {Reports{1: accept(0, 99, 2), 2: append(accept(0, 99, 1), accept(100, lastSlot, 4)...)}, false, false},
	} {
		require.Equal(t, test.isWritable, test.reports.IsWritable(span, voters), name)
		require.Equal(t, test.isWritableWithout1, test.reports.IsWritableWithout(span, voters, 1), name)
	}
}
