package archive

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// corruptDirectory has an empty object for each data file that a scrub has found damaged.
	corruptDirectory = "corrupt"
	// scrubPauseFactor times the duration of a read follows it, so that a scrub takes a tenth of one stream.
	scrubPauseFactor = 9
)

// getCorruptMarkName starts with the last cut of the file's run, by which the mark expires.
func getCorruptMarkName(id runID, file File) string {
	return formatSequence(id.sequence) + "-" + formatSequence(xxh3.HashString(file.Name))
}

// listCorruptMarks returns the names of the objects in corruptDirectory.
func (a *Archive) listCorruptMarks(ctx context.Context) (map[string]bool, error) {
	marks := map[string]bool{}
	for object, err := range a.bucket.List(ctx, corruptDirectory) {
		if err != nil {
			return nil, err
		}
		marks[object.Name] = true
	}
	return marks, nil
}

// listPointRuns returns every run that ends at a restore point.
func (c *catalog) listPointRuns() (ids []runID) {
	points := c.listPoints()
	for index := range points.getLength() {
		for id := (runID{cutLevel, points.getSequence(index)}); id.level <= baseLevel; id.level++ {
			if c.hasRun(id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// scrubRuns reads every value of the runs that fall to one of workerCount workers, and updates their marks. Its order is random, so that
// workers which restart often still reach every run. It returns its first failure other than damage, once it has tried all.
func (a *Archive) scrubRuns(ctx context.Context, workerIndex, workerCount int, pauseFactor time.Duration, onDamage func(error)) error {
	current, err := a.readCatalog(ctx)
	if err != nil {
		return err
	}
	marks, err := a.listCorruptMarks(ctx)
	if err != nil {
		return err
	}
	ids := current.listPointRuns()
	rand.Shuffle(len(ids), func(first, second int) { ids[first], ids[second] = ids[second], ids[first] })
	var failure error
	for _, id := range ids {
		// The numbers of merged runs are multiples of the fan-in, so they do not divide evenly themselves.
		if xxh3.HashString(id.getManifestName())%uint64(workerCount) != uint64(workerIndex) {
			continue
		}
		run, err := a.readManifest(ctx, id)
		if !errors.Is(err, ErrDamaged) { // GetStatus reads each manifest itself.
			failure = cmp.Or(failure, err)
		}
		for _, file := range run.Files {
			startTime := time.Now()
			failure = cmp.Or(failure, a.scrubFile(ctx, id, file, marks[getCorruptMarkName(id, file)], onDamage))
			_ = clock.Sleep(ctx, pauseFactor*time.Since(startTime)) // The outer loop checks ctx.
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return failure
}

// scrubFile marks file, of the run id, if two reads find it damaged while that run is in use. It removes the mark of a file that was restored.
func (a *Archive) scrubFile(ctx context.Context, id runID, file File, isMarked bool, onDamage func(error)) error {
	markName := corruptDirectory + "/" + getCorruptMarkName(id, file)
	damage := a.checkWholeFile(ctx, file)
	switch {
	case damage == nil && isMarked:
		return a.bucket.Delete(ctx, markName)
	case !errors.Is(damage, ErrDamaged):
		return damage
	}
	if current, err := a.readCatalog(ctx); err != nil || !current.hasRun(id) {
		return err
	}
	if err := clock.Sleep(ctx, a.recheckDelay); err != nil {
		return err
	}
	if damage = a.checkWholeFile(ctx, file); !errors.Is(damage, ErrDamaged) {
		return damage
	}
	onDamage(damage)
	// The newest cut may need the file too.
	return errors.Join(createEmptyObject(ctx, a.bucket, markName), a.MarkDamage(ctx, damage))
}
