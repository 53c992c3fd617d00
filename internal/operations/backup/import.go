package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// ProgressSuffix ends the name of the file in which an import records its progress.
const ProgressSuffix = ".progress"

// Destination stores the entries of an import.
type Destination interface {
	// CheckEntries returns an error if WriteEntries would refuse entries. It changes nothing.
	CheckEntries(ctx context.Context, entries []Entry) error
	// CheckCluster returns an error if the cluster cannot take all the checked entries.
	// Its duration may grow with the number of writer names, so it applies its own timeouts.
	CheckCluster(ctx context.Context) error
	// FilterUnsavedEntries returns those of entries that it cannot show to be stored as they are.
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
	// OnProgress is called with the bytes read so far, in two passes over the file.
	OnProgress func(readBytes, totalBytes int64)
}

// importProgress says how much of which file is saved in which cluster.
type importProgress struct {
	Cluster      Header
	FileChecksum uint32
	Prefix       []byte
	IsReleased   bool
	Offset       int64
	// StartTime is that of the first run.
	StartTime time.Time
}

// Import checks the whole file at config.Path, and all its entries against the destination, and only then writes its entries.
// It records its progress beside the file. If it is run again soon, it writes the entries before that point only where the destination differs.
func Import(ctx context.Context, config ImportConfig) (Summary, error) {
	if err := checkRegularFile(config.Path); err != nil {
		return Summary{}, err
	}
	file, err := os.Open(config.Path)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	info, err := file.Stat()
	if err != nil {
		return Summary{}, err
	}
	summary := Summary{FileBytes: info.Size()}
	progress := progressFile{
		importProgress: importProgress{Cluster: config.Cluster, Prefix: []byte(config.Prefix), IsReleased: config.IsReleased, StartTime: time.Now()},
		path:           config.Path + ProgressSuffix, logger: config.Logger,
	}
	// The check reports a file that is damaged.
	if isRecent(progress.path, config.MaxResumeAge) {
		if read, err := visitPages(ctx, config, file, info.Size(), func(context.Context, []Entry, fileState) error { return nil }); err == nil {
			progress.FileChecksum = read.checksum
			progress.load()
		}
	}
	// The keys before the interruption may have been written since. Those that were not need no space.
	filterUnsaved := func(ctx context.Context, entries []Entry, state fileState) ([]Entry, error) {
		if state.offset > progress.Offset {
			return entries, nil
		}
		return config.Destination.FilterUnsavedEntries(ctx, entries, time.Since(progress.StartTime))
	}
	checkEntries := func(ctx context.Context, entries []Entry) error {
		if config.OnChange != nil {
			changes, err := config.Destination.ListChanges(ctx, entries)
			if err != nil {
				return err
			}
			for _, change := range changes {
				config.OnChange(change)
			}
		}
		return config.Destination.CheckEntries(ctx, entries)
	}
	surplus := surplusFinder{config: config}
	checked, err := visitPages(ctx, config, file, info.Size(), func(ctx context.Context, entries []Entry, state fileState) error {
		defer config.OnProgress(state.offset, 2*info.Size())
		summary.KeyCount += uint64(len(entries))
		surplus.addBackupEntries(entries)
		unsaved, err := filterUnsaved(ctx, entries, state)
		if err != nil {
			return err
		}
		return checkEntries(ctx, unsaved)
	})
	// A prefix without a key in the backup is refused below, so that a wrong file or prefix deletes nothing.
	if err == nil && summary.KeyCount > 0 {
		err = surplus.checkSurplus(ctx, checkEntries)
	}
	if err == nil {
		err = checkBeforeWrites(ctx, config.Destination, config.Prefix, summary.KeyCount)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was imported", config.Path, err)
	}
	if config.OnChange != nil {
		return summary, nil
	}
	// The deletes come first, so that an interruption cannot leave a purchase both refunded and delivered.
	if summary.DeletedKeyCount, err = surplus.deleteSurplus(ctx); err != nil {
		return Summary{}, err
	}
	progress.FileChecksum = checked.checksum
	_, err = visitPages(ctx, config, file, info.Size(), func(ctx context.Context, entries []Entry, state fileState) error {
		defer config.OnProgress(info.Size()+state.offset, 2*info.Size())
		unsaved, err := filterUnsaved(ctx, entries, state)
		if summary.ResumedKeyCount += uint64(len(entries) - len(unsaved)); err != nil || len(unsaved) == 0 {
			return err
		}
		if err := config.Destination.WriteEntries(ctx, unsaved); err != nil {
			return err
		}
		return progress.save(state.offset)
	})
	if err != nil {
		return Summary{}, err
	}
	return summary, errors.Join(surplus.verifyResult(ctx), progress.remove())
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

// visitPages calls visit with the selected entries of each page and the state after it, and returns the last state.
func visitPages(
	ctx context.Context, config ImportConfig, file io.ReaderAt, fileBytes int64, visit func(context.Context, []Entry, fileState) error,
) (fileState, error) {
	input, err := newDecoder(io.NewSectionReader(file, 0, fileBytes))
	if err != nil {
		return fileState{}, err
	}
	for ctx.Err() == nil {
		current, err := input.readPage()
		if errors.Is(err, io.EOF) {
			return input.fileState, nil
		}
		if err == nil {
			selected := slices.DeleteFunc(current.entries, func(entry Entry) bool { return !strings.HasPrefix(entry.Key, config.Prefix) })
			for index := 0; config.IsReleased && index < len(selected); index++ {
				selected[index].Owner = ""
			}
			err = runWithTimeout(ctx, config.PageTimeout, func(ctx context.Context) error { return visit(ctx, selected, input.fileState) })
		}
		if err != nil {
			return fileState{}, err
		}
	}
	return fileState{}, ctx.Err()
}

// progressFile persists an importProgress if its directory is writable.
type progressFile struct {
	importProgress
	path       string
	logger     *slog.Logger
	isDisabled bool
}

// load starts from the stored offset if the stored file, cluster and options match those of p.
func (p *progressFile) load() {
	stored := importProgress{StartTime: p.StartTime}
	if data, err := os.ReadFile(p.path); err != nil || json.Unmarshal(data, &stored) != nil {
		return
	}
	if stored.Cluster == p.Cluster && stored.FileChecksum == p.FileChecksum && bytes.Equal(stored.Prefix, p.Prefix) && stored.IsReleased == p.IsReleased {
		p.Offset, p.StartTime = stored.Offset, stored.StartTime
	}
}

func (p *progressFile) save(offset int64) error {
	if p.isDisabled {
		return nil
	}
	p.Offset = max(p.Offset, offset)
	data, err := json.Marshal(p.importProgress)
	if err != nil {
		return err
	}
	if err := vfs.ReplaceFile(p.path, data); err != nil {
		p.isDisabled = true
		p.logger.Warn("cannot record progress; an interrupted import repeats its writes", "error", err)
	}
	return nil
}

func (p *progressFile) remove() error {
	if err := os.Remove(p.path); err != nil && !errors.Is(err, os.ErrNotExist) && !p.isDisabled {
		return err
	}
	return nil
}
