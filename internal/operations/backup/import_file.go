package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/helmsgate/ringkv/internal/archive/bucket"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// ProgressSuffix ends the name of the file in which an import records its progress.
const ProgressSuffix = ".progress"

// importProgress says how much of which file is saved in which cluster.
type importProgress struct {
	Cluster      Header
	FileChecksum uint32
	Prefix       []byte
	IsReleased   bool
	Offset       int64
	// StartTime is when the first run of the import began.
	StartTime time.Time
}

// backupFile is a backup that can be read several times.
type backupFile interface {
	io.ReaderAt
	io.Closer
}

func openBackupFile(ctx context.Context, path string) (backupFile, int64, error) {
	if bucket.IsURL(path) {
		return bucket.OpenObject(ctx, path)
	}
	if err := checkRegularFile(path); err != nil {
		return nil, 0, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

// Import checks the whole backup at config.Path, and all its entries against the destination, and only then writes its entries.
// It records its progress beside a file. If it is run again soon, it writes the entries before that point only where the destination differs.
func Import(ctx context.Context, config ImportConfig) (Summary, error) {
	file, fileBytes, err := openBackupFile(ctx, config.Path)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	progress := progressFile{
		importProgress: importProgress{Cluster: config.Cluster, Prefix: []byte(config.Prefix), IsReleased: config.IsReleased, StartTime: time.Now()},
		path:           config.Path + ProgressSuffix, logger: config.Logger, isDisabled: bucket.IsURL(config.Path),
	}
	header, isCut, isPartial, err := describeBackup(io.NewSectionReader(file, 0, fileBytes))
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was changed", config.Path, err)
	}
	if isPartial && config.Surplus == RefuseSurplusOfRollback {
		config.Surplus = KeepSurplus // The file has only some of its cluster's keys.
	}
	source := pageSource{
		name: config.Path, clusterID: header.ClusterID, size: fileBytes, isPartial: isPartial, onSaved: progress.save,
		getID: func() string { return fmt.Sprintf("file %08x of %d bytes", progress.FileChecksum, fileBytes) },
		visitPages: func(ctx context.Context, visit func([]Entry, int64) error) error {
			read, err := visitFilePages(ctx, io.NewSectionReader(file, 0, fileBytes), visit)
			progress.FileChecksum = read.checksum
			return err
		},
		// The keys before the interruption may have been written since. Those that were not need no space.
		mayBeSaved: func(offset int64) (bool, time.Duration) {
			return offset <= progress.Offset, time.Since(progress.StartTime)
		},
	}
	if config.Surplus == DeleteSurplus && config.Prefix == "" {
		if !isCut {
			return Summary{}, fmt.Errorf("%s is no consistent cut of a whole cluster, so --exact needs a --prefix", config.Path)
		}
		if err := source.checkSourceCluster(ctx, config, "the backup"); err != nil {
			return Summary{}, err
		}
	}
	// The check reports a file that is damaged.
	if isRecent(progress.path, config.MaxResumeAge) && source.visitPages(ctx, func([]Entry, int64) error { return nil }) == nil {
		progress.load()
		source.isResumed = progress.Offset > 0
	}
	summary, err := importPages(ctx, config, source)
	if summary.FileBytes = fileBytes; summary.KeyCount > 0 && config.OnChange == nil {
		err = errors.Join(err, progress.remove())
	}
	return summary, err
}

// describeBackup also reports whether file is a consistent cut of a whole cluster, which no FileWriter makes.
// isPartial says that a FileWriter has made it. The export of a standby is neither, nor is one of a whole cluster in oldestFormatVersion.
func describeBackup(file io.Reader) (header Header, isCut, isPartial bool, err error) {
	input, err := newDecoder(file)
	if err != nil {
		return Header{}, false, false, err
	}
	if _, err := input.readPage(); err != nil && !errors.Is(err, io.EOF) {
		return Header{}, false, false, err
	}
	hasCut := input.hasCutID || input.roundCount > 0
	return input.header, hasCut && !input.round.IsOfStandby, !hasCut && input.version != oldestFormatVersion, nil
}

// progressFile persists an importProgress if its directory is writable.
type progressFile struct {
	importProgress
	path       string
	logger     *slog.Logger
	isDisabled bool
}

// load starts from the stored offset if the stored file, cluster and options match the same fields of p.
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
