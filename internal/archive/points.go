package archive

import (
	"context"
	"fmt"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// maxTimeAfterNewestCut lets a caller name the present. A later time is refused: the archive may lack much of that state.
const maxTimeAfterNewestCut = time.Minute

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

// findCutAt returns the newest restore point whose Time is at most instant. It searches the intervals in which the
// clock did not go back one by one, the newest first, so that a clock which was once ahead hides no later cut.
func (c *catalog) findCutAt(ctx context.Context, instant time.Time) (uint64, error) {
	points := c.listPoints()
	var searchError error
	readPoint := func(index int) (cut Cut) {
		if searchError == nil {
			cut, searchError = c.readCut(ctx, points.getSequence(index))
		}
		return cut
	}
	for end := points.getLength(); end > 0; {
		last := readPoint(end - 1)
		if searchError == nil && end == points.getLength() && instant.After(last.Time.Add(maxTimeAfterNewestCut)) {
			return 0, fmt.Errorf("%w: %s is after the newest cut, of %s", ErrNoRestorePoint, formatTime(instant), formatTime(last.Time))
		}
		start := min(points.findIndex(last.ClockStart), end-1)
		count := sort.Search(end-start, func(offset int) bool { return readPoint(start + offset).Time.After(instant) })
		if searchError != nil {
			return 0, searchError
		}
		if count > 0 {
			return points.getSequence(start + count - 1), nil
		}
		end = start
	}
	oldest := readPoint(0)
	if searchError != nil {
		return 0, searchError
	}
	return 0, fmt.Errorf("%w: %s is before the oldest restore point, of %s", ErrNoRestorePoint, formatTime(instant), formatTime(oldest.Time))
}

// OpenStateAt returns the state at the newest restore point up to instant, or at the newest of all if instant is zero.
func (a *Archive) OpenStateAt(ctx context.Context, instant time.Time) (*State, error) {
	return a.openState(ctx, func(current *catalog) (uint64, error) {
		switch {
		case current.newest == 0:
			return 0, errNoCut
		case instant.IsZero():
			return current.newest, nil
		default:
			return current.findCutAt(ctx, instant)
		}
	})
}

// GetNewestSequence returns the sequence number of the newest cut, or zero.
func (a *Archive) GetNewestSequence(ctx context.Context) (uint64, error) {
	sequences, err := a.listRuns(ctx, cutLevel, 1)
	if len(sequences) == 0 {
		return 0, err
	}
	return sequences[0], nil
}

// Status describes an archive. Its cuts are zero if it has none.
type Status struct {
	Oldest, Newest Cut
	// FirstUnthinned is the cut from which every cut is a restore point.
	FirstUnthinned    Cut
	RestorePointCount int
	Bytes             int64
}

// GetStatus lists every object, so its time grows with their number.
func (a *Archive) GetStatus(ctx context.Context) (status Status, err error) {
	err = a.useCatalog(ctx, func(current *catalog) (uint64, error) {
		points := current.listPoints()
		if status.RestorePointCount = points.getLength(); status.RestorePointCount == 0 {
			return 0, nil
		}
		firstUnthinned := current.getLastObsoleteCut() + 1
		for target, sequence := range map[*Cut]uint64{&status.Oldest: points.getSequence(0), &status.FirstUnthinned: firstUnthinned, &status.Newest: current.newest} {
			if *target, err = current.readCut(ctx, sequence); err != nil {
				return 0, err
			}
		}
		return firstUnthinned, nil
	})
	if err != nil {
		return Status{}, err
	}
	var byteCount atomic.Int64
	directories := []string{writersDirectory}
	for runLevel := range baseLevel + 1 {
		directories = append(directories, getRunDirectory(runLevel), getDataDirectory(runLevel))
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, directory := range directories {
		group.Go(func() error {
			for object, err := range a.bucket.List(ctx, directory) {
				if err != nil {
					return err
				}
				byteCount.Add(object.Bytes)
			}
			return nil
		})
	}
	err = group.Wait()
	status.Bytes = byteCount.Load()
	return status, err
}
