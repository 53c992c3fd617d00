package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/ring"
)

// A history has up to PointCount points, PointInterval apart.
const (
	PointInterval = 2 * time.Second
	PointCount    = 60
)

// RangeSize is the contents of a range in which a node votes.
type RangeSize struct {
	ring.Span
	KeyCount, LiveBytes int64
}

// Load describes one PointInterval.
type Load struct {
	SavedWritesPerSecond float64
	// SaveP99 is the upper bound of a histogram bucket, or zero without writes.
	SaveP99 time.Duration
	// ReaderLag is the highest Client.Lag at the end.
	ReaderLag time.Duration
}

// Point is one element of a node's history.
type Point struct {
	Load
	Ranges []RangeSize
}

// ClusterPoint is one element of a cluster's history. Its latency and lag are those of the worst node.
type ClusterPoint struct {
	Load
	// KeyCount and LiveBytes count each key once. They are set if HasSize, which needs a report of every slot.
	KeyCount, LiveBytes int64
	HasSize             bool
}

// mergeHistories aligns the histories at their ends.
func mergeHistories(reports []*Report) (merged []ClusterPoint) {
	for age := range PointCount {
		var point ClusterPoint
		var ranges []RangeSize
		hasReport := false
		for _, report := range reports {
			if age < len(report.History) {
				reported := report.History[len(report.History)-1-age]
				point.SavedWritesPerSecond += reported.SavedWritesPerSecond
				point.SaveP99, point.ReaderLag = max(point.SaveP99, reported.SaveP99), max(point.ReaderLag, reported.ReaderLag)
				ranges, hasReport = append(ranges, reported.Ranges...), true
			}
		}
		if hasReport {
			point.addRanges(ranges)
			merged = append(merged, point)
		}
	}
	slices.Reverse(merged)
	return merged
}

// addRanges counts each slot from one of the voters that reported it.
func (p *ClusterPoint) addRanges(ranges []RangeSize) {
	slices.SortStableFunc(ranges, func(a, b RangeSize) int { return cmp.Compare(a.First, b.First) })
	nextSlot := 0
	for _, size := range ranges {
		if int(size.First) == nextSlot {
			p.KeyCount, p.LiveBytes, nextSlot = p.KeyCount+size.KeyCount, p.LiveBytes+size.LiveBytes, int(size.Last)+1
		}
	}
	p.HasSize = nextSlot == ring.SlotCount
}
