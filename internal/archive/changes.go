package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/clock"
)

const (
	// maxPrefetchedCuts is the number of manifests that a consumer which is behind reads for each catalog.
	maxPrefetchedCuts = 256
	// A current consumer asks for the next cut every pollInterval. After pollsPerCatalog it reads the catalog, in case that cut is missing.
	pollInterval    = 50 * time.Millisecond
	pollsPerCatalog = 40
	// incompletePollInterval is the time between two catalogs while the next cut is incomplete.
	incompletePollInterval = 5 * pollInterval
)

// RecoveredError reports that the cluster has started a new incarnation, in which keys may be older than before or absent.
type RecoveredError struct {
	Incarnation uint64
}

// ErrRecovered matches a RecoveredError.
var ErrRecovered = errors.New("the cluster was recovered with a loss of data")

func (e *RecoveredError) Error() string {
	return fmt.Sprintf("%v, and is in incarnation %d", ErrRecovered, e.Incarnation)
}

func (e *RecoveredError) Unwrap() error { return ErrRecovered }

// ChangesConfig configures ReadChanges.
type ChangesConfig struct {
	// After is a cursor. Without one, the first batch has all keys at StartTime, or at the newest cut if that is zero.
	After     string
	StartTime time.Time
	Selection Selection
	// Follows waits for new cuts, instead of ending at the one that was the newest at the start.
	Follows bool
	// Incarnation is one that the consumer accepts after a RecoveredError.
	Incarnation uint64
	// IncludesAdoptedKeys adds to a batch the keys that an adoption has given to another name without a write. Such batches cannot be appended.
	IncludesAdoptedKeys bool
	// YieldsSteps gives each step of a completed resync as a batch. Such a batch is no consistent cut, but brings each slot that it changes to one.
	YieldsSteps bool
	// ReadClock, if set, gives the times of the Observations.
	ReadClock func() time.Duration
}

// Observation says that the archive had no cut after NewestSequence at Time.
type Observation struct {
	NewestSequence uint64
	Time           time.Duration
}

// Batch is the difference between two cuts, or all keys at one.
type Batch struct {
	ownerTable
	IsSnapshot bool
	// CompleteSequence is the first complete cut from that of the batch on. It is a later one only with ChangesConfig.YieldsSteps.
	CompleteSequence uint64
	// Observation is the last one before the batch was found.
	Observation Observation
	runs        runSet
	selection   Selection
	start       cursor
	// newAdoptions has those of the cut that the consumer may not know, by name. It is empty without ChangesConfig.IncludesAdoptedKeys.
	newAdoptions map[string]record.Adoptions
}

// GetCut returns the cut at which b ends.
func (b *Batch) GetCut() Cut { return b.runs.getCut() }

// Scan yields the newest entry of each key of b, in the order by slot, then key. A snapshot also has the recent tombstones with former owners.
func (b *Batch) Scan(ctx context.Context) iter.Seq2[Entry, error] {
	selection := b.selection
	if b.start.partial == b.GetCut().getReference() {
		if next := (wire.ScanPosition{Slot: uint32(b.start.nextSlot), Key: b.start.nextKey}); next.Compare(selection.Interval.Start) > 0 {
			selection.Interval.Start = next
		}
	}
	if b.IsSnapshot {
		return b.runs.scan(ctx, selection, retainedTombstones)
	}
	changes := b.runs.scan(ctx, selection, allTombstones)
	if len(b.newAdoptions) > 0 {
		return uniteScans(changes, b.scanAdoptedKeys(ctx, selection))
	}
	return changes
}

func (b *Batch) getEnd() cursor {
	return cursor{archiveID: b.start.archiveID, selectionHash: b.start.selectionHash, incarnation: b.GetCut().Incarnation, complete: b.GetCut().getReference()}
}

// GetCursor returns the position after all of b.
func (b *Batch) GetCursor() string { return b.getEnd().String() }

// GetCursorAfter returns the position after key in b.
func (b *Batch) GetCursorAfter(key string) string {
	// The position after key is no key's, and so need not match its slot.
	return b.getPartialCursor(uint64(wire.GetScanPosition(key).Slot), key+"\x00")
}

func (b *Batch) getPartialCursor(nextSlot uint64, nextKey string) string {
	position := b.getEnd()
	position.complete, position.partial, position.nextSlot, position.nextKey = b.start.complete, position.complete, nextSlot, nextKey
	return position.String()
}

// GetStartCursor returns the position before b. It names the cut of b, so it is refused in a history without that cut, and a snapshot continues there.
func (b *Batch) GetStartCursor() string {
	if b.start.partial == b.GetCut().getReference() {
		return b.start.String()
	}
	return b.getPartialCursor(0, "")
}

// Append returns the batch that leads from the start of b, which may be nil and is no snapshot, to the end of next, which follows b.
func (b *Batch) Append(next *Batch) *Batch {
	if b == nil {
		return next
	}
	merged := *next
	merged.start, merged.runs.runs = b.start, slices.Concat(next.runs.runs, b.runs.runs)
	return &merged
}

// changeReader finds the batches after position.
type changeReader struct {
	archive  *Archive
	config   ChangesConfig
	position cursor
	// started is the cut of which the consumer had a part at first. Its keys may have that cut's values until a batch passes it.
	started cutReference
	// owners is the table of the last batch, or of a cut up to the first position.
	owners ownerTable
	// completion is the cut at which the last result of planCompletion ends.
	completion Cut
	// newest is the last cut that is known to exist, and isNewestKnown whether a catalog was read.
	newest        uint64
	isNewestKnown bool
	observation   Observation
}

// ReadChanges yields consecutive batches, empty ones too. An error is the last element.
func (a *Archive) ReadChanges(ctx context.Context, config ChangesConfig) iter.Seq2[*Batch, error] {
	return func(yield func(*Batch, error) bool) {
		position, err := a.parseCursor(config.After, config.Selection)
		reader := changeReader{archive: a, config: config, position: position, started: position.partial}
		if err == nil {
			err = reader.checkCursor(ctx)
		}
		if err == nil && config.IncludesAdoptedKeys {
			reader.owners, err = a.readOwnersUpTo(ctx, position.complete.sequence)
		}
		for err == nil && (config.Follows || !reader.isNewestKnown || reader.position.complete.sequence < reader.newest) {
			var next []runSet
			next, err = reader.readNextRuns(ctx)
			for index := 0; err == nil && index < len(next); index++ {
				var batch *Batch
				if batch, err = reader.startBatch(ctx, next[index]); err == nil && !yield(batch, nil) {
					return
				}
			}
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

func (r *changeReader) readClock() time.Duration {
	if r.config.ReadClock == nil {
		return 0
	}
	return r.config.ReadClock()
}

// checkReference returns an ErrCursorInvalid if run is of another history than reference, which may be zero.
func checkReference(run *manifest, reference cutReference) error {
	if reference.sequence > 0 && run.excludesCut(reference) {
		return fmt.Errorf("%w: the archive has another cut %d than the cursor", ErrCursorInvalid, reference.sequence)
	}
	return nil
}

// checkCursor refuses a cursor of another history before the first batch, which may end before r.started, or be none.
func (r *changeReader) checkCursor(ctx context.Context) error {
	if r.position.complete.sequence == 0 {
		return nil
	}
	reference := cmp.Or(r.started, r.position.complete)
	var refusal error
	err := r.archive.useCatalog(ctx, func(current *catalog) (uint64, error) {
		if refusal = nil; reference.sequence > current.newest {
			refusal = fmt.Errorf("%w: it is at cut %d, and the archive ends at cut %d", ErrCursorInvalid, reference.sequence, current.newest)
		}
		if refusal != nil || reference.sequence <= current.expired || reference != r.started && reference.sequence < current.newest {
			return 0, nil
		}
		id := current.findShortestRun(reference.sequence)
		run, err := r.archive.readManifest(ctx, id)
		refusal = checkReference(&run, reference)
		return getOldestCut([]runID{id}), err
	})
	return cmp.Or(err, refusal)
}

// findShortestRun returns the run of the lowest level that is still stored for the cut with sequence.
func (c *catalog) findShortestRun(sequence uint64) runID {
	id := runID{cutLevel, sequence}
	for id.level < topLevel && !c.hasRun(id) {
		id = c.archive.getCoveringRun(id.level+1, sequence)
	}
	return id
}

// startBatch moves the position to the end of runs.
func (r *changeReader) startBatch(ctx context.Context, runs runSet) (batch *Batch, err error) {
	cut, previous := runs.getCut(), r.position.complete
	if run := &runs.runs[len(runs.runs)-1]; previous.sequence > 0 && run.After > previous.sequence {
		return nil, fmt.Errorf("%w: it is at cut %d, and the archive has no changes from there to its base at cut %d", ErrCursorExpired, previous.sequence, run.After)
	}
	for index := 0; previous.sequence > 0 && index < len(runs.runs); index++ {
		if err = cmp.Or(checkReference(&runs.runs[index], previous), checkReference(&runs.runs[index], r.started)); err != nil {
			return nil, err
		}
	}
	// No step is given of a resync that a recovery would keep the consumer from finishing.
	complete := cut
	if cut.IsIncomplete {
		complete = r.completion
	}
	// A cursor within a batch has the incarnation of that batch's end, which may be later than that of cut.
	if previous.sequence > 0 && complete.Incarnation > r.position.incarnation && complete.Incarnation != r.config.Incarnation {
		return nil, &RecoveredError{complete.Incarnation}
	}
	known := r.owners
	if r.owners, err = r.archive.readOwners(ctx, cut, known); err != nil {
		return nil, err
	}
	batch = &Batch{
		ownerTable: r.owners, IsSnapshot: previous.sequence == 0, CompleteSequence: complete.Sequence, Observation: r.observation,
		runs: runs, selection: r.config.Selection, start: r.position,
	}
	if r.config.IncludesAdoptedKeys && !batch.IsSnapshot {
		batch.newAdoptions = r.owners.listAdoptionsSince(known)
	}
	r.position = batch.getEnd()
	return batch, nil
}

// readNextRuns returns the runs of the next batches, or none after a short wait.
func (r *changeReader) readNextRuns(ctx context.Context) (next []runSet, err error) {
	after := r.position.complete.sequence
	if r.isNewestKnown && after >= r.newest {
		run, isFound, err := r.pollCut(ctx, after+1)
		if err == nil && run.Cut.IsIncomplete {
			isFound, err = false, clock.Sleep(ctx, incompletePollInterval)
		}
		if err != nil {
			return nil, err
		}
		if isFound && after > 0 {
			return []runSet{{r.archive, []manifest{run}}}, nil
		}
	}
	startTime := r.readClock()
	err = r.archive.useCatalog(ctx, func(current *catalog) (uint64, error) {
		if r.observation = (Observation{current.newest, startTime}); r.config.Follows || !r.isNewestKnown {
			r.newest, r.isNewestKnown = current.newest, true
		}
		planRuns := r.planChanges
		if after == 0 {
			planRuns = r.planSnapshot
		}
		var ids []runID
		if ids, next, err = planRuns(ctx, current); err != nil {
			return 0, err
		}
		return getOldestCut(ids), nil
	})
	return next, err
}

// pollCut waits a short time for the cut with sequence.
func (r *changeReader) pollCut(ctx context.Context, sequence uint64) (run manifest, isFound bool, err error) {
	absence := r.observation
	for range pollsPerCatalog {
		startTime := r.readClock()
		if run, err = r.archive.readManifest(ctx, runID{cutLevel, sequence}); err == nil {
			// Only now is it certain that the manifest was not absent because of its age.
			if isFound, err = r.archive.isCutTrusted(ctx, sequence); isFound {
				r.observation = absence
			}
			return run, isFound, err
		}
		if errors.Is(err, bucket.ErrNotFound) {
			absence, err = Observation{sequence - 1, startTime}, clock.Sleep(ctx, pollInterval)
		}
		if err != nil {
			break
		}
	}
	return manifest{}, false, err
}

// planSnapshot reads the runs of the first batch. One that was begun must continue at the same cut: a later one could lack a key that the consumer has.
func (r *changeReader) planSnapshot(ctx context.Context, current *catalog) (ids []runID, next []runSet, err error) {
	begun, sequence := r.position.partial, current.newest
	switch {
	case begun.sequence > 0:
		sequence = begun.sequence
	default:
		newest, err := current.findCompleteCut(ctx, sequence)
		if sequence = newest.Sequence; err == nil && sequence > 0 && !r.config.StartTime.IsZero() {
			sequence, err = current.findCutAt(ctx, r.config.StartTime)
		}
		if r.newest = newest.Sequence; err != nil || sequence == 0 {
			return nil, nil, err
		}
	}
	if ids, err = current.planState(sequence); errors.Is(err, ErrNoRestorePoint) {
		return nil, nil, fmt.Errorf("%w: the archive no longer has cut %d, at which it began to list all keys", ErrCursorExpired, sequence)
	} else if err != nil {
		return nil, nil, err
	}
	runs, err := r.archive.readRuns(ctx, ids, 0)
	if err == nil && begun.sequence > 0 && runs.getCut().ID != begun.id {
		err = fmt.Errorf("%w: the archive has another cut %d than the cursor", ErrCursorInvalid, sequence)
	}
	return ids, []runSet{runs}, err
}

// planChanges reads the shortest runs that follow the position.
func (r *changeReader) planChanges(ctx context.Context, current *catalog) (ids []runID, next []runSet, err error) {
	after := r.position.complete.sequence
	switch {
	case after < current.expired:
		return nil, nil, fmt.Errorf("%w: it is at cut %d, and the archive starts at cut %d", ErrCursorExpired, after, current.expired)
	case after > current.newest:
		return nil, nil, fmt.Errorf("%w: it is at cut %d, and the archive ends at cut %d", ErrCursorInvalid, after, current.newest)
	case after >= current.getLastObsoleteCut():
		for sequence := min(r.newest, after+maxPrefetchedCuts); sequence > after; sequence-- {
			ids = append(ids, runID{cutLevel, sequence})
		}
	default:
		ids = []runID{current.findShortestRun(after + 1)}
	}
	// startBatch checks the links. The consumer gets the cuts that precede a damaged one.
	runs, err := r.archive.readManifests(ctx, ids)
	for errors.Is(err, ErrDamaged) && len(ids) > 1 {
		ids = ids[len(ids)/2:]
		runs, err = r.archive.readManifests(ctx, ids)
	}
	for index, run := range slices.Backward(runs) {
		if run.Cut.IsIncomplete && run.After <= after && index == len(runs)-1 {
			return r.planCompletion(ctx, current, run.Cut)
		} else if run.Cut.IsIncomplete && index < len(runs)-1 {
			break
		}
		next = append(next, runSet{r.archive, []manifest{run}})
	}
	return ids, next, err
}

// planCompletion reads the runs that lead past incomplete, which follows the position. There are none before a complete cut.
func (r *changeReader) planCompletion(ctx context.Context, current *catalog, incomplete Cut) (ids []runID, next []runSet, err error) {
	after := r.position.complete.sequence
	last, err := current.findNextCompleteCut(ctx, incomplete, r.newest)
	if err == nil && last == 0 {
		r.newest = after
		return nil, nil, nil
	}
	if err == nil && r.config.YieldsSteps {
		ids, err = current.planSteps(after, last)
	} else if err == nil {
		ids, err = current.planCompletion(after, last)
	}
	if err != nil {
		return nil, nil, err
	}
	runs, err := r.archive.readRuns(ctx, ids, after)
	if r.completion = runs.getCut(); !r.config.YieldsSteps {
		return ids, []runSet{runs}, err
	}
	for _, run := range slices.Backward(runs.runs) {
		next = append(next, runSet{r.archive, []manifest{run}})
	}
	return ids, next, err
}

// planSteps returns the shortest runs, the newest first, from the cut after through last.
func (c *catalog) planSteps(after, last uint64) (ids []runID, err error) {
	for after < last {
		id := c.findShortestRun(after + 1)
		if id.sequence > last {
			return nil, fmt.Errorf("%w: no run has cut %d", ErrDamaged, after+1)
		}
		ids, after = append(ids, id), id.sequence
	}
	slices.Reverse(ids)
	return ids, nil
}
