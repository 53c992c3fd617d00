package archive

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
)

// basesPerRetention makes an archive outlive its retention by at most a twentieth, for 21 copies of the data.
const basesPerRetention = 20

// retentionEnforcer makes the bases of an archive, and thins and expires it.
type retentionEnforcer struct {
	archive              *Archive
	retention, thinAfter time.Duration
	// baseCuts caches the cuts of the bases, whose manifests are large.
	baseCuts map[uint64]Cut
}

// runPass deletes what earlier passes have made obsolete, which gave readers time to finish, and then raises the horizons.
func (r *retentionEnforcer) runPass(ctx context.Context) error {
	current, err := r.archive.readCatalog(ctx)
	if err != nil || current.newest == 0 {
		return err
	}
	// Until a new base follows the damage, the cuts before it are the only restore points.
	if current.isMarkedDamaged(current.newest) {
		return nil
	}
	newest, err := current.readCut(ctx, current.newest)
	if err == nil {
		err = r.loadBaseCuts(ctx, current)
	}
	// While a copy is incomplete, the same holds for the cuts before it.
	if err != nil || newest.IsIncomplete {
		return err
	}
	return errors.Join(r.deleteObsoleteObjects(ctx, current, newest), r.thinCuts(ctx, current, newest), r.expireRuns(ctx, current, newest), r.writeBase(ctx, current, newest))
}

func (r *retentionEnforcer) loadBaseCuts(ctx context.Context, current *catalog) (err error) {
	cuts := map[uint64]Cut{}
	for _, sequence := range current.sequences[baseLevel] {
		if sequence < current.expired || current.isMarkedDamaged(sequence) {
			continue
		}
		cut, isCached := r.baseCuts[sequence]
		if !isCached {
			run, err := r.archive.readManifest(ctx, runID{baseLevel, sequence})
			if errors.Is(err, ErrDamaged) {
				continue // It expires with the next base.
			} else if err != nil {
				return err
			}
			cut = run.Cut
		}
		cuts[sequence] = cut
	}
	r.baseCuts = cuts
	return nil
}

// thinCuts gives up the cuts that are older than thinAfter, as far as runs of level 1 cover them. The newest cut always stays.
func (r *retentionEnforcer) thinCuts(ctx context.Context, current *catalog, newest Cut) error {
	var replacements []runID
	cutCount := r.archive.getCutCount(cutLevel + 1)
	for next := (current.getLastObsoleteCut()/cutCount + 1) * cutCount; next < newest.Sequence; next += cutCount {
		id := runID{cutLevel + 1, next}
		if current.getMergeStart(id) == next {
			continue // Damage has left no use for the run.
		}
		if !current.hasRun(id) {
			break
		}
		run, err := r.archive.readManifest(ctx, id)
		if errors.Is(err, ErrDamaged) && current.getBase(newest.Sequence) >= next {
			continue
		} else if err != nil {
			return err
		}
		if newest.Age-run.Cut.Age < r.thinAfter {
			break
		}
		replacements = append(replacements, id)
	}
	return r.archive.raiseHorizon(ctx, thinnedSuffix, replacements)
}

// expireRuns gives up everything before the newest base that is older than the retention.
func (r *retentionEnforcer) expireRuns(ctx context.Context, current *catalog, newest Cut) error {
	var expired uint64
	for sequence, cut := range r.baseCuts {
		if sequence < newest.Sequence && newest.Age-cut.Age >= r.retention {
			expired = max(expired, sequence)
		}
	}
	if expired <= current.expired {
		return nil
	}
	return r.archive.raiseHorizon(ctx, expiredSuffix, []runID{{baseLevel, expired}})
}

// writeBase stores the state at newest, if the last base is old enough.
func (r *retentionEnforcer) writeBase(ctx context.Context, current *catalog, newest Cut) error {
	var last Cut
	if bases := current.sequences[baseLevel]; len(bases) > 0 {
		last = r.baseCuts[bases[len(bases)-1]]
	}
	if newest.Age-last.Age < r.retention/basesPerRetention || newest.Sequence-last.Sequence < r.archive.getCutCount(cutLevel+1) {
		return nil
	}
	state, err := r.archive.OpenState(ctx, newest.Sequence)
	if err == nil {
		err = r.archive.writeRun(ctx, manifest{Level: baseLevel, Cut: state.GetCut()}, state.runs)
	}
	if errors.Is(err, ErrDamaged) {
		return errors.Join(err, r.archive.MarkDamage(ctx, err))
	}
	return err
}

// deleteObsoleteObjects also deletes the files that failed rounds and merges have left under the names of obsolete runs.
func (r *retentionEnforcer) deleteObsoleteObjects(ctx context.Context, current *catalog, newest Cut) error {
	held, err := r.archive.collectHeldObjects(ctx, newest.Age)
	limit := current.getLastObsoleteCut()
	if err != nil || limit == 0 {
		return err
	}
	isUnused := func(id runID) bool { return current.isObsolete(id) && !held.runs[id] }
	deletion := deleter{archive: r.archive}
	deletion.group.SetLimit(maxConcurrentRequests)
	var errs []error
	for runLevel := range baseLevel + 1 {
		errs = append(errs, deletion.deleteListed(ctx, getRunDirectory(runLevel), func(inverted uint64) (isObsolete, isLast bool) {
			return isUnused(runID{runLevel, ^inverted}), false
		}), deletion.deleteListed(ctx, getDataDirectory(runLevel), func(sequence uint64) (isObsolete, isLast bool) {
			return isUnused(runID{runLevel, sequence}), sequence > limit
		}))
	}
	if oldest, isKnown := r.baseCuts[current.expired]; isKnown {
		firstNeeded := oldest.getWritersSequence()
		errs = append(errs, deletion.deleteListed(ctx, writersDirectory, func(sequence uint64) (isObsolete, isLast bool) {
			return sequence < firstNeeded && !held.writers[sequence], sequence >= firstNeeded
		}))
	}
	errs = append(errs, deletion.deleteListed(ctx, corruptDirectory, func(sequence uint64) (isObsolete, isLast bool) {
		return sequence < current.expired, sequence >= current.expired
	}))
	for _, sequence := range current.damagedCuts {
		if sequence < current.expired {
			deletion.group.Go(func() error { return r.archive.bucket.Delete(ctx, getHorizonName(sequence, damagedSuffix)) })
		}
	}
	return errors.Join(append(errs, deletion.group.Wait())...)
}

// deleter deletes objects concurrently.
type deleter struct {
	archive *Archive
	group   errgroup.Group
}

// deleteListed starts to delete the objects of directory that classifyNumber calls obsolete, by the number that starts their name.
func (d *deleter) deleteListed(ctx context.Context, directory string, classifyNumber func(number uint64) (isObsolete, isLast bool)) error {
	for object, err := range d.archive.bucket.List(ctx, directory) {
		if err != nil {
			return err
		}
		number, _, isValid := parseSequence(object.Name)
		if !isValid {
			continue
		}
		isObsolete, isLast := classifyNumber(number)
		if isLast {
			break
		}
		if isObsolete {
			d.group.Go(func() error { return d.archive.bucket.Delete(ctx, directory+"/"+object.Name) })
		}
	}
	return nil
}
