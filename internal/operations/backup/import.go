package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/archive"
)

// ErrIncomplete marks the failure of an import that may have changed keys.
var ErrIncomplete = errors.New("keys may have been changed, so repeat the command")

// Destination stores the entries of an import.
type Destination interface {
	// RecordOwners must see every selected entry, also one that is stored already, before CheckCluster.
	RecordOwners(entries []Entry)
	// CheckEntries returns an error if WriteEntries would refuse entries. It changes nothing.
	CheckEntries(ctx context.Context, entries []Entry) error
	// ReplacesValues reports whether a checked entry replaces a different value.
	ReplacesValues() bool
	// CheckCluster returns an error if the cluster cannot take all the checked entries.
	// Its duration may grow with the number of writer names, so it applies its own timeouts, as the next four do.
	CheckCluster(ctx context.Context) error
	// SkipVersions follows CheckCluster. No later version or writer epoch equals one of the cluster with sourceClusterID.
	SkipVersions(ctx context.Context, sourceClusterID uint64) error
	// FenceWriters follows CheckCluster. It ends every earlier epoch of the owners' names.
	FenceWriters(ctx context.Context) error
	// SettleWrites returns once each earlier write is saved or never will be. Later reads of the destination show the saved ones.
	SettleWrites(ctx context.Context) error
	// ListMarkers returns the saved markers, or none if the destination may not write markers.
	ListMarkers(ctx context.Context) ([]Marker, error)
	// HasRunStopped reports whether the process that has saved marker no longer runs. It applies its own timeouts.
	HasRunStopped(ctx context.Context, marker Marker) (bool, error)
	// WriteMarker precedes the first write, and DeleteMarker follows the last.
	WriteMarker(ctx context.Context, marker Marker) error
	DeleteMarker(ctx context.Context, key string) error
	// DeliverMessages follows the last write. It delivers the outbox entries that were written without an owner.
	DeliverMessages(ctx context.Context) error
	// FilterUnsavedEntries returns the entries that it cannot show to be stored as they are.
	// A TTL counts as stored if it has run for at most maxAge.
	FilterUnsavedEntries(ctx context.Context, entries []Entry, maxAge time.Duration) ([]Entry, error)
	// VerifyEntries returns an error if a key differs from its entry, which was stored at most maxAge ago and may have expired.
	VerifyEntries(ctx context.Context, entries []Entry, maxAge time.Duration) error
	// ListChanges returns, in key order, what WriteEntries would change.
	ListChanges(ctx context.Context, entries []Entry) ([]Change, error)
	// ScanKeys yields the keys under prefix that have a value or an owner. It sees every write that was saved before the call.
	ScanKeys(ctx context.Context, prefix string) iter.Seq2[ringkv.Item, error]
	// WriteEntries returns once all entries are saved. Repeating it is harmless.
	WriteEntries(ctx context.Context, entries []Entry) error
	// CheckTombstones is CheckEntries for WriteTombstones.
	CheckTombstones(ctx context.Context, tombstones []Entry) error
	// WriteTombstones adds the former owners of tombstones to their keys. It leaves a key that has a value or an owner unchanged.
	WriteTombstones(ctx context.Context, tombstones []Entry) error
}

// ImportConfig configures Import.
type ImportConfig struct {
	// Path is the path of a file, or the URL of an object in a bucket.
	Path string
	// Cluster identifies the destination. An import resumes only into the same one.
	Cluster     Header
	Destination Destination
	// Prefix selects the keys to import.
	Prefix string
	// IsReleased removes the owner from every entry.
	IsReleased bool
	Surplus    SurplusPolicy
	// AcceptedClusterID is another cluster whose keys may replace all keys under Prefix.
	AcceptedClusterID uint64
	// AcceptsUnfinished accepts a source from within an unfinished import.
	AcceptsUnfinished bool
	// OnChange, if set, makes the import a dry run, which passes it each change and writes nothing.
	OnChange func(Change)
	// MaxResumeAge is the time after its last progress within which an import is continued.
	MaxResumeAge time.Duration
	// PageTimeout bounds the time to check or write one page, unless it is zero.
	PageTimeout time.Duration
	Logger      *slog.Logger
	// OnProgress is called with how much of two passes over the source is done.
	OnProgress func(done, total int64)
}

// pageSource is what an import reads, up to four times.
type pageSource struct {
	// name starts the errors of the checks.
	name string
	// clusterID identifies the cluster that the entries come from.
	clusterID uint64
	// getID, unless nil, tells the source from the others of that cluster. It is valid once visitPages has returned.
	getID func() string
	// visitPages passes pages of entries to visit, each with how much of size is read after it.
	visitPages func(ctx context.Context, visit func(entries []Entry, offset int64) error) error
	size       int64
	// mayBeSaved reports whether the destination may have the page that ends at offset, with TTLs that have run for up to maxAge.
	mayBeSaved func(offset int64) (isPossible bool, maxAge time.Duration)
	// onSaved follows the write of the page that ends at offset.
	onSaved func(offset int64) error
	// isEmptinessMeant says that a prefix without a key in the source is no mistake, so that its surplus keys are deleted.
	isEmptinessMeant bool
	// isPartial says that the source is no cut of a whole cluster. A marker is then an ordinary key.
	isPartial bool
	// isResumed says that an interrupted run has saved some pages.
	isResumed bool
	// keepsAbsentKeys leaves a surplus key without a value to its owner.
	keepsAbsentKeys bool
}

func (s pageSource) formatID() string {
	if s.getID == nil {
		return ""
	}
	return fmt.Sprintf("%s of cluster %d", s.getID(), s.clusterID)
}

// visitSelectedEntries passes the selected entries of each page to visit, after it has passed any tombstones to visitTombstones, which may be nil.
func (s pageSource) visitSelectedEntries(
	ctx context.Context, config ImportConfig, visitTombstones func(Destination, context.Context, []Entry) error,
	visit func(ctx context.Context, entries []Entry, offset int64) error,
) error {
	return s.visitPages(ctx, func(entries []Entry, offset int64) error {
		for index := 0; !s.isPartial && index < len(entries); index++ {
			if err := config.checkMarker(entries[index]); err != nil {
				return err
			}
		}
		entries = slices.DeleteFunc(entries, func(entry Entry) bool {
			// An export of release 0.5 does not omit archive.LastCutKey.
			return !strings.HasPrefix(entry.Key, config.Prefix) || entry.Key == archive.LastCutKey || !s.isPartial && isMarkerKey(entry.Key)
		})
		entries, tombstones := splitTombstones(entries)
		for index := range entries {
			entry := &entries[index]
			// An absent entry of a recovery's file is a delete.
			if entry.keepsValue = entry.IsAbsent && !s.isPartial && config.Surplus != DeleteSurplus; config.IsReleased {
				entry.removeOwner()
			}
		}
		return runWithTimeout(ctx, config.PageTimeout, func(ctx context.Context) error {
			if len(tombstones) > 0 && visitTombstones != nil {
				if err := visitTombstones(config.Destination, ctx, tombstones); err != nil {
					return err
				}
			}
			return visit(ctx, entries, offset)
		})
	})
}

// filterUnsavedEntries returns the subset of entries, of the page that ends at offset, that destination lacks.
func (s pageSource) filterUnsavedEntries(ctx context.Context, destination Destination, entries []Entry, offset int64) ([]Entry, error) {
	if isPossible, maxAge := s.mayBeSaved(offset); isPossible {
		return destination.FilterUnsavedEntries(ctx, entries, maxAge)
	}
	return entries, nil
}

// checkSourceCluster keeps a wrong --cluster from replacing the keys under the prefix.
func (s pageSource) checkSourceCluster(ctx context.Context, config ImportConfig, description string) error {
	if s.clusterID == config.Cluster.ClusterID || s.clusterID == config.AcceptedClusterID {
		return nil
	}
	for item, err := range config.Destination.ScanKeys(ctx, config.Prefix) {
		if err != nil {
			return err
		}
		if item.Found && !isReservedKey(item.Key, config.Prefix) {
			return fmt.Errorf("%s is of cluster %d, not of cluster %d, which has keys under %q: --from-cluster %[2]d overwrites and deletes them",
				description, s.clusterID, config.Cluster.ClusterID, config.Prefix)
		}
	}
	return nil
}

// checkEntries also reports the changes of a dry run.
func (c ImportConfig) checkEntries(ctx context.Context, entries []Entry) error {
	if c.OnChange != nil {
		changes, err := c.Destination.ListChanges(ctx, entries)
		if err != nil {
			return err
		}
		for _, change := range changes {
			c.OnChange(change)
		}
	}
	return c.Destination.CheckEntries(ctx, entries)
}

// importPages checks all entries of source against the destination, and only then writes them.
//
// A comparison counts only once no earlier writer can change the key. For example, a zone's last put has reached one node, which is
// down. The key equals its entry, but that node would save the put at its return. So the writes follow the fences and SettleWrites.
func importPages(ctx context.Context, config ImportConfig, source pageSource) (summary Summary, err error) {
	surplus := &surplusFinder{config: config, includesAbsentKeys: config.Surplus == DeleteSurplus && !source.keepsAbsentKeys}
	summary.KeyCount, err = checkPages(ctx, config, source, surplus)
	if err == nil && config.OnChange == nil && source.clusterID != config.Cluster.ClusterID {
		err = config.Destination.SkipVersions(ctx, source.clusterID)
	}
	// A write of every selected key supersedes its pending records.
	if err == nil && config.OnChange == nil && (surplus.isExact() || source.isResumed) {
		if err = config.Destination.FenceWriters(ctx); err == nil {
			err = config.Destination.SettleWrites(ctx)
		}
	}
	run := markedRun{
		Marker: newMarker(config.Prefix, source.formatID(), config.Surplus == DeleteSurplus), isExact: surplus.isExact(),
		destination: config.Destination, timeout: config.PageTimeout, logger: config.Logger,
	}
	// An earlier attempt may have stopped after its last delete.
	if errors.Is(err, errEmptyPrefix) && source.isEmptinessMeant && config.OnChange == nil {
		err = errors.Join(err, run.deleteCompletedMarkers(ctx))
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was changed", source.name, err)
	}
	if config.OnChange != nil {
		return summary, nil
	}
	err = run.execute(ctx, func() (err error) {
		// The deletes come first, so that an interruption cannot leave a purchase both refunded and delivered.
		if summary.DeletedKeyCount, err = surplus.deleteSurplus(ctx); err == nil {
			summary.ResumedKeyCount, err = writePages(ctx, config, source)
		}
		if err == nil && surplus.isExact() {
			err = verifyPages(ctx, config, source, surplus)
		}
		if err == nil {
			err = config.Destination.DeliverMessages(ctx)
		}
		return err
	})
	if err != nil {
		return Summary{}, fmt.Errorf("%w; %w", err, ErrIncomplete)
	}
	return summary, nil
}

// checkPages returns the number of selected entries, or the reason to refuse them.
func checkPages(ctx context.Context, config ImportConfig, source pageSource, surplus *surplusFinder) (keyCount uint64, err error) {
	err = source.visitSelectedEntries(ctx, config, Destination.CheckTombstones, func(ctx context.Context, entries []Entry, offset int64) error {
		defer config.OnProgress(offset, 2*source.size)
		keyCount += uint64(len(entries))
		surplus.addBackupEntries(entries)
		config.Destination.RecordOwners(entries)
		entries, err := omitSurplusKeys(ctx, config.Destination, entries)
		if err == nil {
			entries, err = source.filterUnsavedEntries(ctx, config.Destination, entries, offset)
		}
		if err != nil {
			return err
		}
		return config.checkEntries(ctx, entries)
	})
	if err == nil && config.Surplus == RefuseSurplusOfRollback && config.Destination.ReplacesValues() {
		// A pass of its own spares an import into an empty cluster the memory.
		surplus.config.Surplus = RefuseSurplus
		err = source.visitSelectedEntries(ctx, config, nil, func(_ context.Context, entries []Entry, _ int64) error {
			surplus.addBackupEntries(entries)
			return nil
		})
	}
	switch {
	case err != nil:
		return 0, err
	// A wrong file or prefix must delete nothing.
	case keyCount == 0 && !source.isEmptinessMeant && (config.Prefix != "" || surplus.isExact()):
		return 0, newEmptyPrefixError(config.Prefix)
	}
	var surplusCount uint64
	err = surplus.checkSurplus(ctx, func(ctx context.Context, deletes []Entry) error {
		surplusCount += uint64(len(deletes))
		return config.checkEntries(ctx, deletes)
	})
	if err != nil {
		return 0, err
	}
	return keyCount, checkBeforeWrites(ctx, config.Destination, config.Prefix, keyCount+surplusCount)
}

// writePages writes the entries that the destination lacks, and returns the number of the others.
func writePages(ctx context.Context, config ImportConfig, source pageSource) (unchangedCount uint64, err error) {
	err = source.visitSelectedEntries(ctx, config, Destination.WriteTombstones, func(ctx context.Context, entries []Entry, offset int64) error {
		defer config.OnProgress(source.size+offset, 2*source.size)
		entries, err := omitSurplusKeys(ctx, config.Destination, entries)
		if err != nil {
			return err
		}
		unsaved, err := source.filterUnsavedEntries(ctx, config.Destination, entries, offset)
		if unchangedCount += uint64(len(entries) - len(unsaved)); err != nil || len(unsaved) == 0 {
			return err
		}
		if err := config.Destination.WriteEntries(ctx, unsaved); err != nil {
			return err
		}
		return source.onSaved(offset)
	})
	return unchangedCount, err
}

// verifyPages finds the writes of what no fence stops: a sender, a conditional write, or a writer that has opened since.
func verifyPages(ctx context.Context, config ImportConfig, source pageSource, surplus *surplusFinder) error {
	if err := config.Destination.SettleWrites(ctx); err != nil {
		return err
	}
	err := source.visitSelectedEntries(ctx, config, nil, func(ctx context.Context, entries []Entry, offset int64) error {
		_, maxAge := source.mayBeSaved(offset)
		return config.Destination.VerifyEntries(ctx, entries, maxAge)
	})
	if err != nil {
		return err
	}
	return surplus.requireNoSurplus(ctx, "a writer or a sender has created them meanwhile: stop it; an import then needs --exact")
}

var errEmptyPrefix = errors.New("no key starts with")

func newEmptyPrefixError(prefix string) error { return fmt.Errorf("%w %q", errEmptyPrefix, prefix) }

// checkBeforeWrites makes the last checks, once destination has checked the keyCount keys under prefix.
func checkBeforeWrites(ctx context.Context, destination Destination, prefix string, keyCount uint64) error {
	if keyCount == 0 && prefix != "" {
		return newEmptyPrefixError(prefix)
	}
	return destination.CheckCluster(ctx)
}

// runWithTimeout calls run with a context that ends after timeout, unless that is zero.
func runWithTimeout(ctx context.Context, timeout time.Duration, run func(context.Context) error) error {
	if timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	return run(ctx)
}
