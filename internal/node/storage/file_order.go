package storage

import (
	"math"
	"slices"

	"github.com/tidwall/btree"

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
	// plan covers the ranks from position to before endRank.
	plan      btree.Map[uint64, *plannedSegment]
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

func (o *fileOrder) isAtEnd() bool { return o.plan.Len() == 0 && o.endRank == lastRank }

// needsPlan reports whether buildPlan must precede the next takeCells.
func (o *fileOrder) needsPlan() bool { return o.plan.Len() == 0 && o.endRank != lastRank }

// buildPlan lists the next cells, in short steps, and then runs done.
func (o *fileOrder) buildPlan(done func()) {
	if o.endRank != o.position.Rank {
		o.position = FilePosition{Rank: o.endRank}
	}
	o.endRank, o.cellCount = lastRank, 0
	o.planStep(index.FirstCell, done)
}

func (o *fileOrder) planStep(start index.CellID, done func()) {
	s := o.store
	var planned *plannedSegment
	var plannedRank uint64
	next := s.index.ScanChanges(start, planStepCells, o.span, o.firstEntry, s.history.GetHead(), func(id index.CellID, source segment.Location) {
		rank, item := getRank(source), uint64(source.GetOffset())<<32|uint64(id)
		isPastLast := rank > uint64(o.lastLogID) && rank < dataSegmentRank || rank > dataSegmentRank+uint64(o.lastDataID)
		if isPastLast || rank >= o.endRank || rank < o.position.Rank || rank == o.position.Rank && item < o.position.Item {
			return
		}
		if planned == nil || plannedRank != rank {
			var isFound bool
			if planned, isFound = o.plan.Get(rank); !isFound {
				planned = &plannedSegment{}
				o.plan.Set(rank, planned)
			}
			plannedRank = rank
		}
		planned.items = append(planned.items, item)
		o.cellCount++
	})
	for o.plan.Len() > 1 && o.cellCount > o.maxCellCount {
		o.endRank, planned, _ = o.plan.PopMax()
		o.cellCount -= len(planned.items)
	}
	switch {
	case o.isStopped:
	case next != 0:
		s.executor.RunAfter(0, func() { o.planStep(next, done) })
	default:
		s.executor.RunWork(func() error {
			o.plan.Scan(func(_ uint64, planned *plannedSegment) bool {
				slices.Sort(planned.items)
				return true
			})
			return nil
		}, func(error) { done() })
	}
}

// takeCells visits the next planned cells that still hold a key of the span, until visit returns false or the plan ends.
func (o *fileOrder) takeCells(visit func(index.CellID, *index.State) bool) {
	x := &o.store.index
	var state index.State
	for needsMore := true; needsMore && o.plan.Len() > 0; {
		rank, planned, _ := o.plan.Min()
		if len(planned.items) > prefetchDistance {
			x.PrefetchCell(index.CellID(planned.items[prefetchDistance]))
		}
		id := index.CellID(planned.items[0])
		o.position, planned.items = FilePosition{Rank: rank, Item: planned.items[0] + 1}, planned.items[1:]
		if len(planned.items) == 0 {
			o.plan.PopMin()
		}
		if x.IsVisible(id) && o.span.Contains(x.GetSlot(id)) {
			x.LoadState(id, &state)
			needsMore = visit(id, &state)
		}
	}
}
