package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/writer/outcome"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// ownerTimeout bounds a listing of the adoptions, and a read of the epochs of owners.
const ownerTimeout = 30 * time.Second

// maxDeleteAttempts bounds the reads and checks that precede the delete of another name's key.
const maxDeleteAttempts = 5

// reloadAdoptions makes the next call of d.getAdoptions ask the controller.
func (d *clusterDestination) reloadAdoptions() {
	var (
		mutex     sync.Mutex
		adoptions map[string]record.Adoptions
	)
	d.getAdoptions = func(ctx context.Context) (_ map[string]record.Adoptions, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if adoptions == nil {
			ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
			defer cancel()
			if adoptions, err = d.Admin.ListAdoptions(ctx); err != nil {
				return nil, fmt.Errorf("list the adoptions: %w", err)
			}
		}
		return adoptions, nil
	}
}

// resolveOwners sets the Owner of each of items that has been adopted to its adopter.
func (d *clusterDestination) resolveOwners(ctx context.Context, items []ringkv.Item) error {
	if !slices.ContainsFunc(items, func(item ringkv.Item) bool { return item.Owner != "" }) {
		return nil
	}
	adoptions, err := d.getAdoptions(ctx)
	var keys []wire.KeyVersion
	for _, item := range items {
		if len(adoptions[item.Owner]) > 0 {
			keys = append(keys, wire.KeyVersion{Key: item.Key, Version: record.Version(item.Version)})
		}
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	owners, err := d.Admin.ReadOwners(ctx, keys)
	for index := range items {
		if owner, isRead := owners[items[index].Key]; isRead {
			items[index].Owner = adoptions[owner.Name].ResolveOwner(owner)
		}
	}
	return err
}

// displaceOwners writes entries, whose keys belonged to other names, unless a process holds one of those.
// A recovery's copy has a new version, which refuses a delete. That is repeated with its checks, if the owner and the value are unchanged.
func (d *clusterDestination) displaceOwners(ctx context.Context, entries []Entry) error {
	var refusedStates map[string]displacedState
	for attemptCount := 1; ; attemptCount++ {
		d.reloadAdoptions()
		adoptions, err := d.getAdoptions(ctx)
		if err != nil {
			return err
		}
		owners, states, err := d.findDisplacedOwners(ctx, entries)
		if err == nil {
			err = d.checkDisplacedOwners(ctx, owners)
		}
		if err != nil {
			return err
		}
		if refusedStates != nil {
			if entries, err = d.filterUnchangedEntries(ctx, entries, refusedStates, states); err != nil {
				return err
			}
		}
		if refusedStates, err = d.writeCheckedEntries(ctx, entries, adoptions, owners, states); err != nil || len(refusedStates) == 0 {
			return err
		}
		entries = slices.DeleteFunc(entries, func(entry Entry) bool { return refusedStates[entry.Key].owner == "" })
		if attemptCount == maxDeleteAttempts {
			return fmt.Errorf("key %q got a new version before each of %d attempts to delete it: %w", entries[0].Key, attemptCount, ringkv.ErrNotOwner)
		}
		d.minReadTime = time.Now()
	}
}

// filterUnchangedEntries returns the refused deletes whose keys still have their owner and value. It fails if another key has an owner or a value,
// which may have followed a saved attempt of the delete.
func (d *clusterDestination) filterUnchangedEntries(ctx context.Context, entries []Entry, refused, current map[string]displacedState) ([]Entry, error) {
	err := d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, _ record.Header) error {
		state, isOwned := current[entry.Key]
		if isOwned && (state.owner != refused[entry.Key].owner || state.digest != refused[entry.Key].digest) || !isOwned && existing.Found {
			return fmt.Errorf("key %q was changed meanwhile: stop the process that writes it", entry.Key)
		}
		return nil
	})
	return slices.DeleteFunc(entries, func(entry Entry) bool { return current[entry.Key].owner == "" }), err
}

// writeCheckedEntries follows the first check of owners. It returns the states of the keys that have refused their deletes.
// The second check sees each process that can have written a key, and precedes any change of a value but a delete.
func (d *clusterDestination) writeCheckedEntries(
	ctx context.Context, entries []Entry, adoptions map[string]record.Adoptions, owners map[string]bool, states map[string]displacedState,
) (refusedStates map[string]displacedState, err error) {
	var (
		mutex    sync.Mutex
		acquired []Entry
	)
	refusedStates = map[string]displacedState{}
	err = d.visitEntries(ctx, entries, func(ctx context.Context, writer *ringkv.Writer, entry Entry) error {
		read, isDisplacing := states[entry.Key]
		if !isDisplacing {
			return d.acquireAndWrite(ctx, writer, entry)
		}
		if entry.isDelete() {
			err := takeAndDelete(ctx, writer, entry.Key, admin.ForceOnlyFrom(read.canDelete))
			// The error is ErrReplaced if the copy has followed a write of the delete.
			if isRefused := errors.Is(err, ringkv.ErrNotOwner) || errors.Is(err, outcome.ErrReplaced); !isRefused || errors.Is(err, ringkv.ErrDenied) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			refusedStates[entry.Key] = read
			return nil
		}
		item, err := d.acquireBeforeWrite(ctx, writer, entry.Key, admin.ForceOnlyFrom(func(owner record.Writer, _ record.Version) bool {
			return adoptions[owner.Name].ResolveOwner(owner) == read.owner
		}))
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if acquired = append(acquired, entry); item.Found && xxh3.Hash(item.Value) != read.digest {
			return errors.New("another writer has changed it during the import, and must acquire it again")
		}
		return nil
	})
	if err == nil {
		if err = errors.Join(d.checkDisplacedOwners(ctx, owners), d.checkNewAdoptions(ctx, owners, adoptions)); err != nil {
			err = fmt.Errorf("%w; it started during the import, and must acquire its keys again", err)
		}
	}
	// Every acquired key is written or released, whatever happens to another.
	mayWrite := err == nil
	finishError := d.visitEntries(context.WithoutCancel(ctx), acquired, func(ctx context.Context, writer *ringkv.Writer, entry Entry) error {
		var entryError error
		if mayWrite {
			entryError = writeOwnedEntry(ctx, writer, entry)
		} else {
			_, entryError = writer.Release(ctx, entry.Key, nil)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && entryError != nil {
			err = fmt.Errorf("import key %q: %w", entry.Key, entryError)
		}
		return nil
	})
	return refusedStates, errors.Join(err, finishError)
}

// checkDisplacedOwners returns an error if another process holds one of owners. The nodes also list the names that
// this import has opened, such as zone-2 if it both loses and gets a key. Another process would have fenced such a writer.
func (d *clusterDestination) checkDisplacedOwners(ctx context.Context, owners map[string]bool) error {
	unopenedNames := map[string]bool{}
	var group errgroup.Group
	group.SetLimit(maxConcurrentWrites)
	for name := range owners {
		getWriter, isOpened := d.writers[name]
		if !isOpened {
			unopenedNames[name] = true
			continue
		}
		group.Go(func() error {
			writer, err := getWriter()
			if err != nil {
				return err
			}
			return checkEpoch(ctx, writer)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return d.checkLiveWriters(ctx, unopenedNames)
}

// checkEpoch fails if writer is fenced. A listing asks a quorum, of which one node has any fence that an open has completed,
// while Writer.CheckEpoch asks one node, which may be cut off. No key has this prefix.
func checkEpoch(ctx context.Context, writer *ringkv.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, ownerTimeout)
	defer cancel()
	for _, err := range writer.Scan(ctx, archive.ReservedPrefix+"{absent}") {
		if err != nil {
			return err
		}
	}
	return nil
}

// displacedState is the owner of a key, a digest of its value and its version, when that owner was checked.
type displacedState struct {
	owner   string
	digest  uint64
	version record.Version
}

// canDelete reports whether version is the one that was read before the owner's check. A delete takes its key in the same write, so no
// second check precedes it. The epoch would prove nothing: an owner that was only cut off returns with the same one.
func (s displacedState) canDelete(_ record.Writer, version record.Version) bool {
	return version == s.version
}

// findDisplacedOwners returns the other names that own keys of entries now, and the state of each such key.
func (d *clusterDestination) findDisplacedOwners(ctx context.Context, entries []Entry) (owners map[string]bool, states map[string]displacedState, err error) {
	var mutex sync.Mutex
	owners, states = map[string]bool{}, map[string]displacedState{}
	err = d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, _ record.Header) error {
		if existing.Owner == "" || existing.Owner == d.getWriterName(entry) {
			return nil
		}
		if _, isDisplaced := d.displacedOwners[existing.Owner]; !isDisplaced {
			return newOwnedError(entry.Key, existing.Owner)
		}
		mutex.Lock()
		defer mutex.Unlock()
		owners[existing.Owner], states[entry.Key] = true, displacedState{existing.Owner, xxh3.Hash(existing.Value), record.Version(existing.Version)}
		return nil
	})
	return owners, states, err
}

// checkNewAdoptions returns an error if one of owners has an adoption that known lacks.
func (d *clusterDestination) checkNewAdoptions(ctx context.Context, owners map[string]bool, known map[string]record.Adoptions) error {
	d.reloadAdoptions()
	current, err := d.getAdoptions(ctx)
	for _, name := range slices.Sorted(maps.Keys(owners)) {
		for _, adoption := range current[name] {
			if !slices.Contains(known[name], adoption) {
				return fmt.Errorf("writer %q has adopted the keys of %q", adoption.Owner, name)
			}
		}
	}
	return err
}

func newOwnedError(key, owner string) error {
	return fmt.Errorf("key %q now belongs to writer %q: --force takes it", key, owner)
}
