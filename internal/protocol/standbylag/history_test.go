package standbylag

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHistoryIsBoundedAndKeepsItsOldestAndRecentPoints(t *testing.T) {
	var history History
	const cutCount = 1000
	for sequence := range time.Duration(cutCount) {
		history = history.AddPoint(Point{uint64(sequence + 1), (sequence + 2) * time.Second, sequence * time.Second})
		require.LessOrEqual(t, len(history), maxPointCount)
	}
	require.Equal(t, -Unknown, history.ConvertWatermark(time.Second))
	for watermark := 2 * time.Second; watermark <= cutCount*time.Second; watermark += time.Second {
		converted := history.ConvertWatermark(watermark)
		require.True(t, 0 <= converted && converted <= watermark-2*time.Second, "watermark %v became %v", watermark, converted)
		if watermark > (cutCount-maxPointCount/2+2)*time.Second {
			require.Equal(t, watermark-2*time.Second, converted)
		}
	}
}

func TestOnlyAWatermarkAfterThePromotionCountsFromTheCluster(t *testing.T) {
	node := History{}.AddPoint(Point{1, 2 * time.Second, time.Second}).AddPromotion(time.Minute).AddPromotion(time.Hour)
	client := History{}.AddAges(node.ListAges(2*time.Minute), 2*time.Minute, 2*time.Minute)
	for _, history := range []History{node, client} {
		require.True(t, history.HasPromotion())
		require.LessOrEqual(t, history.ConvertWatermark(59*time.Second), time.Second)
		require.Equal(t, 61*time.Second, history.ConvertWatermark(61*time.Second))
	}
}
