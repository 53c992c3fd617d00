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

// listInputs returns the runs that id merges, the newest first, or nil if one is missing.
func (c *catalog) listInputs(id runID) (inputs []runID) {
	for sequence := id.sequence; sequence > max(c.getPreviousCut(id), c.expired); {
		input := runID{id.level - 1, sequence}
		if !c.hasRun(input) {
			return nil
		}
		inputs, sequence = append(inputs, input), c.getPreviousCut(input)
	}
	return inputs
}

// compactLevel merges the missing runs of runLevel that fall to one of workerCount workers.
// A run that cannot be merged does not hold back later ones.
func (a *Archive) compactLevel(ctx context.Context, runLevel level, workerIndex, workerCount int) error {
	current, err := a.readCatalog(ctx)
	if err != nil {
		return err
	}
	var damage error
	for _, id := range current.listMissingRuns(runLevel) {
		if id.sequence/a.getCutCount(runLevel)%uint64(workerCount) != uint64(workerIndex) {
			continue
		}
		if err := a.compactRun(ctx, current, id); errors.Is(err, ErrDamaged) {
			damage = err
		} else if err != nil {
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
	after := max(current.getPreviousCut(id), current.expired)
	inputs, err := a.readRuns(ctx, current.listInputs(id), after)
	later, horizonError := a.readHorizons(ctx)
	if horizonError != nil || later.expired > after || id.level == cutLevel+1 && later.thinned > after {
		return horizonError // The next pass has the present inputs.
	}
	if err != nil {
		return err
	}
	return a.writeRun(ctx, manifest{Level: id.level, After: after, Cut: inputs.getCut()}, inputs)
}

// writeRun merges inputs into the files of run, and publishes it.
func (a *Archive) writeRun(ctx context.Context, run manifest, inputs runSet) error {
	partCount := int(min(inputs.getBytes()/int64(filesPerPart*a.limits.FileBytes)+1, maxPartCount, int64(runtime.GOMAXPROCS(0))))
	writers, partFiles := make([]*FileWriter, partCount), make([][]File, partCount)
	group, groupContext := errgroup.WithContext(ctx)
	for index := range writers {
		writers[index] = datafile.NewWriter(a.bucket, runID{run.Level, run.Cut.Sequence}.getFilePrefix(), a.limits)
		group.Go(func() (err error) {
			for entry, err := range inputs.scan(groupContext, Selection{Interval: GetPartition(index, partCount)}, run.Level == baseLevel) {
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
		run.Files = slices.Concat(partFiles...)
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
