package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/client/inbox"
	"github.com/helmsgate/ringkv/internal/client/writer/ownership"
	"github.com/helmsgate/ringkv/internal/protocol/footprint"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// The existing keys are read in batches of checkBatchLength, maxConcurrentChecks at a time.
	checkBatchLength    = 64
	maxConcurrentChecks = 8
	// Beside the value that it replaces, a write leaves in the log about logCheckpointFactor times what its key takes in the checkpoints. The
	// log stops growing at about maxLogGrowthBytes: its default retention, and the segments since a checkpoint.
	logCheckpointFactor = 3
	maxLogGrowthBytes   = 384 << 20
	// Values need diskFillPercent of their size, so that the cleaner has room.
	diskFillPercent = 125
	// An import may enlarge the entries of held keys by 1/uncheckedIndexDivisor of the index's limit, also past it, as a client's writes do.
	uncheckedIndexDivisor = 100
)

// growth is what entries add to each of their replicas.
type growth struct {
	diskBytes, indexBytes int64
	// logBytes are reclaimed later.
	logBytes int64
	// heldIndexBytes is for the timers and lineages of keys that have an index entry.
	heldIndexBytes int64
}

// predictHeader returns the timer and the lineage that entry has once it has replaced header.
func (d *clusterDestination) predictHeader(entry Entry, header record.Header) record.Header {
	name := d.getWriterName(entry)
	call := ownership.Call{Writer: record.Writer{Name: name}, AddsNoFormerOwner: d.ReplacesAllKeys, DropsFormerOwners: d.ForgetsOwners}
	next := record.Header{
		Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: entry.Owner}, Deleted: entry.IsAbsent,
		Lineage: record.Lineage{FormerOwners: call.GetFormerOwners(&header)},
	}
	if entry.TTL > 0 {
		next.Expiry = record.Expiry{ID: 1, TTL: entry.TTL}
	}
	if entry.Owner == "" && !entry.IsAbsent {
		next.Lineage.Author = record.HashName(name)
	}
	next.AddLineage(entry.Lineage)
	return next
}

// estimateGrowth returns what entry adds to a replica that holds existing.
func (d *clusterDestination) estimateGrowth(entry Entry, existing ringkv.Item, header record.Header) growth {
	owner, next := d.getWriterName(entry), d.predictHeader(entry, header)
	recordBytes := max(0, footprint.GetRecordIndexBytes(&next)-footprint.GetRecordIndexBytes(&header))
	valueBytes, replacedBytes := getStoredBytes(entry.Value), getStoredBytes(existing.Value)
	checkpointBytes := footprint.EstimateCheckpointBytes(len(entry.Key), len(owner), entry.TTL > 0)
	added := growth{diskBytes: (valueBytes - replacedBytes) * diskFillPercent / 100, logBytes: replacedBytes + logCheckpointFactor*checkpointBytes}
	// A tombstone has an index entry, which the write reuses.
	if header.Version.IsZero() && !header.Deleted {
		added.diskBytes += checkpointBytes
		added.indexBytes = footprint.EstimateIndexBytes(len(entry.Key), false) + recordBytes
	} else {
		added.diskBytes += footprint.CheckpointFileCount * recordBytes
		added.heldIndexBytes = recordBytes
	}
	return added
}

func (g *growth) add(other growth) {
	g.diskBytes += other.diskBytes
	g.indexBytes += other.indexBytes
	g.logBytes += other.logBytes
	g.heldIndexBytes += other.heldIndexBytes
}

// RecordOwners implements Destination.
func (d *clusterDestination) RecordOwners(entries []Entry) {
	for _, entry := range entries {
		d.checkedNames[d.getWriterName(entry)] = true
		if !entry.IsAbsent && strings.HasPrefix(entry.Key, inbox.OutboxPrefix) {
			d.outboxOwners[entry.Owner] = true
		}
	}
}

// ReplacesValues implements Destination.
func (d *clusterDestination) ReplacesValues() bool { return d.replacesValues }

// checkPermissions adds the writer names of entries to d.checkedNames, unless the credential may not write them.
func (d *clusterDestination) checkPermissions(entries []Entry) error {
	for _, entry := range entries {
		name := d.getWriterName(entry)
		if !d.Identity.CanUseWriter(name) || !d.Identity.CanWriteKey(entry.Key) {
			return fmt.Errorf("%w: credential %q may not write key %q as writer %q", ringkv.ErrDenied, d.Identity.Name, entry.Key, name)
		}
		d.checkedNames[name] = true
	}
	return nil
}

// CheckEntries implements Destination.
func (d *clusterDestination) CheckEntries(ctx context.Context, entries []Entry) error {
	if err := d.checkPermissions(entries); err != nil {
		return err
	}
	var mutex sync.Mutex
	return d.readEntries(ctx, entries, func(entry Entry, existing ringkv.Item, header record.Header) error {
		isDisplacing := existing.Owner != "" && existing.Owner != d.getWriterName(entry)
		// An interrupted import may not have released the key.
		if isDisplacing && !d.IsForced && !d.TakesIdleKeys && !strings.HasPrefix(existing.Owner, releasingWriterName) {
			return newOwnedError(entry.Key, existing.Owner)
		}
		added := d.estimateGrowth(entry, existing, header)
		mutex.Lock()
		defer mutex.Unlock()
		d.slotGrowths[ring.HashKey(entry.Key)].add(added)
		d.hasOtherWrites = d.hasOtherWrites || !entry.isDelete()
		d.replacesValues = d.replacesValues || existing.Found && (entry.IsAbsent || !bytes.Equal(existing.Value, entry.Value))
		if isDisplacing {
			d.displacedOwners[existing.Owner] = entry.Key
		}
		return nil
	})
}

func getStoredBytes(value []byte) int64 {
	stored, _ := record.CompressValue(value)
	return int64(len(stored))
}

// CheckCluster implements Destination.
func (d *clusterDestination) CheckCluster(ctx context.Context) error {
	if len(d.checkedNames) == 0 && !d.ReplacesAllKeys {
		return nil
	}
	err := runWithTimeout(ctx, d.Timeout, func(ctx context.Context) error {
		status, err := d.Admin.GetStatus(ctx)
		if err != nil {
			return err
		}
		if err := d.checkCapacity(status); err != nil {
			return err
		}
		return d.recordEpochs(ctx)
	})
	if err != nil {
		return err
	}
	names := maps.Clone(d.checkedNames)
	for name := range d.displacedOwners {
		names[name] = true
	}
	if err := d.checkLiveWriters(ctx, names); err != nil {
		return err
	}
	if err := d.findRetiredNames(ctx); err != nil {
		return err
	}
	return cmp.Or(d.checkRetiredNames(), d.checkOutboxes())
}

// recordEpochs sets d.epochs and d.unfencedNames. It precedes checkLiveWriters, so that a process which that misses has a later epoch.
func (d *clusterDestination) recordEpochs(ctx context.Context) error {
	current, err := d.Admin.GetRing(ctx)
	if err != nil {
		return err
	}
	d.recovery = current.Recovery
	events, err := d.Client.NewWriterWatch("").Poll(ctx)
	for _, event := range events {
		// Any running writer could change a restored key, also one that owns none now.
		if d.ReplacesAllKeys && event.IsAlive && !strings.HasPrefix(event.Name, archive.WorkerNamePrefix) {
			if err := d.Identity.CheckWriterName(event.Name); err != nil {
				return fmt.Errorf("fence the open writer %q: %w", event.Name, err)
			}
			d.checkedNames[event.Name] = true
		}
		if !d.checkedNames[event.Name] {
			continue
		}
		if event.IsAlive {
			d.unfencedNames[event.Name] = true
		}
		if event.State != ringkv.WriterAdopted && !d.IsForced {
			d.epochs[event.Name] = event.Epoch
		}
	}
	return err
}

// checkLiveWriters returns an error if a live process holds one of names, and the import may not fence it or take its keys.
func (d *clusterDestination) checkLiveWriters(ctx context.Context, names map[string]bool) error {
	if d.IsForced {
		// Only this name can stop a forced import.
		names = maps.Clone(names)
		maps.DeleteFunc(names, func(name string, _ bool) bool { return name != d.releasingName })
	}
	if len(names) == 0 {
		return nil
	}
	liveNames, err := d.listLiveWriters(ctx, names)
	for _, name := range liveNames {
		switch {
		case name == d.releasingName && d.checkedNames[name] && d.ReleasingName == "":
			return fmt.Errorf("another import is writing as %q: wait until it has ended", name)
		case d.IsForced:
		case name == d.ReleasingName || d.ReplacesAllKeys:
			return fmt.Errorf("a live process holds the writer name %q: --force fences it", name)
		case d.checkedNames[name]:
			return fmt.Errorf("a live process holds the writer name %q: --released restores the keys without an owner, and --force fences that process", name)
		default:
			return fmt.Errorf("key %q belongs to the live writer %q: --force takes it, and leaves that writer its other keys", d.displacedOwners[name], name)
		}
	}
	if d.IsForced {
		return nil // A writer credential may not list the names, and a forced import does not depend on them.
	}
	return err
}

// listLiveWriters asks for each name by itself if the credential may not list them all.
func (d *clusterDestination) listLiveWriters(ctx context.Context, names map[string]bool) (liveNames []string, err error) {
	if d.Identity.CanOperate() {
		err = runWithTimeout(ctx, d.Timeout, func(ctx context.Context) (err error) {
			liveNames, err = d.Admin.FilterConnectedWriters(ctx, names)
			return err
		})
		return liveNames, err
	}
	return d.Admin.FilterConnectedWritersByName(ctx, names, d.Timeout)
}

// checkCapacity returns an error if a range or a node cannot take its part of the entries.
func (d *clusterDestination) checkCapacity(status *wire.ClusterStatus) error {
	if status.Leader == "" {
		return errors.New("the controller has no leader, so no writer can be opened")
	}
	nodeGrowths := map[string]growth{}
	d.hasFullDisk = slices.ContainsFunc(status.Nodes, func(member wire.NodeStatus) bool { return member.IsDiskFull })
	d.hasFullIndex = slices.ContainsFunc(status.Nodes, func(member wire.NodeStatus) bool { return member.IsIndexFull })
	for _, target := range status.Ranges {
		if !target.IsWritable && (d.hasOtherWrites || !canSaveDeletes(status, &target)) {
			return fmt.Errorf("slots %d-%d cannot save a write now: see ringkv status", target.FirstSlot, target.LastSlot)
		}
		// A node that is down or copying gets the keys later.
		for _, address := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(target.Voters, target.Target)))) {
			sum := nodeGrowths[address]
			for _, added := range d.slotGrowths[target.FirstSlot : int(target.LastSlot)+1] {
				if sum.add(added); added.indexBytes > 0 {
					sum.indexBytes += footprint.SlotBytes // The slot may have no key yet.
				}
			}
			nodeGrowths[address] = sum
		}
	}
	for _, member := range status.Nodes {
		required := nodeGrowths[member.Address]
		if d.hasOtherWrites {
			// The log of deletes fits in the reserve of a full disk.
			required.diskBytes += min(required.logBytes, maxLogGrowthBytes)
		}
		if err := d.checkNodeSpace(&member, required); err != nil {
			if !d.hasOtherWrites && required.heldIndexBytes > 0 {
				err = fmt.Errorf("%w; a deleted key keeps a tombstone that refuses its former owners, which delete --prefix --forget-owners omits", err)
			}
			return err
		}
	}
	return nil
}

// canSaveDeletes reports whether a range that is not writable has a quorum of voters that answer, of which one has a full disk.
func canSaveDeletes(status *wire.ClusterStatus, target *wire.RangeStatus) bool {
	answeringCount, hasFullDisk := 0, false
	for _, member := range status.Nodes {
		if member.HasAnswered && slices.Contains(target.Voters, member.Address) {
			answeringCount, hasFullDisk = answeringCount+1, hasFullDisk || member.IsDiskFull
		}
	}
	return hasFullDisk && answeringCount >= ring.QuorumSize
}

// checkNodeSpace returns an error if required does not fit the disk or the index of member.
func (d *clusterDestination) checkNodeSpace(member *wire.NodeStatus, required growth) error {
	if member.HasAnswered && required.diskBytes > member.FreeBytes {
		return fmt.Errorf("node %s needs about %s of disk space for the keys, and has %s free",
			member.Address, humanize.IBytes(uint64(required.diskBytes)), humanize.IBytes(uint64(member.FreeBytes)))
	}
	if required.heldIndexBytes > member.IndexLimitBytes/uncheckedIndexDivisor {
		required.indexBytes += required.heldIndexBytes
	}
	if required.indexBytes > 0 && member.IndexLimitBytes > 0 {
		required.indexBytes += int64(len(d.checkedNames)) * footprint.OwnerBytes
		if freeBytes := max(0, member.IndexLimitBytes-member.IndexBytes); required.indexBytes > freeBytes {
			return fmt.Errorf("node %s needs %s of index memory for the keys, and has %s free: raise --memory-bytes, or add nodes",
				member.Address, humanize.IBytes(uint64(required.indexBytes)), humanize.IBytes(uint64(freeBytes)))
		}
	}
	return nil
}

// findRetiredNames sets d.retiredNames.
func (d *clusterDestination) findRetiredNames(ctx context.Context) error {
	if d.Identity.CanOperate() {
		return runWithTimeout(ctx, d.Timeout, func(ctx context.Context) error {
			names, err := d.Admin.ListWriterNames(ctx)
			if err != nil {
				return err
			}
			for _, listed := range names {
				if listed.IsRetired && (d.checkedNames[listed.Name] || listed.Name == d.releasingName) {
					d.retiredNames[listed.Name] = true
				}
			}
			return nil
		})
	}
	if d.IsDryRun {
		return nil
	}
	// A writer credential may not list names, so it tries each. This is the last check, since it fences them.
	for name := range d.checkedNames {
		err := runWithTimeout(ctx, d.Timeout, func(ctx context.Context) error {
			writer, err := d.openWriter(ctx, name)
			if err == nil {
				d.epochs[name], err = writer.Epoch(), writer.Close()
			}
			return err
		})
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
		case d.retiredNames[d.releasingName]:
			return fmt.Errorf("writer %q, which writes released keys, is retired", d.releasingName)
		case !d.IsForced:
			return fmt.Errorf("writer %q is retired: --force restores its keys as released", name)
		case !d.Identity.CanUseWriter(d.releasingName):
			return fmt.Errorf("%w: writer %q is retired, and credential %q may not release its keys as writer %q",
				ringkv.ErrDenied, name, d.Identity.Name, d.releasingName)
		}
	}
	return nil
}
