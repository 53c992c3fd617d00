package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// catalog lists the runs of an archive.
type catalog struct {
	archive *Archive
	horizons
	// newest is the last cut, or zero.
	newest uint64
	// sequences has the ascending last cuts of the runs of each level. For cutLevel, whose runs are consecutive, it has only the newest.
	sequences [baseLevel + 1][]uint64
	// holds is set by loadHolds, and has the cuts that are restore points only because a restore holds them.
	holds map[uint64]hold
}

// listRuns returns the ascending last cuts of the newest limit runs of runLevel. A receipt counts as its run.
func (a *Archive) listRuns(ctx context.Context, runLevel level, limit int) (sequences []uint64, err error) {
	for object, err := range a.bucket.List(ctx, getRunDirectory(runLevel)) {
		if err != nil {
			return nil, err
		}
		if inverted, suffix, isValid := parseSequence(object.Name); isValid && (suffix == "" || suffix == receiptSuffix) && !slices.Contains(sequences[max(len(sequences)-1, 0):], ^inverted) {
			if sequences = append(sequences, ^inverted); len(sequences) == limit {
				break
			}
		}
	}
	slices.Reverse(sequences)
	return sequences, nil
}

// readCatalog lists the horizons before the runs that they rely on, and each level before the one that replaces it.
func (a *Archive) readCatalog(ctx context.Context) (read *catalog, err error) {
	read = &catalog{archive: a}
	if read.horizons, err = a.readHorizons(ctx); err != nil {
		return nil, err
	}
	for _, runLevel := range []level{cutLevel + 1, topLevel, baseLevel} {
		if read.sequences[runLevel], err = a.listRuns(ctx, runLevel, -1); err != nil {
			return nil, err
		}
	}
	read.sequences[cutLevel], err = a.listRuns(ctx, cutLevel, 1)
	// A cut that a merged run or a horizon proves to have existed counts, so that its loss is noticed.
	if read.newest = read.getLastObsoleteCut(); read.newest > 0 {
		read.newest++
	}
	for _, sequences := range append(read.sequences[:], read.damagedCuts) {
		if len(sequences) > 0 {
			read.newest = max(read.newest, sequences[len(sequences)-1])
		}
	}
	return read, err
}

// useCatalog calls use with a new catalog, and again whenever runs have become obsolete meanwhile and may have caused a wrong result.
// use returns the oldest cut whose own run it has read, or zero.
func (a *Archive) useCatalog(ctx context.Context, use func(*catalog) (oldestCut uint64, err error)) error {
	current, err := a.readCatalog(ctx)
	for err == nil {
		oldestCut, useError := use(current)
		if useError == nil {
			if isTrusted, err := a.isCutTrusted(ctx, oldestCut); isTrusted || err != nil {
				return err
			}
		} else if !errors.Is(useError, ErrDamaged) {
			return useError
		}
		previous := current
		current, err = a.readCatalog(ctx)
		if err == nil && useError != nil && current.thinned == previous.thinned && current.expired == previous.expired &&
			slices.Equal(current.sequences[topLevel], previous.sequences[topLevel]) {
			return useError
		}
	}
	return err
}

// isObsolete reports whether the run id may be deleted, and so must not be read.
func (c *catalog) isObsolete(id runID) bool {
	switch id.level {
	case baseLevel:
		return id.sequence < c.expired
	case cutLevel:
		return id.sequence <= c.getLastObsoleteCut()
	}
	if id.sequence <= c.expired {
		return true
	}
	parent := c.archive.getCoveringRun(id.level+1, id.sequence)
	return parent.level <= topLevel && parent.sequence <= c.thinned && c.hasRun(parent)
}

func (c *catalog) hasRun(id runID) bool {
	if id.level == cutLevel {
		return id.sequence <= c.newest && !c.isObsolete(id)
	}
	_, isListed := slices.BinarySearch(c.sequences[id.level], id.sequence)
	return isListed && !c.isObsolete(id)
}

// findRun returns the run of the highest level up to maxLevel that ends at sequence.
func (c *catalog) findRun(sequence uint64, maxLevel level) (id runID, isFound bool) {
	for runLevel := maxLevel; runLevel >= cutLevel; runLevel-- {
		if id = (runID{runLevel, sequence}); c.hasRun(id) {
			return id, true
		}
	}
	return runID{}, false
}

// getPreviousCut returns the cut before the interval of id.
func (c *catalog) getPreviousCut(id runID) uint64 {
	return id.sequence - c.archive.getCutCount(id.level)
}

// planChanges returns few runs of at most maxLevel, the newest first, that cover the cuts after the cut after, through last.
// The oldest may start earlier, which only repeats entries that the state at after has.
func (c *catalog) planChanges(after, last uint64, maxLevel level) (ids []runID, err error) {
	for sequence := last; sequence > after; {
		id, isFound := c.findRun(sequence, maxLevel)
		if !isFound {
			return nil, fmt.Errorf("%w: no run has cut %d", ErrDamaged, sequence)
		}
		ids, sequence = append(ids, id), c.getPreviousCut(id)
	}
	return ids, nil
}

// getBase returns the base on which the state at sequence rests, or zero.
func (c *catalog) getBase(sequence uint64) uint64 {
	return max(c.expired, findLastUpTo(c.sequences[baseLevel], sequence))
}

// findLastUpTo returns the last element of ascending that is at most limit, or zero.
func findLastUpTo(ascending []uint64, limit uint64) uint64 {
	if count, _ := slices.BinarySearch(ascending, limit+1); count > 0 {
		return ascending[count-1]
	}
	return 0
}

// isMarkedDamaged reports whether the state at sequence is known to need a damaged object.
func (c *catalog) isMarkedDamaged(sequence uint64) bool {
	damaged := findLastUpTo(c.damagedCuts, sequence)
	return damaged > 0 && damaged >= c.getBase(sequence)
}

// planState returns the runs, the newest first, that make up the state at sequence.
func (c *catalog) planState(sequence uint64) ([]runID, error) {
	if held, isHeld := c.holds[sequence]; isHeld {
		return held.listRuns(), nil
	}
	if _, isFound := c.findRun(sequence, baseLevel); !isFound {
		return nil, fmt.Errorf("%w: cut %d was thinned, has expired or is not published", ErrNoRestorePoint, sequence)
	}
	base := runID{baseLevel, c.getBase(sequence)}
	ids, err := c.planChanges(base.sequence, sequence, topLevel)
	if base.sequence > 0 {
		ids = append(ids, base)
	}
	return ids, err
}

// listSparsePoints returns the ascending restore points up to the last obsolete cut. Every later cut is one too.
func (c *catalog) listSparsePoints() (points []uint64) {
	for runLevel := cutLevel + 1; runLevel <= baseLevel; runLevel++ {
		for _, sequence := range c.sequences[runLevel] {
			if sequence <= c.getLastObsoleteCut() && !c.isObsolete(runID{runLevel, sequence}) {
				points = append(points, sequence)
			}
		}
	}
	points = slices.AppendSeq(points, maps.Keys(c.holds))
	slices.Sort(points)
	return slices.Compact(points)
}

// readCut describes the restore point with sequence, from the smallest intact manifest that has it.
func (c *catalog) readCut(ctx context.Context, sequence uint64) (Cut, error) {
	if held, isHeld := c.holds[sequence]; isHeld {
		return held.Cut, nil
	}
	var run manifest
	err := fmt.Errorf("%w: no run has cut %d", ErrDamaged, sequence)
	for id := (runID{cutLevel, sequence}); id.level <= baseLevel && errors.Is(err, ErrDamaged); id.level++ {
		if c.hasRun(id) {
			run, err = c.archive.readManifest(ctx, id)
		}
	}
	return run.Cut, err
}

// getOldestCut returns the result for useCatalog after a read of ids, which are the newest first.
func getOldestCut(ids []runID) (oldestCut uint64) {
	for _, id := range ids {
		if id.level == cutLevel {
			oldestCut = id.sequence
		}
	}
	return oldestCut
}
