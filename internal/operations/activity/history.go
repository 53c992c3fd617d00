package activity

import (
	"cmp"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// A history has up to PointCount points, PointInterval apart.
const (
	PointInterval = 2 * time.Second
	PointCount    = 60
	// MaxPointDuration is the longest interval of a point. A node that took longer was paused, and observed nothing.
	MaxPointDuration = PointInterval * 3 / 2
	// pointDelay is the age of an instant by which each running node has recorded it.
	pointDelay = PointInterval + PointInterval/10
)

// RangeLoad is one voter's account of a range. Every voter sees all saved writes of the range, whichever is their origin.
type RangeLoad struct {
	ring.Span
	KeyCount, LiveBytes  int64
	SavedWritesPerSecond float64 `json:",omitempty"`
	// IsStale means that the voter has not heard from another lately.
	IsStale bool `json:",omitempty"`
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
	// Load counts the writes of which the node was the origin. ReaderLag leaves out SilentReaders.
	Load
	// The point covers the times from Start to End, on the clock of Report.Time.
	Start, End    time.Duration
	Ranges        []RangeLoad
	SilentReaders []SilentReader `json:",omitempty"`
}

// ClusterPoint is one element of a cluster's history. Its latency and lag are the highest of any node.
type ClusterPoint struct {
	// Time is a multiple of PointInterval.
	Time time.Time
	Load
	KeyCount, LiveBytes int64
	// HasAllRanges means that a voter of every slot reported. Otherwise the sums of keys, bytes and writes are too low.
	HasAllRanges bool
}

// mergeHistories returns the PointCount instants that the nodes had recorded when they were asked, at requestTime.
func mergeHistories(reports []*Report, requestTime time.Time) []ClusterPoint {
	merged, newestTime := make([]ClusterPoint, PointCount), requestTime.Add(-pointDelay).Truncate(PointInterval)
	for index := range merged {
		point := &merged[index]
		point.Time = newestTime.Add(-time.Duration(PointCount-1-index) * PointInterval)
		loadsBySpan, receivers := map[ring.Span][]RangeLoad{}, map[ring.NodeID]receiverState{}
		for _, report := range reports {
			if reported := report.findPoint(point.Time); reported != nil {
				point.SaveP99, point.ReaderLag = max(point.SaveP99, reported.SaveP99), max(point.ReaderLag, reported.ReaderLag)
				receivers[report.Node] = receiverState{reported.SilentReaders, reported.End - report.StartTime}
				for _, load := range reported.Ranges {
					loadsBySpan[load.Span] = append(loadsBySpan[load.Span], load)
				}
			}
		}
		for _, reader := range confirmSilentReaders(receivers) {
			point.ReaderLag = max(point.ReaderLag, reader.Lag)
		}
		point.addRanges(loadsBySpan)
	}
	return merged
}

// findPoint returns the point that covers instant, or nil. It compares ages, so the clocks need not agree.
func (r *Report) findPoint(instant time.Time) *Point {
	nodeTime := r.Time - r.ArrivalTime.Sub(instant)
	index, _ := slices.BinarySearchFunc(r.History, nodeTime, func(point Point, target time.Duration) int { return cmp.Compare(point.End, target) })
	if index == len(r.History) || r.History[index].Start >= nodeTime {
		return nil
	}
	return &r.History[index]
}

// addRanges counts each slot once. Where the voters' rings differ, it follows the majority.
func (p *ClusterPoint) addRanges(loadsBySpan map[ring.Span][]RangeLoad) {
	loadsByFirstSlot := map[int][]RangeLoad{}
	for span, loads := range loadsBySpan {
		chosen := loadsByFirstSlot[int(span.First)]
		if len(loads) > len(chosen) || len(loads) == len(chosen) && span.Last < chosen[0].Last {
			loadsByFirstSlot[int(span.First)] = loads
		}
	}
	nextSlot := 0
	for len(loadsByFirstSlot[nextSlot]) > 0 {
		load := selectTypicalLoad(loadsByFirstSlot[nextSlot])
		p.KeyCount, p.LiveBytes, nextSlot = p.KeyCount+load.KeyCount, p.LiveBytes+load.LiveBytes, int(load.Last)+1
		p.SavedWritesPerSecond += load.SavedWritesPerSecond
	}
	p.HasAllRanges = nextSlot == ring.SlotCount
}

// selectTypicalLoad returns the lower median of the voters that are not stale, if there are any.
// A stale voter counts too few writes, and one that has just caught up too many.
func selectTypicalLoad(loads []RangeLoad) RangeLoad {
	if current := slices.DeleteFunc(slices.Clone(loads), func(load RangeLoad) bool { return load.IsStale }); len(current) > 0 {
		loads = current
	}
	slices.SortStableFunc(loads, func(a, b RangeLoad) int { return cmp.Compare(a.SavedWritesPerSecond, b.SavedWritesPerSecond) })
	return loads[(len(loads)-1)/2]
}

// ExtendHistory returns next, with the points of previous for the instants that previous has in full.
// The past then stays as it was shown, also when all nodes that recorded it have restarted.
func ExtendHistory(previous, next []ClusterPoint) []ClusterPoint {
	next = slices.Clone(next)
	for _, point := range previous {
		if index := slices.IndexFunc(next, func(other ClusterPoint) bool { return other.Time.Equal(point.Time) }); index >= 0 && point.HasAllRanges {
			next[index] = point
		}
	}
	return next
}
