package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"
)

// maxTimeAfterNewestCut lets a caller name the present. A later time is refused: the archive may lack much of that state.
const maxTimeAfterNewestCut = time.Minute

// maxTakeoverDuration is the time that Cut.Age may omit when one coordinator replaces another.
const maxTakeoverDuration = 5 * time.Second

var errNoCut = fmt.Errorf("%w: the archive has no cut yet", ErrNoRestorePoint)

// pointList indexes the restore points of a catalog, the oldest first.
type pointList struct {
	catalog *catalog
	sparse  []uint64
}

func (c *catalog) listPoints() pointList { return pointList{c, c.listSparsePoints()} }

func (l pointList) getLength() int {
	return len(l.sparse) + int(l.catalog.newest-l.catalog.getLastObsoleteCut())
}

func (l pointList) getSequence(index int) uint64 {
	if index < len(l.sparse) {
		return l.sparse[index]
	}
	return l.catalog.getLastObsoleteCut() + 1 + uint64(index-len(l.sparse))
}

// findIndex returns the first point that is at least sequence.
func (l pointList) findIndex(sequence uint64) int {
	return sort.Search(l.getLength(), func(index int) bool { return l.getSequence(index) >= sequence })
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339Nano) }

// timeSearch finds the restore point for instant. err is its first failure other than a damaged manifest.
type timeSearch struct {
	ctx     context.Context
	points  pointList
	instant time.Time
	// cuts has the points that were read, by index. One whose manifest is damaged has the zero Cut.
	cuts map[int]Cut
	err  error
}

func (s *timeSearch) readPoint(index int) Cut {
	cut, isRead := s.cuts[index]
	if !isRead && s.err == nil && index < s.points.getLength() {
		var err error
		if cut, err = s.points.catalog.readCut(s.ctx, s.points.getSequence(index)); !errors.Is(err, ErrDamaged) {
			s.err = err
		}
		s.cuts[index] = cut
	}
	return cut
}

// readFirstIntact returns the first point from index on whose manifest is intact, or the zero Cut.
func (s *timeSearch) readFirstIntact(index int) (cut Cut) {
	for ; cut.Sequence == 0 && s.err == nil && index < s.points.getLength(); index++ {
		cut = s.readPoint(index)
	}
	return cut
}

// listCandidates returns the last point up to the instant of each interval in which the clock did not go back, the newest first.
func (s *timeSearch) listCandidates() (indexes []int) {
	for end := s.points.getLength(); end > 0 && s.err == nil; {
		last, start := s.readPoint(end-1), end-1
		if last.Sequence > 0 {
			start = min(s.points.findIndex(last.ClockStart), start)
			if count := sort.Search(end-start, func(offset int) bool { return s.readFirstIntact(start + offset).Time.After(s.instant) }); count > 0 {
				indexes = append(indexes, start+count-1)
			}
		}
		end = start
	}
	return indexes
}

// hasClockPassed reports whether the clock of the candidate with index ran past the instant, and did not jump over it.
func (s *timeSearch) hasClockPassed(index int) bool {
	cut, next := s.readPoint(index), s.readFirstIntact(index+1)
	elapsed := next.Age - cut.Age
	if next.ClockStart == cut.ClockStart {
		elapsed += maxTakeoverDuration
	}
	return next.Sequence > 0 && s.instant.Before(cut.Time.Add(elapsed))
}

// findCutAt returns the newest restore point whose Time is at most instant.
//
// After a clock has gone back, several intervals of cuts can have such a point. For example, a clock that was an hour behind for a moment gave
// one cut a time before every instant of that hour. The point that is closest to instant is right unless another's clock has shown instant too,
// or no clock has. Nothing then tells which clock was wrong, or a jump of a clock from an outage of the nodes.
func (c *catalog) findCutAt(ctx context.Context, instant time.Time) (uint64, error) {
	search := timeSearch{ctx: ctx, points: c.listPoints(), instant: instant, cuts: map[int]Cut{}}
	candidates := search.listCandidates()
	if len(candidates) == 0 {
		oldest := search.readFirstIntact(0)
		return 0, cmp.Or(search.err, fmt.Errorf("%w: %s is before the oldest restore point, of %s", ErrNoRestorePoint, formatTime(instant), formatTime(oldest.Time)))
	}
	closest := slices.MaxFunc(candidates, func(first, second int) int {
		return search.readPoint(first).Time.Compare(search.readPoint(second).Time)
	})
	cut, isPassed, newest := search.readPoint(closest), search.hasClockPassed(closest), search.readPoint(search.points.getLength()-1)
	next := search.readFirstIntact(closest + 1)
	rival := slices.IndexFunc(candidates, func(index int) bool {
		return index != closest && (search.hasClockPassed(index) || !isPassed && index > closest)
	})
	switch {
	case search.err != nil:
		return 0, search.err
	case closest+1 < search.points.getLength() && search.readPoint(closest+1).Sequence == 0 && instant.After(cut.Time):
		return 0, fmt.Errorf("%w: the manifest of cut %d is missing or corrupt, and may be the one for %s; the restore point before it is of %s",
			ErrDamaged, search.points.getSequence(closest+1), formatTime(instant), formatTime(cut.Time))
	case !isPassed && newest.Sequence > 0 && instant.After(newest.Time.Add(maxTimeAfterNewestCut)):
		return 0, fmt.Errorf("%w: %s is after the newest cut, of %s", ErrNoRestorePoint, formatTime(instant), formatTime(newest.Time))
	case rival >= 0:
		other := search.readPoint(candidates[rival])
		return 0, fmt.Errorf("%w: a worker's clock has gone back, so %s may mean cut %d, of %s, or cut %d, of %s; choose one with restore --cut",
			ErrNoRestorePoint, formatTime(instant), cut.Sequence, formatTime(cut.Time), other.Sequence, formatTime(other.Time))
	case !isPassed && next.Sequence > 0 && instant.After(cut.Time):
		return 0, fmt.Errorf("%w: no cut counts the time at %s: the nodes were stopped, or a worker's clock has jumped, between cut %d, of %s, and cut %d, of %s; choose one with restore --cut",
			ErrNoRestorePoint, formatTime(instant), cut.Sequence, formatTime(cut.Time), next.Sequence, formatTime(next.Time))
	}
	complete, err := c.findCompleteCut(ctx, cut.Sequence)
	switch {
	case err != nil || !cut.IsIncomplete:
		return cut.Sequence, err
	case complete.Sequence == 0:
		return 0, fmt.Errorf("%w: at %s the first copy of the cluster was incomplete", ErrNoRestorePoint, formatTime(instant))
	case newest.IsIncomplete && newest.LastComplete == cut.LastComplete && instant.After(complete.Time.Add(maxTimeAfterNewestCut)):
		return 0, fmt.Errorf("%w: %s is after the newest complete cut, of %s", ErrNoRestorePoint, formatTime(instant), formatTime(complete.Time))
	}
	return complete.Sequence, nil
}

// OpenStateAt returns the state at the newest restore point up to instant, or at the newest of all if instant is zero.
func (a *Archive) OpenStateAt(ctx context.Context, instant time.Time) (*State, error) {
	return a.openState(ctx, func(current *catalog) (uint64, error) {
		if current.newest > 0 && !instant.IsZero() {
			return current.findCutAt(ctx, instant)
		}
		newest, err := current.findCompleteCut(ctx, current.newest)
		if err == nil && newest.Sequence == 0 {
			err = errNoCut
		}
		return newest.Sequence, err
	})
}

// GetNewestSequence returns the sequence number of the newest cut, which may be incomplete, or zero.
func (a *Archive) GetNewestSequence(ctx context.Context) (uint64, error) {
	sequences, err := a.listRuns(ctx, cutLevel, 1)
	if len(sequences) == 0 {
		return 0, err
	}
	return sequences[0], nil
}
