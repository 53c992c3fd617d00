package backup

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// PartialSuffix ends the name of an export that is not complete.
const PartialSuffix = ".partial"

// Source takes and reads the consistent cuts of one export, one at a time. admin.CutReader implements it.
type Source interface {
	// TakeCut selects a new cut, for the round that continues from base.
	TakeCut(ctx context.Context, base cut.Round) (admin.ExportRound, error)
	// ResumeCut selects the cut of round, and fails if that cannot be read any more.
	ResumeCut(ctx context.Context, round admin.ExportRound) error
	// ReadCut passes the pages of selection to writePage, concurrently. It may fail with cut.ErrLost.
	ReadCut(ctx context.Context, selection cut.Selection, writePage func(cut.Page) error) error
	// DiscardCut frees what the nodes keep for the export.
	DiscardCut(ctx context.Context)
}

// Summary describes a finished export or import.
type Summary struct {
	// KeyCount counts a key once for each round that has it.
	KeyCount uint64
	// RoundCount is the number of cuts that an export has read.
	RoundCount uint64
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
	// IsHeld says that the cluster has been recovered with a loss of data, and not yet resumed.
	IsHeld bool
	// IsStandby says that the cluster has not been promoted yet.
	IsStandby bool
	Source    Source
	// MaxResumeAge is the time after its last write within which a partial file is continued.
	MaxResumeAge time.Duration
	Logger       *slog.Logger
	// OnProgress is called with the number of exported slots, by one goroutine at a time.
	OnProgress func(slotCount int64)
}

// Export writes a consistent cut of the cluster to config.Path. It writes to the path with
// PartialSuffix, continues a recent such file as far as the nodes know what has changed since, and renames
// it when it is complete and durable.
func Export(ctx context.Context, config ExportConfig) (Summary, error) {
	if err := checkReplaceable(config.Path, config.Header, config.IsHeld); err != nil && !errors.Is(err, os.ErrNotExist) {
		return Summary{}, err
	}
	file, err := openPartialFile(config.Path + PartialSuffix)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // Sync has reported any write error.
	e := &exporter{config: config, openOutput: func(offset int64) (io.Writer, error) {
		return &syncingWriter{output: io.NewOffsetWriter(file, offset), syncFile: file.Sync}, file.Truncate(offset)
	}, canTruncate: true}
	if err := e.resumeFile(ctx, file); err != nil {
		return Summary{}, err
	}
	switch summary, err := e.runRounds(ctx); {
	case err == nil:
		config.Source.DiscardCut(ctx)
		return summary, publishFile(file, config.Path, file.Sync)
	case summary.KeyCount == 0 || errors.Is(err, cut.ErrLost) || errors.Is(err, errSyncFailed):
		config.Source.DiscardCut(context.WithoutCancel(ctx))
		return Summary{}, errors.Join(err, os.Remove(file.Name()))
	default:
		return Summary{}, err
	}
}

// resumeFile makes e continue after the part of file that can be kept.
func (e *exporter) resumeFile(ctx context.Context, file *os.File) error {
	input, err := newDecoder(file)
	if err == nil && (input.header != e.config.Header || input.version != formatVersion) {
		return nil
	}
	isRecentEnough := isRecent(file.Name(), e.config.MaxResumeAge)
	var intervals []wire.ScanInterval
	var renewalTime time.Time
	for roundCount := uint64(0); err == nil; {
		var valid page
		if valid, err = input.readPage(); input.roundCount > roundCount {
			roundCount, intervals = input.roundCount, nil
			if time.Since(renewalTime) > e.config.MaxResumeAge/4 {
				// The request keeps the nodes from forgetting the export while a large file is read, even if they have a later cut.
				renewalTime = time.Now()
				if err := e.config.Source.ResumeCut(ctx, input.round); errors.Is(err, admin.ErrAdoptionsUnknown) {
					return err
				} else if !isRecentEnough {
					break
				}
			}
		}
		if err == nil {
			intervals, err = append(intervals, valid.interval), ctx.Err()
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrFormat) {
		return err
	}
	if input == nil || input.roundCount == 0 {
		return nil
	}
	if !isRecentEnough || input.round.IsOfStandby && !e.config.IsStandby {
		e.config.Logger.Warn("starting over: the interrupted export is too old, or from before the promotion")
		e.config.Source.DiscardCut(ctx)
		return ctx.Err()
	}
	e.round, e.intervals, e.hasCut = input.round, intervals, e.config.Source.ResumeCut(ctx, input.round) == nil
	e.resumedKeyCount, e.hasEarlierCut = input.entryCount, e.hasCut
	return errors.Join(ctx.Err(), e.openEncoder(input.fileState))
}
