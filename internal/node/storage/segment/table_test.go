package segment

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const testSegmentBytes = 1024

func addFullSegment(table *Table, id ID) *Segment {
	added := table.EnsureSegment(id)
	added.UsedBytes = testSegmentBytes
	table.RetainValues(id, testSegmentBytes)
	return added
}

func TestTotalsEqualASumOverAllSegments(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), NewTable(testSegmentBytes, 512, func() {})
	recycledCount := 0
	for count := range 20_000 {
		if count%20 == 0 || len(table.list) == 0 {
			addFullSegment(table, ID(count+1))
		}
		switch drawn := table.list[random.IntN(len(table.list))]; random.IntN(8) {
		case 0:
			if !drawn.isReclaimable {
				table.MarkReclaimable(drawn)
			}
		case 1:
			table.RetainValues(drawn.ID, min(100, drawn.UsedBytes-drawn.LiveBytes))
		case 2:
			table.RemoveEmpty(0, func(*Segment) { recycledCount++ })
			for position, listed := range table.list {
				require.False(t, listed.isReclaimable && listed.LiveBytes == 0, "segment %d was not recycled", listed.ID)
				require.Equal(t, position, listed.position)
			}
		default:
			table.ReleaseValue(drawn.ID, min(drawn.LiveBytes, random.Int64N(400)), 0)
		}
		garbageBytes, sparseCount := int64(0), 0
		for _, listed := range table.list {
			if garbageBytes += listed.getGarbageBytes(); listed.getGarbageBytes() > 0 && listed.isSparse() {
				sparseCount++
			}
		}
		require.Equal(t, garbageBytes, table.garbageBytes)
		require.Equal(t, sparseCount, table.sparseCount)
	}
	require.Greater(t, recycledCount, 100)
}

func TestScanTakesBoundedStepsAndMissesNoRemainingSegment(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 1)), NewTable(testSegmentBytes, 512, func() {})
	for id := range ID(10 * ScanStepSegments) {
		table.MarkReclaimable(addFullSegment(table, id+1))
	}
	isVisited, isDone := map[ID]bool{}, false
	table.ScanSegments(func(segments []*Segment, next func()) {
		require.LessOrEqual(t, len(segments), ScanStepSegments)
		for _, listed := range segments {
			isVisited[listed.ID] = true
		}
		for range 100 {
			table.ReleaseValue(table.list[random.IntN(len(table.list))].ID, testSegmentBytes, 0)
			table.RemoveEmpty(0, func(*Segment) {})
		}
		next()
	}, func() { isDone = true })
	require.True(t, isDone)
	for _, listed := range table.list {
		require.True(t, isVisited[listed.ID], "segment %d", listed.ID)
	}
}
