package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// An adoption gives keys to another name at once, and their records change only when the adopter writes them, which it may never do.
// So the batch in which an adoption appears takes those keys from the state at its cut.

// readOwnersUpTo returns the table of the newest restore point up to sequence. If that is lost, the empty table only repeats some changes.
func (a *Archive) readOwnersUpTo(ctx context.Context, sequence uint64) (table ownerTable, err error) {
	if sequence == 0 {
		return ownerTable{}, nil
	}
	err = a.useCatalog(ctx, func(current *catalog) (uint64, error) {
		cut, err := current.findCompleteCut(ctx, sequence)
		if err == nil {
			table, err = a.readOwners(ctx, cut, ownerTable{})
		}
		if cut.Sequence <= current.getLastObsoleteCut() {
			return 0, err
		}
		return cut.Sequence, err
	})
	if errors.Is(err, ErrDamaged) {
		return ownerTable{}, nil
	}
	return table, err
}

// listAdoptionsSince returns the adoptions of t that earlier lacks, by name. One that t lacks has ended, and no record needs it.
func (t ownerTable) listAdoptionsSince(earlier ownerTable) map[string]record.Adoptions {
	if t.objectName == earlier.objectName {
		return nil
	}
	added := map[string]record.Adoptions{}
	for _, adoption := range t.writers.Adoptions {
		if !slices.Contains(earlier.adoptions[adoption.Name], adoption) {
			added[adoption.Name] = append(added[adoption.Name], adoption)
		}
	}
	return added
}

// scanAdoptedKeys reads the headers of all selected keys at the cut of b, and yields the entries that b.newAdoptions covers.
func (b *Batch) scanAdoptedKeys(ctx context.Context, selection Selection) iter.Seq2[Entry, error] {
	selection.IsOwnerSelected = func(owner record.Writer) bool {
		return slices.ContainsFunc(b.newAdoptions[owner.Name], func(adoption record.Adoption) bool { return adoption.Covers(owner) })
	}
	return func(yield func(Entry, error) bool) {
		state, err := b.runs.archive.OpenState(ctx, b.GetCut().Sequence)
		if err == nil && state.GetCut().ID != b.GetCut().ID {
			err = fmt.Errorf("%w: the archive now has another cut %d than the batch", ErrCursorInvalid, b.GetCut().Sequence)
		}
		if err != nil {
			yield(Entry{}, err)
			return
		}
		state.Scan(ctx, selection)(yield)
	}
}

// uniteScans yields each key of two scans of one cut once, in their order. An error is the last element.
func uniteScans(first, second iter.Seq2[Entry, error]) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		readSecond, stop := iter.Pull2(second)
		defer stop()
		pending, err, isPending := readSecond()
		// yieldPending yields the entries of second that precede limit, or all if that is nil, and skips the one at limit.
		yieldPending := func(limit *Entry) bool {
			for ; isPending && err == nil; pending, err, isPending = readSecond() {
				if limit != nil && wire.GetScanPosition(pending.Key).Compare(wire.GetScanPosition(limit.Key)) > 0 {
					break
				}
				if (limit == nil || pending.Key != limit.Key) && !yield(pending, nil) {
					return false
				}
			}
			if err != nil {
				yield(Entry{}, err)
			}
			return err == nil
		}
		for entry, firstError := range first {
			if firstError != nil {
				yield(Entry{}, firstError)
				return
			}
			if !yieldPending(&entry) || !yield(entry, nil) {
				return
			}
		}
		yieldPending(nil)
	}
}
