package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
)

// Status describes the cuts of an archive that can be restored. Its cuts are zero if it has none.
type Status struct {
	Oldest, Newest Cut
	// FirstUnthinned is the cut from which every cut up to Newest is a restore point.
	FirstUnthinned    Cut
	RestorePointCount int
	Bytes             int64
	// Damage says why the cuts after Newest cannot be restored. It is nil if there are none.
	Damage error
	// ReadTime is when the archive had no cut after those.
	ReadTime time.Time
}

// GetStatus lists every object and reads every manifest, so its time grows with their number.
// It finds each object that is missing or truncated. Of a corrupt data file it knows only once a scrub has read that.
func (a *Archive) GetStatus(ctx context.Context) (Status, error) {
	checked, err := a.takeInventory(ctx)
	if err != nil {
		return Status{}, err
	}
	points, damage := checked.listIntactCuts()
	status := Status{RestorePointCount: len(points), Bytes: checked.byteCount, Damage: damage, ReadTime: checked.readTime}
	if first := len(points) - 1; first >= 0 {
		status.Oldest, status.Newest = *points[0], *points[first]
		for first > 0 && points[first-1].Sequence == points[first].Sequence-1 && points[first-1].Sequence > checked.catalog.getLastObsoleteCut() {
			first--
		}
		status.FirstUnthinned = *points[first]
	}
	return status, nil
}

// inventory says which runs of a catalog have all their objects.
type inventory struct {
	catalog  *catalog
	readTime time.Time
	// corruptMarks is the result of listCorruptMarks.
	corruptMarks map[string]bool

	mutex     sync.Mutex
	byteCount int64
	// objectBytes has the size of each listed object, by the hash of its name. A busy day has millions.
	objectBytes map[uint64]int64
	runs        map[runID]*checkedRun
}

// checkedRun has a manifest without its Files.
type checkedRun struct {
	manifest
	// damage concerns the manifest and the data files. writersDamage matters only to a state at the run's own cut.
	damage, writersDamage error
	failureCount          int
}

// takeInventory checks a run that fails again, with a later catalog, since thinning may have deleted it meanwhile.
func (a *Archive) takeInventory(ctx context.Context) (*inventory, error) {
	taken := &inventory{objectBytes: map[uint64]int64{}, runs: map[runID]*checkedRun{}}
	err := taken.listObjects(ctx, a)
	if err == nil {
		taken.corruptMarks, err = a.listCorruptMarks(ctx)
	}
	for isFinal := false; err == nil && !isFinal; {
		taken.readTime = time.Now()
		if taken.catalog, err = a.readCatalog(ctx); err != nil {
			break
		}
		ids := taken.listUncheckedRuns()
		err = runConcurrently(ctx, len(ids), func(ctx context.Context, index int) error { return taken.checkRun(ctx, ids[index]) })
		isFinal = len(taken.listUncheckedRuns()) == 0
	}
	return taken, err
}

func (i *inventory) listObjects(ctx context.Context, a *Archive) error {
	directories := []string{writersDirectory}
	for runLevel := range baseLevel + 1 {
		directories = append(directories, getRunDirectory(runLevel), getDataDirectory(runLevel))
	}
	return runConcurrently(ctx, len(directories), func(ctx context.Context, index int) error {
		for object, err := range a.bucket.List(ctx, directories[index]) {
			if err != nil {
				return err
			}
			i.mutex.Lock()
			i.objectBytes[xxh3.HashString(directories[index]+"/"+object.Name)], i.byteCount = object.Bytes, i.byteCount+object.Bytes
			i.mutex.Unlock()
		}
		return nil
	})
}

// listUncheckedRuns returns the runs of the catalog that were not checked, or have failed once.
func (i *inventory) listUncheckedRuns() []runID {
	return slices.DeleteFunc(i.catalog.listPointRuns(), func(id runID) bool { return i.runs[id] != nil && i.runs[id].failureCount != 1 })
}

// checkRun asks for each object that the listing lacks, which may be newer than that. It reads each marked file, which may have been restored.
func (i *inventory) checkRun(ctx context.Context, id runID) error {
	a, run := i.catalog.archive, new(checkedRun)
	run.manifest, run.damage = a.readManifest(ctx, id)
	for _, file := range run.Files {
		switch {
		case run.damage != nil:
		case i.corruptMarks[getCorruptMarkName(id, file)]:
			run.damage = a.checkWholeFile(ctx, file)
		case i.objectBytes[xxh3.HashString(file.Name)] != file.Bytes:
			run.damage = datafile.CheckIndex(ctx, a.bucket, file)
		}
	}
	if run.Files = nil; i.objectBytes[xxh3.HashString(run.Cut.WritersName)] == 0 {
		_, run.writersDamage = a.readWriters(ctx, run.Cut)
	}
	failure := cmp.Or(run.damage, run.writersDamage)
	if failure != nil && !errors.Is(failure, ErrDamaged) {
		return failure
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if failure != nil {
		run.failureCount = 1 + cmp.Or(i.runs[id], new(checkedRun)).failureCount
	}
	i.runs[id] = run
	return nil
}

// listIntactCuts returns the ascending cuts that can be restored, and why the newest cannot.
func (i *inventory) listIntactCuts() (cuts []*Cut, newestDamage error) {
	// chains has for each point its newest run, with the first damage of any run of its state.
	type chain struct {
		run    *checkedRun
		damage error
	}
	c, points := i.catalog, i.catalog.listPoints()
	chains := map[uint64]chain{0: {run: new(checkedRun)}}
	for index := range points.getLength() {
		sequence := points.getSequence(index)
		id, _ := c.findRun(sequence, baseLevel)
		next := chain{i.runs[id], i.runs[id].damage}
		if id.level != baseLevel {
			start := max(c.getPreviousCut(id), c.getBase(sequence))
			if previous, isFound := chains[start]; !isFound || start == c.getBase(sequence) && start > 0 && previous.run.Level != baseLevel {
				next.damage = fmt.Errorf("%w: no run has cut %d", ErrDamaged, start)
			} else if next.damage = cmp.Or(previous.damage, next.damage); next.damage == nil {
				next.damage = next.run.checkLink(previous.run.Cut)
			}
		}
		chains[sequence] = next
		damage := cmp.Or(next.damage, next.run.writersDamage)
		if damage == nil && c.isMarkedDamaged(sequence) {
			damage = fmt.Errorf("%w: a worker has found that in cut %d", ErrDamaged, findLastUpTo(c.damagedCuts, sequence))
		}
		// Only a complete cut ends the damage, and no step of the repair.
		if damage != nil {
			newestDamage = damage
		} else if !next.run.Cut.IsIncomplete {
			cuts, newestDamage = append(cuts, &next.run.Cut), nil
		}
	}
	return cuts, newestDamage
}
