package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
)

const (
	holdDirectory = "holds"
	// holdDuration is the growth of Cut.Age after which a hold that was never released ends.
	holdDuration = 7 * 24 * time.Hour
)

// hold is the content of an object that keeps the runs of one state from being deleted. The horizons rise regardless.
//
// A restore creates its hold and then reads the catalog, while a deletion reads the catalog and then the holds.
// So either the restore finds a run obsolete, or the deletion finds the hold.
type hold struct {
	Cut  Cut       `json:"cut"`
	Runs []heldRun `json:"runs"`
	// Age is that of the newest cut when the hold was created.
	Age time.Duration `json:"age"`
	// StopsHorizons marks the hold of a repair, which has no Cut and no Runs.
	StopsHorizons bool `json:"stops_horizons,omitempty"`
	name          string
}

type heldRun struct {
	Level    level  `json:"level"`
	Sequence uint64 `json:"sequence"`
}

func (h *hold) listRuns() (ids []runID) {
	for _, run := range h.Runs {
		ids = append(ids, runID{run.Level, run.Sequence})
	}
	return ids
}

// Hold keeps thinning and expiry from deleting the objects of s, and keeps its cut a restore point, until release or for holdDuration.
// It fails with ErrNoRestorePoint if that is too late. Unlike any other reader's method, it writes to the bucket.
func (s *State) Hold(ctx context.Context) (release func(context.Context) error, err error) {
	a, cut := s.runs.archive, s.GetCut()
	held := hold{Cut: cut, Age: cut.Age, name: holdDirectory + "/" + formatSequence(cut.Sequence) + "-" + rand.Text()}
	for _, run := range s.runs.runs {
		held.Runs = append(held.Runs, heldRun{run.Level, run.Cut.Sequence})
	}
	current, err := a.readCatalog(ctx)
	if err != nil {
		return nil, err
	}
	if held.Age, err = current.readNewestAge(ctx); err != nil {
		return nil, err
	}
	if err = createObject(ctx, a.bucket, held.name, held); err != nil && !errors.Is(err, bucket.ErrExists) {
		return nil, fmt.Errorf("hold cut %d: %w", cut.Sequence, err)
	}
	release = func(ctx context.Context) error { return a.bucket.Delete(ctx, held.name) }
	isLate := false
	if s.holdName != "" {
		// A deletion respects the earlier hold until a pass after its end.
		_, err = a.bucket.Read(ctx, s.holdName)
		isLate = errors.Is(err, bucket.ErrNotFound)
	} else if current, err = a.readCatalog(ctx); err == nil {
		isLate = slices.ContainsFunc(held.listRuns(), current.isObsolete)
	}
	if isLate {
		err = fmt.Errorf("%w: the files of cut %d were thinned or expired before they could be held", ErrNoRestorePoint, cut.Sequence)
	}
	if err != nil {
		return nil, errors.Join(err, release(ctx))
	}
	return release, nil
}

// holdHorizons stops thinning and expiry until release, or for holdDuration.
func (a *Archive) holdHorizons(ctx context.Context) (release func(context.Context) error, err error) {
	held := hold{StopsHorizons: true, name: holdDirectory + "/" + formatSequence(0) + "-" + rand.Text()}
	current, err := a.readCatalog(ctx)
	if err == nil {
		held.Age, err = current.readNewestAge(ctx)
	}
	if err != nil {
		return nil, err
	}
	release = func(ctx context.Context) error { return a.bucket.Delete(ctx, held.name) }
	if err := createObject(ctx, a.bucket, held.name, held); err != nil && !errors.Is(err, bucket.ErrExists) {
		return nil, errors.Join(err, release(context.WithoutCancel(ctx)))
	}
	return release, nil
}

// areHorizonsHeld reports whether a result of holdHorizons is in force.
func (a *Archive) areHorizonsHeld(ctx context.Context) (bool, error) {
	holds, err := a.readHolds(ctx, func(sequence uint64) bool { return sequence == 0 })
	return slices.ContainsFunc(holds, func(held hold) bool { return held.StopsHorizons }), err
}

// readNewestAge returns the Age of the newest cut whose manifest is intact.
func (c *catalog) readNewestAge(ctx context.Context) (time.Duration, error) {
	points := c.listPoints()
	for index := points.getLength() - 1; index >= 0; index-- {
		if cut, err := c.readCut(ctx, points.getSequence(index)); !errors.Is(err, ErrDamaged) {
			return cut.Age, err
		}
	}
	return 0, nil
}

// readHolds returns the holds of the cuts that isSelected accepts. A corrupt one has only its name.
func (a *Archive) readHolds(ctx context.Context, isSelected func(sequence uint64) bool) (holds []hold, err error) {
	for object, err := range a.bucket.List(ctx, holdDirectory) {
		if err != nil {
			return nil, err
		}
		if sequence, _, isValid := parseSequence(object.Name); isValid && isSelected(sequence) {
			holds = append(holds, hold{name: holdDirectory + "/" + object.Name})
		}
	}
	return holds, runConcurrently(ctx, len(holds), func(ctx context.Context, index int) error {
		if err := a.readObject(ctx, holds[index].name, &holds[index]); !errors.Is(err, bucket.ErrNotFound) && !errors.Is(err, ErrDamaged) {
			return err
		}
		return nil
	})
}

// loadHolds adds the held cuts that thinning or expiry has passed to the restore points of c.
func (c *catalog) loadHolds(ctx context.Context) error {
	if c.getLastObsoleteCut() == 0 {
		return nil
	}
	holds, err := c.archive.readHolds(ctx, func(sequence uint64) bool {
		_, isPoint := c.findRun(sequence, baseLevel)
		return !isPoint && sequence <= c.getLastObsoleteCut()
	})
	c.holds = map[uint64]hold{}
	for _, held := range holds {
		if len(held.Runs) > 0 {
			c.holds[held.Cut.Sequence] = held
		}
	}
	return err
}

// heldObjects has what no pass may delete: runs, and the sequence numbers of objects with Writers.
type heldObjects struct {
	runs    map[runID]bool
	writers map[uint64]bool
}

// collectHeldObjects deletes the holds that have ended by the age newestAge, and still includes their objects.
func (a *Archive) collectHeldObjects(ctx context.Context, newestAge time.Duration) (heldObjects, error) {
	objects := heldObjects{map[runID]bool{}, map[uint64]bool{}}
	holds, err := a.readHolds(ctx, func(uint64) bool { return true })
	for _, held := range holds {
		for _, id := range held.listRuns() {
			objects.runs[id] = true
		}
		if objects.writers[held.Cut.getWritersSequence()] = true; err == nil && (len(held.Runs) > 0 || held.StopsHorizons) && newestAge-held.Age >= holdDuration {
			err = a.bucket.Delete(ctx, held.name)
		}
	}
	return objects, err
}
