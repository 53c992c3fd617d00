package feed

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestHistoryRestartsOnlyInTheSlotsThatANodeGains(t *testing.T) {
	history := changeHistory{limit: 10}
	isComplete := func(first, last ring.Slot, sinceEntry uint64) bool {
		_, isComplete := history.findPosition(ring.Span{First: first, Last: last}, record.Position{Entry: sinceEntry}, record.Position{Entry: 100})
		return isComplete
	}
	history.setVotedSpans([]ring.Span{{First: 0, Last: 99}}, 1, 10)
	history.setVotedSpans([]ring.Span{{First: 50, Last: 149}, {First: 60_000, Last: ring.SlotCount - 1}}, 1, 20)
	require.False(t, isComplete(50, 99, 10))
	require.True(t, isComplete(50, 99, 11))
	require.False(t, isComplete(50, 100, 20))
	require.False(t, isComplete(ring.SlotCount-1, ring.SlotCount-1, 20))
	require.True(t, isComplete(50, 149, 21))

	history.setVotedSpans([]ring.Span{{First: 0, Last: 149}}, 1, 30)
	require.False(t, isComplete(49, 49, 30), "a slot that the node has lost and regained")
	require.True(t, isComplete(50, 99, 11))

	history.setVotedSpans([]ring.Span{{First: 0, Last: 149}}, 2, 40)
	require.False(t, isComplete(50, 99, 40), "a new incarnation")
}

func TestHistoryOfLongKeysIsLimitedInBytes(t *testing.T) {
	history := changeHistory{limit: 8, maxKeyBytes: 300}
	for entry := range uint64(20) {
		history.add(recentChange{key: strings.Repeat("k", 100), logEntry: entry})
	}
	retainedBytes := 0
	for _, recent := range history.changes {
		retainedBytes += len(recent.key)
	}
	require.Equal(t, 300, retainedBytes)
	for sinceEntry := range uint64(20) {
		_, isComplete := history.findPosition(ring.Span{}, record.Position{Entry: sinceEntry}, record.Position{Entry: 20})
		require.Equal(t, sinceEntry >= 17, isComplete, "since entry %d", sinceEntry)
	}
}
