package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

const (
	// PartialSuffix ends the name of an export that is not complete.
	PartialSuffix = ".partial"
	// maxCutCount limits how often one export starts over because nodes have lost its cut.
	maxCutCount = 4
)

// Source takes and reads consistent cuts of a cluster, one at a time.
type Source interface {
	// TakeCut selects a new cut, and returns its ID.
	TakeCut(ctx context.Context) (id uint64, err error)
	// ResumeCut selects the cut with id, and fails if that cannot be read any more.
	ResumeCut(ctx context.Context, id uint64) error
	// ReadCut passes the pages that cover intervals to writePage, concurrently. It may fail with cut.ErrLost.
	ReadCut(ctx context.Context, intervals []wire.ScanInterval, writePage func(cut.Page) error) error
	// DiscardCut frees the selected cut.
	DiscardCut(ctx context.Context)
}

// Summary describes a finished export or import.
type Summary struct {
	KeyCount uint64
	// ResumedKeyCount is the part of KeyCount that an interrupted run had done.
	ResumedKeyCount uint64
	// DeletedKeyCount counts the keys that an import has deleted because the backup lacks them.
	DeletedKeyCount uint64
	// HasEarlierCut says that an export has the instant of an interrupted run, which may have written no key.
	HasEarlierCut bool
	FileBytes     int64
}

// ExportConfig configures Export.
type ExportConfig struct {
	Path   string
	Header Header
	Source Source
	// MaxResumeAge is the time after its last write within which a partial file is continued.
	MaxResumeAge time.Duration
	Logger       *slog.Logger
	// OnProgress is called with the number of exported slots, by one goroutine at a time.
	OnProgress func(slotCount int64)
}

// exportState is a valid prefix of a partial file. The zero exportState is an empty file.
type exportState struct {
	fileState
	cutID uint64
	// intervals holds the scan interval of each page.
	intervals []wire.ScanInterval
}

// Export writes a consistent cut of the cluster to config.Path. It writes to the path with
// PartialSuffix, continues a recent such file if the cluster still has its cut, and renames
// it when it is complete and durable.
func Export(ctx context.Context, config ExportConfig) (Summary, error) {
	if err := checkReplaceable(config.Path, config.Header.ClusterID); err != nil && !errors.Is(err, os.ErrNotExist) {
		return Summary{}, err
	}
	file, err := openPartialFile(config.Path + PartialSuffix)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // Sync has reported any write error.
	state, err := resumeExport(ctx, config, file)
	if err != nil {
		return Summary{}, err
	}
	for cutCount := 1; ; cutCount++ {
		summary, err := exportCut(ctx, config, file, state)
		switch {
		case err == nil:
			config.Source.DiscardCut(ctx)
			return summary, publishFile(file, config.Path, file.Sync)
		case errors.Is(err, cut.ErrLost) && cutCount < maxCutCount:
			config.Logger.Warn("starting over with a new cut", "error", err)
			config.Source.DiscardCut(ctx)
			state = exportState{}
		case summary.KeyCount == 0 || errors.Is(err, cut.ErrLost) || errors.Is(err, errSyncFailed):
			config.Source.DiscardCut(context.WithoutCancel(ctx))
			return Summary{}, errors.Join(err, os.Remove(file.Name()))
		default:
			return Summary{}, err
		}
	}
}

// resumeExport returns the part of file that can be kept, and selects its cut.
func resumeExport(ctx context.Context, config ExportConfig, file *os.File) (state exportState, err error) {
	input, err := newDecoder(file)
	if err == nil && (input.header != config.Header || input.version != formatVersion) {
		return exportState{}, nil
	}
	if err == nil {
		isRecentEnough := isRecent(file.Name(), config.MaxResumeAge)
		// Selecting the cut first keeps it from expiring while a large file is read.
		if resumeErr := config.Source.ResumeCut(ctx, input.cutID); errors.Is(resumeErr, admin.ErrAdoptionsUnknown) {
			return exportState{}, resumeErr
		} else if resumeErr != nil || !isRecentEnough {
			config.Logger.Warn("starting over: the interrupted export is too old, or the nodes no longer have its cut")
			config.Source.DiscardCut(ctx)
			return exportState{}, ctx.Err()
		}
		state = exportState{fileState: input.fileState, cutID: input.cutID}
	}
	for err == nil {
		var valid page
		if valid, err = input.readPage(); err == nil {
			state.fileState, state.intervals = input.fileState, append(state.intervals, valid.interval)
			err = ctx.Err()
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, ErrDamaged) || errors.Is(err, ErrFormat) {
		err = nil
	}
	return state, err
}

// exportCut completes file after state, with a new cut if state has none. Its summary describes the file even after an error.
func exportCut(ctx context.Context, config ExportConfig, file *os.File, state exportState) (summary Summary, err error) {
	summary.KeyCount, summary.ResumedKeyCount, summary.HasEarlierCut = state.entryCount, state.entryCount, state.cutID != 0
	if state.cutID == 0 {
		if state.cutID, err = config.Source.TakeCut(ctx); err != nil {
			return summary, fmt.Errorf("take a cut: %w", err)
		}
	}
	if err := file.Truncate(state.offset); err != nil {
		return summary, err
	}
	summary.KeyCount, summary.FileBytes, err = writeCut(ctx, config, &syncingWriter{output: io.NewOffsetWriter(file, state.offset), syncFile: file.Sync}, state)
	return summary, err
}

// writeCut writes what follows state to file, and returns the totals of the backup, also after an error.
func writeCut(ctx context.Context, config ExportConfig, file io.Writer, state exportState) (keyCount uint64, fileBytes int64, err error) {
	output, err := newEncoder(file, state.fileState)
	if err == nil && state.offset == 0 {
		err = output.writeHeader(config.Header, state.cutID)
	}
	if err != nil {
		return state.entryCount, state.offset, err
	}
	missing, slotCount := cut.ListMissingIntervals(state.intervals), int64(ring.SlotCount)
	for _, interval := range missing {
		slotCount -= int64(interval.End.Slot - interval.Start.Slot)
	}
	var progressMutex sync.Mutex
	err = config.Source.ReadCut(ctx, missing, func(read cut.Page) error {
		err := writeCutPage(output, read)
		progressMutex.Lock()
		defer progressMutex.Unlock()
		slotCount += int64(read.Interval.End.Slot - read.Interval.Start.Slot)
		config.OnProgress(slotCount)
		return err
	})
	if err == nil {
		err = output.writeTrailer()
	}
	return output.entryCount, output.offset, err
}

// writeCutPage splits read into pages of bounded decompressed size.
func writeCutPage(output *encoder, read cut.Page) error {
	pages := pageBuilder{output: output, next: page{interval: read.Interval}}
	for _, stored := range read.Records {
		if err := pages.addRecord(stored); err != nil {
			return err
		}
	}
	return pages.endPage(read.Interval.End)
}

func convertRecord(saved record.Record) (Entry, error) {
	entry := Entry{Key: saved.Key, Owner: saved.Owner.Name, IsAbsent: saved.Deleted, TTL: saved.Expiry.TTL}
	if saved.Deleted {
		return entry, nil
	}
	if checksum := record.ComputeChecksum(saved.Value); checksum != saved.Checksum {
		return entry, fmt.Errorf("the value has checksum %08x, expected %08x", checksum, saved.Checksum)
	}
	var err error
	entry.Value, err = record.DecompressValue(saved.Header, saved.Value)
	return entry, err
}
