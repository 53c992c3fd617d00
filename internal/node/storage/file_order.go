package storage

import (
	"cmp"
	"math"
	"slices"

	"github.com/helmsgate/ringkv/internal/node/storage/index"
	"github.com/helmsgate/ringkv/internal/node/storage/segment"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

const (
	// plannedCellsPerEntry times Config.MaxRetainedEntries is how many cells, of 8 bytes each, one plan may list.
	plannedCellsPerEntry = 8
	// planStepCells takes about 0.1 ms of the loop.
	planStepCells    = 8192
	prefetchDistance = 8
	// dataSegmentRank puts data segments after log segments, so that the cleaner moves a value only forward.
	dataSegmentRank = 1 << 32
	lastRank        = math.MaxUint64
)

// FilePosition is a point in the order of the store's files. The zero FilePosition is the start, where the keys without a value are.
type FilePosition struct {
	// Rank orders the segments. Item is an offset in that segment, and then a cell.
	Rank, Item uint64
}

func getRank(source segment.Location) uint64 {
	id := source.GetSegmentID()
	if id.IsLog() {
		return uint64(id)
	}
	return dataSegmentRank + uint64(id)
}

// plannedSegment lists the cells whose saved values were in one segment, as values of FilePosition.Item.
type plannedSegment struct {
	rank  uint64
	items []uint64
}

// fileOrder yields the cells of a span in the order of their saved values in the files, so that those are read sequentially.
// Files have no index of their keys, so it plans the order by a scan of the cells. A key that changes meanwhile may come
// twice, or not at all.
type fileOrder struct {
	store      *Store
	span       ring.Span
	firstEntry uint64
	// The order omits the values in segments past these.
	lastLogID, lastDataID segment.ID
	maxCellCount          int
	// position follows the last cell taken.
	position FilePosition
	// plan is sorted, and covers the ranks from position to before endRank.
	plan      []plannedSegment
	cellCount int
	endRank   uint64
	isStopped bool
}

func (s *Store) newFileOrder(span ring.Span, firstEntry uint64, start FilePosition) *fileOrder {
	return &fileOrder{
		store: s, span: span, firstEntry: firstEntry, position: start, endRank: start.Rank,
		lastLogID: math.MaxUint32, lastDataID: math.MaxUint32, maxCellCount: plannedCellsPerEntry * s.config.MaxRetainedEntries,
	}
}

func (o *fileOrder) isAtEnd() bool { return len(o.plan) == 0 && o.endRank == lastRank }

// needsPlan reports whether buildPlan must precede the next takeCells.
func (o *fileOrder) needsPlan() bool { return len(o.plan) == 0 && o.endRank != lastRank }

// buildPlan lists the next cells, in short steps, and then runs done.
func (o *fileOrder) buildPlan(done func()) {
	if o.endRank != o.position.Rank {
		o.position = FilePosition{Rank: o.endRank}
	}
	o.endRank, o.cellCount = lastRank, 0
	o.planStep(index.FirstCell, done)
}

func (o *fileOrder) planStep(start index.CellID, done func()) {
	s, bucket := o.store, 0
	next := s.index.ScanChanges(start, planStepCells, o.span, o.firstEntry, s.history.GetHead(), func(id index.CellID, source segment.Location) {
		rank, item := getRank(source), uint64(source.GetOffset())<<32|uint64(id)
		isPastLast := rank > uint64(o.lastLogID) && rank < dataSegmentRank || rank > dataSegmentRank+uint64(o.lastDataID)
		if isPastLast || rank >= o.endRank || rank < o.position.Rank || rank == o.position.Rank && item < o.position.Item {
			return
		}
		if bucket >= len(o.plan) || o.plan[bucket].rank != rank {
			var isFound bool
			bucket, isFound = slices.BinarySearchFunc(o.plan, rank, func(planned plannedSegment, rank uint64) int { return cmp.Compare(planned.rank, rank) })
			if !isFound {
				o.plan = slices.Insert(o.plan, bucket, plannedSegment{rank: rank})
			}
		}
		o.plan[bucket].items = append(o.plan[bucket].items, item)
		o.cellCount++
	})
	for last := len(o.plan) - 1; last > 0 && o.cellCount > o.maxCellCount; last-- {
		o.endRank, o.cellCount = o.plan[last].rank, o.cellCount-len(o.plan[last].items)
		o.plan = slices.Delete(o.plan, last, last+1)
	}
	switch plan := o.plan; {
	case o.isStopped:
	case next != 0:
		s.executor.RunAfter(0, func() { o.planStep(next, done) })
	default:
		s.executor.RunWork(func() error {
			for _, planned := range plan {
				slices.Sort(planned.items)
			}
			return nil
		}, func(error) { done() })
	}
}

// takeCells visits the next planned cells that still hold a key of the span, until visit returns false or the plan ends.
func (o *fileOrder) takeCells(visit func(index.CellID, *index.State) bool) {
	x := &o.store.index
	var state index.State
	for needsMore := true; needsMore && len(o.plan) > 0; {
		planned := &o.plan[0]
		if len(planned.items) > prefetchDistance {
			x.PrefetchCell(index.CellID(planned.items[prefetchDistance]))
		}
		id := index.CellID(planned.items[0])
		o.position, planned.items = FilePosition{Rank: planned.rank, Item: planned.items[0] + 1}, planned.items[1:]
		if len(planned.items) == 0 {
			o.plan[0], o.plan = plannedSegment{}, o.plan[1:]
		}
		if x.IsVisible(id) && o.span.Contains(x.GetSlot(id)) {
			x.LoadState(id, &state)
			needsMore = visit(id, &state)
		}
	}
}
