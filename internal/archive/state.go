package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/datafile"
	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// runSet is the runs that one scan merges, the newest first.
type runSet struct {
	archive *Archive
	runs    []manifest
}

// readRuns reads the manifests of ids, which must be of one history and cover the cuts after the cut after.
func (a *Archive) readRuns(ctx context.Context, ids []runID, after uint64) (runSet, error) {
	runs, err := a.readManifests(ctx, ids)
	for index := 0; err == nil && index < len(runs); index++ {
		if index+1 < len(runs) {
			err = runs[index].checkLink(runs[index+1].Cut)
		} else if runs[index].After > after {
			err = fmt.Errorf("%w: no run has cut %d", ErrDamaged, runs[index].After)
		}
	}
	return runSet{a, runs}, err
}

// getCut returns the cut at which the runs end.
func (s runSet) getCut() Cut {
	if len(s.runs) == 0 {
		return Cut{}
	}
	return s.runs[0].Cut
}

func (s runSet) getBytes() (byteCount int64) {
	for _, run := range s.runs {
		for index := range run.Files {
			byteCount += run.Files[index].Bytes
		}
	}
	return byteCount
}

// tombstoneFilter selects the entries with neither a value nor an owner that a scan yields.
type tombstoneFilter uint8

const (
	allTombstones tombstoneFilter = iota
	// retainedTombstones have former owners, and may be younger than record.MinTombstoneRetention.
	retainedTombstones
	// retainedTombstonesWithTTL have their remaining retention as Entry.TTL. Without it, each base would restart their retention.
	retainedTombstonesWithTTL
	noTombstones
)

// scan yields the newest entry of each selected key.
func (s runSet) scan(ctx context.Context, selection Selection, filter tombstoneFilter) iter.Seq2[Entry, error] {
	var (
		inputs       []datafile.Input
		tombstoneTTL time.Duration
	)
	isRetainedOnly := filter == retainedTombstones || filter == retainedTombstonesWithTTL
	if isRetainedOnly {
		tombstoneTTL = record.MinTombstoneRetention
	}
	source := prefetchedBucket{s.archive.bucket, downloads{}}
	for _, run := range s.runs {
		if maps.Copy(source.downloads, run.downloads); len(run.Files) > 0 {
			inputs = append(inputs, datafile.Input{Files: run.Files, Age: s.getCut().Age - run.Cut.Age, TombstoneTTL: tombstoneTTL})
		}
	}
	return func(yield func(Entry, error) bool) {
		for entry, err := range datafile.Merge(ctx, source, inputs, selection) {
			if errors.Is(err, ErrDamaged) {
				err = s.explainDamage(ctx, err)
			}
			isSelected := !entry.IsTombstone() || filter == allTombstones || isRetainedOnly && !entry.Lineage.IsZero() && entry.TTL > time.Nanosecond
			if entry.IsTombstone() && filter != retainedTombstonesWithTTL {
				entry.TTL = 0
			}
			if (err != nil || isSelected) && !yield(entry, err) {
				return
			}
		}
	}
}

// explainDamage tells a run that became obsolete during a scan from a damaged one.
func (s runSet) explainDamage(ctx context.Context, damage error) error {
	if current, err := s.archive.readCatalog(ctx); err == nil {
		for _, run := range s.runs {
			if current.isObsolete(runID{run.Level, run.Cut.Sequence}) {
				return fmt.Errorf("%w: the files of cut %d were thinned or expired while they were read", ErrNoRestorePoint, s.getCut().Sequence)
			}
		}
	}
	return damage
}

// ownerTable resolves the owners of entries by the adoptions at one cut.
type ownerTable struct {
	objectName string
	writers    Writers
	adoptions  map[string]record.Adoptions
}

// readOwners returns the table of cut, which is previous unless the adoptions have changed.
func (a *Archive) readOwners(ctx context.Context, cut Cut, previous ownerTable) (ownerTable, error) {
	if cut.WritersName == previous.objectName {
		return previous, nil
	}
	writers, err := a.readWriters(ctx, cut)
	table := ownerTable{cut.WritersName, writers, map[string]record.Adoptions{}}
	for _, adoption := range writers.Adoptions {
		table.adoptions[adoption.Name] = append(table.adoptions[adoption.Name], adoption)
	}
	return table, err
}

// GetWriters returns the adoptions and the retired names at the cut. They are read-only.
func (t ownerTable) GetWriters() Writers { return t.writers }

// ResolveOwner returns the name that owns the key of entry at the cut.
func (t ownerTable) ResolveOwner(entry Entry) string {
	return t.adoptions[entry.Owner.Name].ResolveOwner(entry.Owner)
}

// State is all keys at one cut. It is safe for concurrent use.
type State struct {
	ownerTable
	runs runSet
	// holdName is the hold of an earlier restore, if only that keeps the runs.
	holdName string
}

// OpenState returns the state at the cut with sequence, of which zero is empty. It reads only manifests.
func (a *Archive) OpenState(ctx context.Context, sequence uint64) (*State, error) {
	state, err := a.OpenPartialState(ctx, sequence)
	if err == nil && state.GetCut().IsIncomplete {
		return nil, fmt.Errorf("%w: cut %d is a step of a copy that was not yet complete", ErrNoRestorePoint, sequence)
	}
	return state, err
}

// OpenPartialState is OpenState for a cut that may be incomplete.
func (a *Archive) OpenPartialState(ctx context.Context, sequence uint64) (*State, error) {
	if sequence == 0 {
		return &State{runs: runSet{archive: a}}, nil
	}
	return a.openState(ctx, func(*catalog) (uint64, error) { return sequence, nil })
}

func (a *Archive) openState(ctx context.Context, selectCut func(*catalog) (uint64, error)) (state *State, err error) {
	state = new(State)
	err = a.useCatalog(ctx, func(current *catalog) (uint64, error) {
		if err := current.loadHolds(ctx); err != nil {
			return 0, err
		}
		sequence, err := selectCut(current)
		if err != nil {
			return 0, err
		}
		ids, err := current.planState(sequence)
		if err == nil {
			state.runs, err = a.readRuns(ctx, ids, 0)
		}
		if err == nil {
			state.ownerTable, err = a.readOwners(ctx, state.GetCut(), ownerTable{})
		}
		held, isHeld := current.holds[sequence]
		if state.holdName = held.name; !isHeld {
			return getOldestCut(ids), err
		}
		if err == nil && state.GetCut().ID != held.Cut.ID {
			err = fmt.Errorf("%w: cut %d is not the one that object %s holds", ErrDamaged, sequence, held.name)
		}
		return 0, err
	})
	return state, err
}

// GetCut describes the cut.
func (s *State) GetCut() Cut { return s.runs.getCut() }

// Scan yields the selected keys that have a value or an owner, in the order by slot, then key. An error is the last element.
func (s *State) Scan(ctx context.Context, selection Selection) iter.Seq2[Entry, error] {
	return s.runs.scan(ctx, selection, noTombstones)
}

// ScanWithTombstones is Scan that also yields the deleted keys whose former owners are retained at the cut.
func (s *State) ScanWithTombstones(ctx context.Context, selection Selection) iter.Seq2[Entry, error] {
	return s.runs.scan(ctx, selection, retainedTombstones)
}
