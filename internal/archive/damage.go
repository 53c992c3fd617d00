package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

// maxCheckCount bounds the checks of a chain in which each finds another object damaged.
const maxCheckCount = 4

// checkResult describes the oldest damage in some runs. Without any, only objectCount is set.
type checkResult struct {
	// run ends at the first cut that cannot be restored.
	run         runID
	cause       error
	objectCount int
}

// runPlanner returns the consecutive runs to check, the newest first.
type runPlanner func(*catalog) []runID

// planNewestState returns the runs of the newest cut, unless that is known to be damaged.
func (c *catalog) planNewestState() []runID {
	if c.newest == 0 || c.isMarkedDamaged(c.newest) {
		return nil
	}
	return c.planExpectedRuns(c.newest)
}

// planLastCuts returns the runs of the last two cuts, as far as planNewestState would need them.
func (c *catalog) planLastCuts() []runID {
	if c.newest == 0 || c.isMarkedDamaged(c.newest) {
		return nil
	}
	ids := []runID{{cutLevel, c.newest}}
	if previous := (runID{cutLevel, c.newest - 1}); previous.sequence > c.getBase(c.newest) && c.hasRun(previous) {
		ids = append(ids, previous)
	}
	return ids
}

// planExpectedRuns is planState, except that it ends with a run that is missing instead of failing.
func (c *catalog) planExpectedRuns(sequence uint64) (ids []runID) {
	base := c.getBase(sequence)
	for sequence > base {
		id, isFound := c.findRun(sequence, topLevel)
		if !isFound {
			return append(ids, runID{cutLevel + 1, sequence})
		}
		ids, sequence = append(ids, id), c.getPreviousCut(id)
	}
	if base > 0 {
		ids = append(ids, runID{baseLevel, base})
	}
	return ids
}

// MarkDamage checks the objects of the newest cut after cause, an ErrDamaged from reading them. If it confirms damage, the next Publisher needs a base.
func (a *Archive) MarkDamage(ctx context.Context, cause error) error {
	_, err := a.markDamage(ctx, (*catalog).planNewestState, cause)
	return err
}

// markDamage stores the result of confirmDamage among the horizons, where every worker finds it. That ends every cursor,
// so of a redundant run it only deletes the manifest: readers then use the inputs, and the maintenance merges them again.
func (a *Archive) markDamage(ctx context.Context, planRuns runPlanner, cause error) (checkResult, error) {
	result, err := a.confirmDamage(ctx, planRuns, cause)
	if err != nil || result.cause == nil {
		return result, err
	}
	isRedundant, err := a.isRunRedundant(ctx, result.run, cause)
	if isRedundant {
		err = a.deleteRedundantRun(ctx, result.run)
	} else if err == nil {
		err = createEmptyObject(ctx, a.bucket, getHorizonName(result.run.sequence, damagedSuffix))
	}
	return result, err
}

// deleteRedundantRun deletes the manifest of id, unless its inputs have become obsolete. A worker may pause here while another merges
// the run again, and a bucket has no conditional delete. So the horizons must not pass those inputs until the request has ended.
func (a *Archive) deleteRedundantRun(ctx context.Context, id runID) error {
	release, err := a.holdHorizons(ctx)
	if err != nil {
		return err
	}
	current, err := a.readRepairCatalog(ctx)
	if err == nil {
		replacements := current.listReplacements(id)
		if len(replacements) > 0 && !slices.ContainsFunc(replacements, func(input runID) bool { return !current.hasRun(input) }) {
			err = a.bucket.Delete(ctx, id.getManifestName())
		}
	}
	return errors.Join(err, release(context.WithoutCancel(ctx)))
}

// readRepairCatalog returns a catalog in which each announced horizon has risen: see raiseHorizon.
func (a *Archive) readRepairCatalog(ctx context.Context) (*catalog, error) {
	current, err := a.readCatalog(ctx)
	if err == nil {
		current.horizons, err = a.listHorizons(ctx, true)
	}
	return current, err
}

// listReplacements returns the runs that id was merged from. For a base, those are the chain without it, which it removes from c.
func (c *catalog) listReplacements(id runID) []runID {
	if id.level != baseLevel {
		return c.listInputs(id)
	}
	c.sequences[baseLevel] = slices.DeleteFunc(c.sequences[baseLevel], func(sequence uint64) bool { return sequence == id.sequence })
	return c.planNewestState()
}

// isRunRedundant reports whether the replacements of id are stored and intact.
func (a *Archive) isRunRedundant(ctx context.Context, id runID, cause error) (bool, error) {
	if id.level == cutLevel {
		return false, nil
	}
	current, err := a.readRepairCatalog(ctx)
	if err != nil {
		return false, err
	}
	replacements := current.listReplacements(id)
	result, err := current.checkRuns(ctx, replacements, getSuspectName(cause))
	return len(replacements) > 0 && err == nil && result.cause == nil, err
}

// HasDamageFrom reports whether a worker has marked the cut with sequence, or a later one, as damaged. No cursor gets past such a cut.
func (a *Archive) HasDamageFrom(ctx context.Context, sequence uint64) (bool, error) {
	current, err := a.readHorizons(ctx)
	return slices.ContainsFunc(current.damagedCuts, func(damaged uint64) bool { return damaged >= sequence }), err
}

// getSuspectName returns the file that cause names, if any.
func getSuspectName(cause error) string {
	if fileError, isOfFile := errors.AsType[*datafile.FileError](cause); isOfFile {
		return fileError.Name
	}
	return ""
}

// confirmDamage reports damage only if two checks in a row find it in the same run, each with a new catalog. So it blames no run
// that was thinned or rolled back during a check, and no single wrong response. It reads all of the file that cause names, if any.
func (a *Archive) confirmDamage(ctx context.Context, planRuns runPlanner, cause error) (checkResult, error) {
	var previous checkResult
	for range maxCheckCount {
		current, err := a.readCatalog(ctx)
		if err != nil {
			return checkResult{}, err
		}
		result, err := current.checkRuns(ctx, planRuns(current), getSuspectName(cause))
		if err != nil || result.cause == nil || result.run == previous.run {
			return result, err
		}
		if previous, err = result, clock.Sleep(ctx, a.recheckDelay); err != nil {
			return checkResult{}, err
		}
	}
	return checkResult{}, fmt.Errorf("each of %d checks found another object damaged, the last: %w", maxCheckCount, previous.cause)
}

// checkRuns reads the manifests of ids, the index of each of their files, and the whole file suspectName.
func (c *catalog) checkRuns(ctx context.Context, ids []runID, suspectName string) (result checkResult, err error) {
	var mutex sync.Mutex
	recordDamage := func(id runID, err error) error {
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if result.cause == nil || id.sequence < result.run.sequence {
			result.run, result.cause = id, err
		}
		return nil
	}
	runs := make([]manifest, len(ids))
	err = runConcurrently(ctx, len(ids), func(ctx context.Context, index int) (err error) {
		runs[index], err = c.archive.readManifest(ctx, ids[index])
		return recordDamage(ids[index], err)
	})
	if err != nil || len(ids) == 0 {
		return checkResult{}, err
	}
	var files []File
	var fileRuns []runID
	for index := range runs {
		if index+1 < len(runs) && runs[index+1].Cut.Sequence > 0 && runs[index].Cut.Sequence > 0 {
			_ = recordDamage(ids[index], runs[index].checkLink(runs[index+1].Cut))
		}
		files, fileRuns = append(files, runs[index].Files...), append(fileRuns, slices.Repeat(ids[index:index+1], len(runs[index].Files))...)
	}
	result.objectCount = len(ids) + len(files)
	// The last task reads the adoptions.
	err = runConcurrently(ctx, len(files)+1, func(ctx context.Context, index int) error {
		if index == len(files) {
			_, err := c.archive.readWriters(ctx, runs[0].Cut)
			return recordDamage(runID{cutLevel, max(runs[0].Cut.getWritersSequence(), c.getBase(ids[0].sequence))}, err)
		}
		if files[index].Name == suspectName {
			return recordDamage(fileRuns[index], c.archive.checkWholeFile(ctx, files[index]))
		}
		return recordDamage(fileRuns[index], datafile.CheckIndex(ctx, c.archive.bucket, files[index]))
	})
	return result, err
}

// runConcurrently calls run for each index below count, and returns the first error.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRequests)
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}

func (a *Archive) checkWholeFile(ctx context.Context, file File) error {
	for _, err := range datafile.Merge(ctx, a.bucket, []datafile.Input{{Files: []File{file}}}, Selection{}) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) checkIndexes(ctx context.Context, files []File) error {
	return runConcurrently(ctx, len(files), func(ctx context.Context, index int) error { return datafile.CheckIndex(ctx, a.bucket, files[index]) })
}

// CheckStoredFiles returns an error unless files were written for destination, and this bucket has them.
func (a *Archive) CheckStoredFiles(ctx context.Context, destination Destination, files []File) error {
	for index := range files {
		if prefix := destination.getRun().getFilePrefix(); !strings.HasPrefix(files[index].Name, prefix) {
			return fmt.Errorf("the name of file %s does not start with %s, so it would be deleted with another run", files[index].Name, prefix)
		}
	}
	return a.checkIndexes(ctx, files)
}

// CheckCut returns an ErrDamaged unless this bucket has the manifest of the cut with sequence, and with id unless that is zero.
func (a *Archive) CheckCut(ctx context.Context, sequence, id uint64) error {
	return a.checkRunEnd(ctx, runID{cutLevel, sequence}, id)
}

func (a *Archive) checkRunEnd(ctx context.Context, id runID, cutID uint64) error {
	run, err := a.readManifest(ctx, id)
	if err == nil && cutID != 0 && run.Cut.ID != cutID {
		return fmt.Errorf("%w: cut %d has the ID %d, expected %d", ErrDamaged, id.sequence, run.Cut.ID, cutID)
	}
	return err
}
