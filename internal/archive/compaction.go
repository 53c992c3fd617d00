package archive

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// A merge runs one goroutine for each filesPerPart full files of input, up to maxPartCount. Each holds about 200 MiB.
	filesPerPart = 2
	maxPartCount = 8
)

// GetPartition returns the interval with index among count equal ones of the ring. Keys with one tag share a partition.
func GetPartition(index, count int) wire.ScanInterval {
	return wire.ScanInterval{
		Start: wire.ScanPosition{Slot: uint32(int64(index) * ring.SlotCount / int64(count))},
		End:   wire.ScanPosition{Slot: uint32(int64(index+1) * ring.SlotCount / int64(count))},
	}
}

// listMissingRuns returns the ascending runs of runLevel that do not exist, and whose inputs all do.
func (c *catalog) listMissingRuns(runLevel level) (ids []runID) {
	cutCount := c.archive.getCutCount(runLevel)
	for sequence := (c.expired/cutCount + 1) * cutCount; sequence <= c.newest; sequence += cutCount {
		if id := (runID{runLevel, sequence}); !c.hasRun(id) && c.listInputs(id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// getMergeStart returns the cut after which the run id starts. After expiry or damage that is a base, which has all that came before.
// It is id.sequence if the run would have no use.
func (c *catalog) getMergeStart(id runID) uint64 {
	start := max(c.getPreviousCut(id), c.expired)
	if damaged := findLastUpTo(c.damagedCuts, id.sequence); damaged > 0 {
		bases := c.sequences[baseLevel]
		index, _ := slices.BinarySearch(bases, damaged+1)
		if index == len(bases) {
			return id.sequence
		}
		start = max(start, bases[index])
	}
	return min(start, id.sequence)
}

// listInputs returns the runs that id merges, the newest first, or nil if one is missing.
func (c *catalog) listInputs(id runID) (inputs []runID) {
	for sequence, start := id.sequence, c.getMergeStart(id); sequence > start; {
		input := runID{id.level - 1, sequence}
		if !c.hasRun(input) {
			return nil
		}
		inputs, sequence = append(inputs, input), c.getPreviousCut(input)
	}
	return inputs
}

// compactLevel merges the missing runs of runLevel that fall to one of workerCount workers. The first then merges the oldest
// that another has left undone until its next turn. A run that cannot be merged does not hold back later ones.
func (a *Archive) compactLevel(ctx context.Context, runLevel level, workerIndex, workerCount int) error {
	current, err := a.readCatalog(ctx)
	if err != nil {
		return err
	}
	var own, overdue []runID
	cutCount := a.getCutCount(runLevel)
	for _, id := range current.listMissingRuns(runLevel) {
		if id.sequence/cutCount%uint64(workerCount) == uint64(workerIndex) {
			own = append(own, id)
		} else if workerIndex == 0 && len(overdue) < workerCount && id.sequence+uint64(workerCount)*cutCount <= current.newest {
			overdue = append(overdue, id)
		}
	}
	var damage error
	for _, id := range append(own, overdue...) {
		err := a.compactRun(ctx, current, id)
		if errors.Is(err, ErrDamaged) {
			damage = err
			_, err = a.markDamage(ctx, func(current *catalog) []runID { return current.listInputs(id) }, damage)
		}
		if err != nil {
			return err
		}
	}
	return damage
}

func (a *Archive) compactRun(ctx context.Context, current *catalog, id runID) error {
	// Another worker may have merged it since the catalog was read.
	if _, err := a.readManifest(ctx, id); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	after := current.getMergeStart(id)
	inputs, err := a.readRuns(ctx, current.listInputs(id), after)
	later, horizonError := a.readHorizons(ctx)
	if horizonError != nil || later.expired > after || id.level == cutLevel+1 && later.thinned > after {
		return horizonError // The next pass has the present inputs.
	}
	if err != nil {
		return err
	}
	return a.writeRun(ctx, manifest{Level: id.level, After: after, Cut: inputs.getCut(), CutIDs: inputs.listCutIDs(after)}, inputs)
}

// listCutIDs returns manifest.CutIDs for a merge of s that starts after the cut after.
func (s runSet) listCutIDs(after uint64) []uint64 {
	ids := make([]uint64, s.getCut().Sequence-after+1)
	for index := range s.runs {
		run := &s.runs[index]
		for sequence := max(run.After, after); sequence <= run.Cut.Sequence; sequence++ {
			if id, isKnown := run.getCutID(sequence); isKnown {
				ids[sequence-after] = id
			}
		}
	}
	return ids
}

// writeRun merges inputs into the files of run, and publishes it.
func (a *Archive) writeRun(ctx context.Context, run manifest, inputs runSet) error {
	partCount := int(min(inputs.getBytes()/int64(filesPerPart*a.limits.FileBytes)+1, maxPartCount, int64(runtime.GOMAXPROCS(0))))
	writers, partFiles := make([]*FileWriter, partCount), make([][]File, partCount)
	filter := allTombstones
	if run.Level == baseLevel {
		filter = retainedTombstonesWithTTL
	}
	group, groupContext := errgroup.WithContext(ctx)
	for index := range writers {
		writers[index] = datafile.NewWriter(a.bucket, runID{run.Level, run.Cut.Sequence}.getFilePrefix(), a.limits)
		group.Go(func() (err error) {
			for entry, err := range inputs.scan(groupContext, Selection{Interval: GetPartition(index, partCount)}, filter) {
				if err == nil {
					err = writers[index].Add(groupContext, entry)
				}
				if err != nil {
					return err
				}
			}
			partFiles[index], err = writers[index].Close(groupContext)
			return err
		})
	}
	err := group.Wait()
	isUnlisted := err != nil
	if err == nil {
		// A bucket that was rolled back during the merge may lack the first files, or have another history by now.
		run.Files = slices.Concat(partFiles...)
		err = a.checkMerge(ctx, run, inputs.runs[0].getID())
		isUnlisted = err != nil
	}
	if err == nil {
		if err = a.createManifest(ctx, run); errors.Is(err, bucket.ErrExists) {
			isUnlisted, err = true, nil
		}
	}
	for index := 0; isUnlisted && index < len(writers); index++ {
		writers[index].Discard(ctx)
	}
	if err != nil {
		return fmt.Errorf("merge the run of level %v that ends at cut %d: %w", run.Level, run.Cut.Sequence, err)
	}
	return nil
}

// checkMerge returns an error unless the bucket has the files of run, and its last cut in the run newestInput.
func (a *Archive) checkMerge(ctx context.Context, run manifest, newestInput runID) error {
	if err := a.checkIndexes(ctx, run.Files); err != nil {
		return err
	}
	err := a.checkRunEnd(ctx, newestInput, run.Cut.ID)
	if errors.Is(err, ErrDamaged) {
		// Thinning may have deleted that input during a long merge.
		if current, readError := a.readCatalog(ctx); readError != nil || current.isObsolete(newestInput) {
			return readError
		}
	}
	return err
}
