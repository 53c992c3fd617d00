package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/client"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/runtime/security"
)

const (
	// releasingWriterName starts the name that writes the keys that have no owner.
	releasingWriterName = record.ImportWriterPrefix
	maxConcurrentWrites = 512
	// maxOpenWriters bounds the memory for a backup with many owners.
	maxOpenWriters = 4096
	// The writers share sharedCachedKeys, which keeps a page's keys from their acquisition to their write. Each has at least minCachedKeys.
	sharedCachedKeys, minCachedKeys = 2 * maxPageEntries, 1024
	// leasePerOpenWriter lengthens the lease of many names, so that their renewals, about 40 per second in all, do not saturate a slow link.
	leasePerOpenWriter = 100 * time.Millisecond
	// maxEntriesBeforeReopen bounds the evicted keys that the writers remember.
	maxEntriesBeforeReopen = 1 << 22
)

// DestinationConfig configures NewClusterDestination.
type DestinationConfig struct {
	Client *ringkv.Client
	Admin  *admin.Client
	// Identity is the identity in both clients' credential, or zero if they have none.
	Identity security.Identity
	// Timeout bounds the import of one page, unless it is zero. It sets the lease of the writers, and bounds each step of CheckCluster.
	Timeout time.Duration
	// IsForced fences the live processes that hold an owner's name, takes keys from owners
	// that the entries do not name, and writes a retired owner's keys as released.
	IsForced bool
	// TakesIdleKeys takes the keys of every name that no live process holds, also without IsForced.
	TakesIdleKeys bool
	// Prefix starts every selected key. ReplacesAllKeys says that the import leaves no other key in the cluster, so that it fences every name.
	Prefix          string
	ReplacesAllKeys bool
	// ReleasingName, unless empty, writes the entries that have no owner.
	ReleasingName string
	// ForgetsOwners leaves no tombstone that refuses the former owners of a deleted key.
	ForgetsOwners bool
	// IsDryRun omits the one check that opens writers.
	IsDryRun bool
}

// clusterDestination writes entries with ordinary writers, so that versions never go back.
type clusterDestination struct {
	DestinationConfig
	// releasingName is unique to this import, unless the credential covers only releasingWriterName itself.
	releasingName string
	// markerName writes the marker, and stays open to show that the run continues. It is releasingName if the credential covers no unique name.
	markerName string
	// A read is current if it has every write that was saved before minReadTime. readEntries waits for that.
	minReadTime time.Time
	// minGeneration is set by SkipVersions. A version below it may equal one of the source cluster, so its key is written even if it matches.
	minGeneration uint64
	// checkedNames holds the writer names that the import may open, and retiredNames the retired ones among them.
	checkedNames, retiredNames map[string]bool
	// unfencedNames has the checked names whose last epoch may still save a write, until the import opens them.
	unfencedNames map[string]bool
	// outboxOwners has the owners of the entries that are outbox keys.
	outboxOwners   map[string]bool
	replacesValues bool
	// hasOtherWrites says that a checked entry is no delete. hasFullDisk and hasFullIndex are results of CheckCluster.
	hasOtherWrites, hasFullDisk, hasFullIndex bool
	recovery                                  ring.Recovery
	// displacedOwners maps each name that the import takes keys from to one of those keys.
	displacedOwners map[string]string
	// epochs has the last known epoch of the checked names. Unless IsForced, the import opens a name only at that epoch.
	epochs map[string]uint64
	// checkSlots is a semaphore for the checks of single names.
	checkSlots chan struct{}
	// getAdoptions returns the adoptions by adopted name, as of its first call.
	getAdoptions func(context.Context) (map[string]record.Adoptions, error)
	// slotGrowths is indexed by slot.
	slotGrowths []growth

	writers map[string]func() (*ringkv.Writer, error)
	// entryCount counts the entries since the writers were last closed.
	entryCount int
	// lineages has the Entry.Lineage of each key that is being written, unless that is zero. The client's loop reads it.
	lineages atomic.Pointer[map[string]record.Lineage]
	// acquiringKeys has the keys within acquireBeforeWrite.
	acquiringKeys sync.Map
}

// NewClusterDestination returns a Destination that writes to a cluster.
func NewClusterDestination(config DestinationConfig) Destination {
	return newClusterDestination(config)
}

func newClusterDestination(config DestinationConfig) *clusterDestination {
	config.Identity.Role = cmp.Or(config.Identity.Role, security.RoleOperator)
	releasingName := fmt.Sprintf("%s-%016x", releasingWriterName, rand.Uint64())
	markerName := releasingName + "-marker"
	if !config.Identity.CanUseWriter(releasingName) {
		releasingName, markerName = releasingWriterName, cmp.Or(config.ReleasingName, releasingWriterName)
	}
	created := &clusterDestination{
		releasingName: cmp.Or(config.ReleasingName, releasingName), markerName: markerName, minReadTime: time.Now(), epochs: map[string]uint64{}, checkSlots: make(chan struct{}, admin.MaxConcurrentNameChecks),
		DestinationConfig: config, checkedNames: map[string]bool{}, retiredNames: map[string]bool{}, displacedOwners: map[string]string{},
		unfencedNames: map[string]bool{}, outboxOwners: map[string]bool{}, slotGrowths: make([]growth, ring.SlotCount), writers: map[string]func() (*ringkv.Writer, error){},
	}
	created.reloadAdoptions()
	created.setLineages(nil)
	return created
}

func (d *clusterDestination) getWriterName(entry Entry) string {
	return cmp.Or(entry.Owner, d.releasingName)
}

// prepareWriters precedes the writes of entries. It returns a copy of them without the retired owners.
func (d *clusterDestination) prepareWriters(ctx context.Context, entries []Entry) ([]Entry, error) {
	if len(d.writers) >= maxOpenWriters || d.entryCount >= maxEntriesBeforeReopen {
		if err := d.closeWriters(); err != nil {
			return nil, err
		}
	}
	d.entryCount += len(entries)
	entries, unguardedNames := slices.Clone(entries), map[string]bool{}
	for index := range entries {
		if d.retiredNames[entries[index].Owner] {
			entries[index].removeOwner()
		}
		if name := d.getWriterName(entries[index]); d.writers[name] == nil {
			// A process may have started since CheckCluster, which an open at a known epoch detects. One that was only cut off returns with that epoch.
			if _, isGuarded := d.epochs[name]; !d.IsForced && (!isGuarded || d.unfencedNames[name]) {
				unguardedNames[name] = true
			}
			d.addWriter(ctx, name)
		}
	}
	d.setLineages(entries)
	return entries, d.checkLiveWriters(ctx, unguardedNames)
}

// WriteEntries implements Destination.
func (d *clusterDestination) WriteEntries(ctx context.Context, entries []Entry) error {
	entries, err := d.prepareWriters(ctx, entries)
	if err != nil {
		return err
	}
	var (
		mutex   sync.Mutex
		refused []Entry
	)
	err = d.visitEntries(ctx, entries, func(ctx context.Context, writer *ringkv.Writer, entry Entry) error {
		// An existing key needs an explicit acquisition, and a new one is spared that write.
		err := writeOwnedEntry(ctx, writer, entry)
		refusal, isRefused := errors.AsType[*ringkv.NotOwnerError](err)
		if !isRefused {
			return err
		}
		switch {
		case d.IsForced && d.hasFullDisk && entry.isDelete():
			return takeAndDelete(ctx, writer, entry.Key, ringkv.Force())
		case d.IsForced:
			return d.acquireAndWrite(ctx, writer, entry, ringkv.Force())
		case refusal.Owner == "":
			return d.acquireAndWrite(ctx, writer, entry)
		}
		mutex.Lock()
		defer mutex.Unlock()
		refused = append(refused, entry)
		return nil
	})
	if err != nil || len(refused) == 0 {
		return err
	}
	return d.displaceOwners(ctx, refused)
}

// visitEntries calls visit, concurrently, with each entry and its writer, until one fails or ctx ends. It cancels
// no call that has started, which could leave its key with a name that nobody opens again.
func (d *clusterDestination) visitEntries(ctx context.Context, entries []Entry, visit func(context.Context, *ringkv.Writer, Entry) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	callContext := context.WithoutCancel(ctx)
	for range min(len(entries), maxConcurrentWrites) {
		group.Go(func() error {
			for index := takenCount.Add(1) - 1; index < int64(len(entries)) && groupContext.Err() == nil; index = takenCount.Add(1) - 1 {
				entry := entries[index]
				writer, err := d.writers[d.getWriterName(entry)]()
				if err == nil {
					err = visit(callContext, writer, entry)
				}
				if err != nil {
					return fmt.Errorf("import key %q: %w", entry.Key, err)
				}
			}
			return nil
		})
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// getLease returns the argument of admin.WithToolLease, of which zero is the longest lease.
func (d *clusterDestination) getLease() time.Duration {
	if d.Timeout == 0 {
		return 0
	}
	return max(d.Timeout, time.Duration(min(len(d.checkedNames), maxOpenWriters))*leasePerOpenWriter)
}

// addWriter returns the function that opens name at its first call.
func (d *clusterDestination) addWriter(ctx context.Context, name string) func() (*ringkv.Writer, error) {
	if d.writers[name] == nil {
		delete(d.unfencedNames, name)
		d.writers[name] = sync.OnceValues(func() (*ringkv.Writer, error) { return d.openWriter(ctx, name) })
	}
	return d.writers[name]
}

func (d *clusterDestination) openWriter(ctx context.Context, name string) (*ringkv.Writer, error) {
	maxCachedKeys := max(minCachedKeys, sharedCachedKeys/max(1, len(d.checkedNames)))
	options := []ringkv.WriterOption{
		admin.MarkAsTool, admin.WithToolLease(d.getLease(), len(d.displacedOwners) > 0), ringkv.WithMaxCachedKeys(maxCachedKeys),
		func(options *client.WriterOptions) {
			options.AddsNoFormerOwner, options.DropsFormerOwners, options.GetImportedLineage = d.ReplacesAllKeys, d.ForgetsOwners, d.getLineage
		},
	}
	if d.IsForced {
		return d.Client.OpenWriter(ctx, name, options...)
	}
	epoch, isKnown := d.epochs[name]
	// After such a recovery, every earlier process has ended, and the guard below detects a later one.
	if isKnown && !d.recovery.RefusesEpoch(epoch) {
		options = append(options, ringkv.IfEpoch(epoch))
	}
	var opened *ringkv.Writer
	open := func(ctx context.Context, guard admin.WriterOption) (err error) {
		opened, err = d.Client.OpenWriter(ctx, name, append(options, guard)...)
		return err
	}
	// IfEpoch alone would fence another tool, and covers no new or adopted name.
	err := open(ctx, admin.IfCheckedEpoch(epoch))
	if admin.IsPreempted(err) {
		d.checkSlots <- struct{}{}
		defer func() { <-d.checkSlots }()
		err = d.Admin.OpenFreeName(ctx, name, time.Time{}, open)
	}
	return opened, err
}

func (d *clusterDestination) closeWriters() error {
	var errs []error
	for name, getWriter := range d.writers {
		if name == d.markerName && name != d.releasingName {
			continue
		}
		delete(d.writers, name)
		writer, err := getWriter()
		if err == nil {
			d.epochs[name], err = writer.Epoch(), writer.Close()
		}
		errs = append(errs, err)
	}
	d.entryCount = 0
	return errors.Join(errs...)
}

// isDelete reports whether e leaves its key with neither a value nor an owner.
func (e *Entry) isDelete() bool { return e.IsAbsent && e.Owner == "" && !e.keepsValue }

func takeAndDelete(ctx context.Context, writer *ringkv.Writer, key string, options ...ringkv.AcquireOption) error {
	return client.GetTarget(writer).TakeAndDelete(ctx, key, options...)
}

func (d *clusterDestination) acquireAndWrite(ctx context.Context, writer *ringkv.Writer, entry Entry, options ...ringkv.AcquireOption) error {
	if entry.isDelete() && len(options) == 0 {
		return takeAndDelete(ctx, writer, entry.Key)
	}
	if _, err := d.acquireBeforeWrite(ctx, writer, entry.Key, options...); err != nil {
		return err
	}
	return writeOwnedEntry(ctx, writer, entry)
}

func writeOwnedEntry(ctx context.Context, writer *ringkv.Writer, entry Entry) (err error) {
	var options []ringkv.PutOption
	if entry.TTL > 0 {
		options = append(options, ringkv.TTL(entry.TTL))
	}
	switch {
	case entry.IsAbsent:
		err = writeAbsentEntry(ctx, writer, entry)
	case entry.Owner == "":
		_, err = PutReleased(ctx, writer, entry.Key, entry.Value, options...)
	default:
		_, err = writer.Put(ctx, entry.Key, entry.Value, options...)
	}
	return err
}

// writeAbsentEntry gives the key of entry to entry.Owner. With entry.keepsValue, a value that was saved after omitSurplusKeys stays.
func writeAbsentEntry(ctx context.Context, writer *ringkv.Writer, entry Entry) (err error) {
	if entry.keepsValue {
		_, err = writer.Delete(ctx, entry.Key, ringkv.IfAbsent())
	} else {
		_, err = writer.Delete(ctx, entry.Key)
	}
	switch hasValue := errors.Is(err, ringkv.ErrExists); {
	case hasValue && entry.Owner == "":
		// The import may have acquired the key.
		if _, err = writer.Release(ctx, entry.Key, nil); errors.Is(err, ringkv.ErrNotOwner) {
			return nil
		}
	case hasValue:
		return nil
	case err == nil && entry.Owner != "":
		_, err = writer.Acquire(ctx, entry.Key)
	}
	return err
}

// PutReleased writes value and releases key. Unlike Writer.Release, it also replaces an ephemeral value that writer owns.
func PutReleased(ctx context.Context, writer *ringkv.Writer, key string, value []byte, options ...ringkv.PutOption) (ringkv.Version, error) {
	if value == nil {
		value = []byte{} // Release keeps the stored value if given nil.
	}
	version, err := writer.Release(ctx, key, value, options...)
	if !errors.Is(err, ringkv.ErrInvalid) {
		return version, err
	}
	if version, err = writer.Put(ctx, key, value, options...); err != nil {
		return version, err
	}
	return writer.Release(ctx, key, nil)
}
