package antientropy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/role"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestMergedRangeTakesLowestCursor(t *testing.T) {
	buildCursor := func(first, last ring.Slot, logEpoch, entry uint64) spanCursor {
		return spanCursor{First: first, Last: last, Node: 2, Position: storedPosition{LogEpoch: logEpoch, Entry: entry}}
	}
	stored := progress{Cursors: []spanCursor{buildCursor(0, 9, 7, 50), buildCursor(10, 19, 7, 40), buildCursor(20, 29, 8, 60)}}
	for span, expected := range map[ring.Span]uint64{{First: 2, Last: 5}: 50, {First: 5, Last: 15}: 40, {First: 15, Last: 25}: 0, {First: 25, Last: 30}: 0} {
		cursor, _ := stored.findCursor(span, 2)
		require.Equal(t, expected, cursor.Entry, "span %v", span)
	}
}

func TestRequestOutsideRangeIsDetected(t *testing.T) {
	slot := ring.HashKey("key")
	for _, request := range []wire.PeerRequestMessage{
		&wire.CompareSlots{Span: ring.Span{First: slot, Last: slot + 1}},
		&wire.ComparePages{Pages: []wire.Page{{Slot: slot + 1}, {Slot: slot}}},
		&wire.Fetch{Keys: []wire.HeldKey{{Key: "key"}}},
	} {
		require.True(t, isWithinSpan(request, ring.Span{First: slot, Last: slot + 1}), "%T", request)
		require.False(t, isWithinSpan(request, ring.Span{First: slot + 1, Last: slot + 2}), "%T", request)
	}
}

func TestLearnerServesOnlyTheFetchOfARepair(t *testing.T) {
	canServe := func(state role.Range, voterCount int, request wire.PeerRequestMessage) bool {
		state.Range = &ring.Range{Voters: make([]ring.NodeID, voterCount)}
		return (&rangeState{Range: &state}).canServeRepair(request)
	}
	restoring := &wire.Fetch{}
	restoring.IsRestoring = true
	require.True(t, canServe(role.Range{}, 2, &wire.Fetch{}))
	require.False(t, canServe(role.Range{}, 3, &wire.Fetch{}))
	require.False(t, canServe(role.Range{}, 2, restoring))
	require.False(t, canServe(role.Range{}, 2, &wire.Pull{}))
	require.False(t, canServe(role.Range{IsVoter: true}, 2, &wire.Fetch{}))
	require.False(t, canServe(role.Range{IsOutgoing: true}, 2, &wire.Fetch{}))
}
