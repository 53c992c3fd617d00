package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

const (
	// The existing keys are read in batches of checkBatchLength, maxConcurrentChecks at a time.
	checkBatchLength    = 64
	maxConcurrentChecks = 8
)

// CheckEntries implements Destination.
func (d *clusterDestination) CheckEntries(ctx context.Context, entries []Entry) error {
	for _, entry := range entries {
		name := entry.getWriterName()
		if !d.Identity.CanUseWriter(name) || !d.Identity.CanWriteKey(entry.Key) {
			return fmt.Errorf("%w: credential %q may not write key %q as writer %q", ringkv.ErrDenied, d.Identity.Name, entry.Key, name)
		}
		d.checkedNames[name] = true
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentChecks)
	for batch := range slices.Chunk(entries, checkBatchLength) {
		group.Go(func() error {
			keys := make([]string, len(batch))
			for index, entry := range batch {
				keys[index] = entry.Key
			}
			items, err := d.Client.GetMany(ctx, keys...)
			for index, existing := range items {
				entry := batch[index]
				if !d.IsForced && existing.Owner != "" && existing.Owner != entry.getWriterName() {
					return fmt.Errorf("key %q now belongs to writer %q: --force takes it", entry.Key, existing.Owner)
				}
				addedBytes := getStoredBytes(entry.Value) - getStoredBytes(existing.Value)
				mutex.Lock()
				d.addedBytes[ring.HashKey(entry.Key)] += addedBytes
				mutex.Unlock()
			}
			return err
		})
	}
	return group.Wait()
}

func getStoredBytes(value []byte) int64 {
	stored, _ := record.CompressValue(value)
	return int64(len(stored))
}

// CheckCluster implements Destination.
func (d *clusterDestination) CheckCluster(ctx context.Context) error {
	if len(d.checkedNames) == 0 {
		return nil
	}
	status, err := d.Admin.GetStatus(ctx)
	if err != nil {
		return err
	}
	if err := d.checkCapacity(status); err != nil {
		return err
	}
	if !d.IsForced {
		connected, err := d.Admin.FilterConnectedWriters(ctx, d.checkedNames)
		if err != nil {
			return err
		}
		if len(connected) > 0 {
			return fmt.Errorf("a live process holds the writer name %q: --force fences it", connected[0])
		}
	}
	if err := d.findRetiredNames(ctx); err != nil {
		return err
	}
	return d.checkRetiredNames()
}

// checkCapacity returns an error if a range or a node cannot take its part of the entries.
func (d *clusterDestination) checkCapacity(status *wire.ClusterStatus) error {
	if status.Leader == "" {
		return errors.New("the controller has no leader, so no writer can be opened")
	}
	requiredBytes := map[string]int64{}
	for _, target := range status.Ranges {
		if !target.IsWritable {
			return fmt.Errorf("slots %d-%d cannot save a write now: see ringkv status", target.FirstSlot, target.LastSlot)
		}
		for _, addedBytes := range d.addedBytes[target.FirstSlot : int(target.LastSlot)+1] {
			for _, address := range target.Voters {
				requiredBytes[address] += addedBytes
			}
		}
	}
	for _, member := range status.Nodes {
		if required := requiredBytes[member.Address]; member.HasAnswered && required > member.FreeBytes {
			return fmt.Errorf("node %s needs at least %s for the keys, and has %s free",
				member.Address, humanize.IBytes(uint64(required)), humanize.IBytes(uint64(member.FreeBytes)))
		}
	}
	return nil
}

// findRetiredNames sets d.retiredNames.
func (d *clusterDestination) findRetiredNames(ctx context.Context) error {
	if d.Identity.CanOperate() {
		reply, err := d.Admin.RunCommand(ctx, wire.Command{Action: wire.ActionListWriters}, nil)
		if err != nil {
			return err
		}
		for _, listed := range reply.Writers {
			if listed.IsRetired && (d.checkedNames[listed.Name] || listed.Name == releasingWriterName) {
				d.retiredNames[listed.Name] = true
			}
		}
		return nil
	}
	// A writer credential may not list names, so it tries each. This is the last check, since it fences them.
	for name := range d.checkedNames {
		writer, err := d.Client.OpenWriter(ctx, name)
		if err == nil {
			err = writer.Close()
		}
		if errors.Is(err, ringkv.ErrFenced) {
			d.retiredNames[name] = true
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (d *clusterDestination) checkRetiredNames() error {
	for _, name := range slices.Sorted(maps.Keys(d.retiredNames)) {
		switch {
		case !d.checkedNames[name]:
		case d.retiredNames[releasingWriterName]:
			return fmt.Errorf("writer %q, which writes released keys, is retired", releasingWriterName)
		case !d.IsForced:
			return fmt.Errorf("writer %q is retired: --force restores its keys as released", name)
		case !d.Identity.CanUseWriter(releasingWriterName):
			return fmt.Errorf("%w: writer %q is retired, and credential %q may not release its keys as writer %q",
				ringkv.ErrDenied, name, d.Identity.Name, releasingWriterName)
		}
	}
	return nil
}
