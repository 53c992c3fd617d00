package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// applyAdoption gives e to adopter, which may be its Owner. The previous Owner loses the key, and a loss of adopter continues.
func (e *Entry) applyAdoption(adopter string) {
	if adopter == e.Owner {
		return
	}
	adopted := record.Header{Owner: record.Writer{Name: e.Owner}, Lineage: e.Lineage}
	if e.Owner = adopter; adopted.HasFormerOwner(adopter) {
		e.Lineage.FormerOwners = adopted.GetNextFormerOwnersWith(adopter)
	} else {
		e.Lineage.FormerOwners = adopted.GetNextFormerOwners(adopter)
	}
}

// removeOwner makes e a key that its Owner has released.
func (e *Entry) removeOwner() {
	if e.Owner != "" {
		e.Owner, e.Lineage.Author = "", record.HashName(e.Owner)
	}
}

// containsLineage reports whether the key of existing and header has the names of imported. An adoption or a retirement counts as in an export.
func containsLineage(existing ringkv.Item, header record.Header, imported record.Lineage) bool {
	present := Entry{Owner: header.Owner.Name, Lineage: header.Lineage}
	if existing.Owner == "" {
		present.removeOwner()
	} else {
		present.applyAdoption(existing.Owner)
	}
	header.Owner.Name, header.Lineage = present.Owner, present.Lineage
	return header.ContainsLineage(imported)
}

// splitTombstones reuses the memory of entries for others.
func splitTombstones(entries []Entry) (others, tombstones []Entry) {
	for index := range entries {
		if entries[index].isTombstone {
			tombstones = append(tombstones, entries[index])
		}
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return entry.isTombstone }), tombstones
}

// setLineages makes the writers add the Lineage of each of entries to the records of its key.
func (d *clusterDestination) setLineages(entries []Entry) {
	lineages := map[string]record.Lineage{}
	for index := range entries {
		if entry := &entries[index]; !entry.Lineage.IsZero() {
			lineages[entry.Key] = entry.Lineage
		}
	}
	d.lineages.Store(&lineages)
}

func (d *clusterDestination) getLineage(key string) record.Lineage {
	if _, isAcquiring := d.acquiringKeys.Load(key); isAcquiring {
		return record.Lineage{}
	}
	return (*d.lineages.Load())[key]
}

// acquireBeforeWrite adds no imported lineage, which can list the name of writer and would then refuse the write that follows.
func (d *clusterDestination) acquireBeforeWrite(ctx context.Context, writer *ringkv.Writer, key string, options ...ringkv.AcquireOption) (ringkv.Item, error) {
	d.acquiringKeys.Store(key, true)
	defer d.acquiringKeys.Delete(key)
	return writer.Acquire(ctx, key, options...)
}

// CheckTombstones implements Destination.
func (d *clusterDestination) CheckTombstones(ctx context.Context, tombstones []Entry) error {
	if err := d.checkPermissions(tombstones); err != nil {
		return err
	}
	var mutex sync.Mutex
	return d.readEntries(ctx, tombstones, func(tombstone Entry, existing ringkv.Item, header record.Header) error {
		if !existing.Found {
			mutex.Lock()
			defer mutex.Unlock()
			d.hasOtherWrites = true
			d.slotGrowths[ring.HashKey(tombstone.Key)].add(d.estimateGrowth(tombstone, existing, header))
		}
		return nil
	})
}

// WriteTombstones implements Destination.
func (d *clusterDestination) WriteTombstones(ctx context.Context, tombstones []Entry) error {
	tombstones, err := d.prepareWriters(ctx, tombstones)
	if err != nil {
		return err
	}
	return d.visitEntries(ctx, tombstones, func(ctx context.Context, writer *ringkv.Writer, tombstone Entry) error {
		_, err := writer.Delete(ctx, tombstone.Key, ringkv.IfAbsent())
		if errors.Is(err, ringkv.ErrExists) || errors.Is(err, ringkv.ErrNotOwner) {
			return nil
		}
		return err
	})
}
