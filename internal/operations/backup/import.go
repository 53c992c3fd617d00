package backup

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"time"
)

// Destination stores the entries of an import.
type Destination interface {
	// CheckEntries returns an error if WriteEntries would refuse entries. It changes nothing.
	CheckEntries(ctx context.Context, entries []Entry) error
	// CheckCluster returns an error if the cluster cannot take all the checked entries.
	// Its duration may grow with the number of writer names, so it applies its own timeouts.
	CheckCluster(ctx context.Context) error
	// FilterUnsavedEntries returns the entries that it cannot show to be stored as they are.
	// A TTL counts as stored if it has run for at most maxAge.
	FilterUnsavedEntries(ctx context.Context, entries []Entry, maxAge time.Duration) ([]Entry, error)
	// ListChanges returns, in key order, what WriteEntries would change.
	ListChanges(ctx context.Context, entries []Entry) ([]Change, error)
	// ScanKeys yields the keys under prefix that have a value. It sees every write that was saved before the call.
	ScanKeys(ctx context.Context, prefix string) iter.Seq2[string, error]
	// WriteEntries returns once all entries are saved. Repeating it is harmless.
	WriteEntries(ctx context.Context, entries []Entry) error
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

// pageSource is what an import reads, twice.
type pageSource struct {
	// name starts the errors of the checks.
	name string
	// visitPages passes pages of entries to visit, each with how much of size is read after it.
	visitPages func(ctx context.Context, visit func(entries []Entry, offset int64) error) error
	size       int64
	// mayBeSaved reports whether the destination may have the page that ends at offset, with TTLs that have run for up to maxAge.
	mayBeSaved func(offset int64) (isPossible bool, maxAge time.Duration)
	// onSaved follows the write of the page that ends at offset.
	onSaved func(offset int64) error
	// isEmptinessMeant says that a prefix without a key in the source is no mistake, so that its surplus keys are deleted.
	isEmptinessMeant bool
}

// visitSelectedEntries passes the selected entries of each page to visit, and as unsaved the subset that the destination lacks.
func (s pageSource) visitSelectedEntries(
	ctx context.Context, config ImportConfig, visit func(ctx context.Context, entries, unsaved []Entry, offset int64) error,
) error {
	return s.visitPages(ctx, func(entries []Entry, offset int64) error {
		entries = slices.DeleteFunc(entries, func(entry Entry) bool { return !strings.HasPrefix(entry.Key, config.Prefix) })
		for index := 0; config.IsReleased && index < len(entries); index++ {
			entries[index].Owner = ""
		}
		return runWithTimeout(ctx, config.PageTimeout, func(ctx context.Context) (err error) {
			unsaved := entries
			if isPossible, maxAge := s.mayBeSaved(offset); isPossible {
				if unsaved, err = config.Destination.FilterUnsavedEntries(ctx, entries, maxAge); err != nil {
					return err
				}
			}
			return visit(ctx, entries, unsaved, offset)
		})
	})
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
func importPages(ctx context.Context, config ImportConfig, source pageSource) (summary Summary, err error) {
	surplus := surplusFinder{config: config}
	err = source.visitSelectedEntries(ctx, config, func(ctx context.Context, entries, unsaved []Entry, offset int64) error {
		defer config.OnProgress(offset, 2*source.size)
		summary.KeyCount += uint64(len(entries))
		surplus.addBackupEntries(entries)
		return config.checkEntries(ctx, unsaved)
	})
	// Otherwise a prefix without a key is refused below, so that a wrong file or prefix deletes nothing.
	var surplusCount uint64
	if err == nil && (summary.KeyCount > 0 || source.isEmptinessMeant) {
		err = surplus.checkSurplus(ctx, func(ctx context.Context, deletes []Entry) error {
			surplusCount += uint64(len(deletes))
			return config.checkEntries(ctx, deletes)
		})
	}
	if err == nil {
		err = checkBeforeWrites(ctx, config.Destination, config.Prefix, summary.KeyCount+surplusCount)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was changed", source.name, err)
	}
	if config.OnChange != nil {
		return summary, nil
	}
	// The deletes come first, so that an interruption cannot leave a purchase both refunded and delivered.
	if summary.DeletedKeyCount, err = surplus.deleteSurplus(ctx); err != nil {
		return Summary{}, err
	}
	err = source.visitSelectedEntries(ctx, config, func(ctx context.Context, entries, unsaved []Entry, offset int64) error {
		defer config.OnProgress(source.size+offset, 2*source.size)
		if summary.ResumedKeyCount += uint64(len(entries) - len(unsaved)); len(unsaved) == 0 {
			return nil
		}
		if err := config.Destination.WriteEntries(ctx, unsaved); err != nil {
			return err
		}
		return source.onSaved(offset)
	})
	if err != nil {
		return Summary{}, err
	}
	return summary, surplus.verifyResult(ctx)
}

// checkBeforeWrites makes the last checks, once destination has checked the keyCount keys under prefix.
func checkBeforeWrites(ctx context.Context, destination Destination, prefix string, keyCount uint64) error {
	if keyCount == 0 && prefix != "" {
		return fmt.Errorf("no key starts with %q", prefix)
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
