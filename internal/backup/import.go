package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"time"

	"github.com/google/renameio/v2"
)

// ProgressSuffix ends the name of the file in which an import records its progress.
const ProgressSuffix = ".progress"

// Destination stores the entries of an import.
type Destination interface {
	// WriteEntries returns once all entries are saved. Repeating it is harmless.
	WriteEntries(ctx context.Context, entries []Entry) error
}

// ImportConfig configures Import.
type ImportConfig struct {
	Path string
	// Cluster identifies the destination. An import resumes only into the same one.
	Cluster     Header
	Destination Destination
	// CheckOwners returns an error if the import must not open the writers with these names.
	CheckOwners func(ctx context.Context, names map[string]bool) error
	// MaxResumeAge is the time after its last progress within which an import is continued.
	MaxResumeAge time.Duration
	// PageTimeout bounds the time to write one page, unless it is zero.
	PageTimeout time.Duration
	Logger      *slog.Logger
	// OnProgress is called with the bytes read so far, in two passes over the file.
	OnProgress func(readBytes, totalBytes int64)
}

// importProgress says how much of which file is saved in which cluster.
type importProgress struct {
	Cluster      Header
	FileChecksum uint32
	Offset       int64
}

// Import checks the whole file at config.Path, and only then writes its entries.
// It records its progress beside the file, and continues from there if it is run again soon.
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
	owners := map[string]bool{}
	checked, err := visitPages(ctx, file, info.Size(), func(entries []Entry, state fileState) error {
		for _, entry := range entries {
			owners[entry.getWriterName()] = true
		}
		config.OnProgress(state.offset, 2*info.Size())
		return nil
	})
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w; nothing was imported", config.Path, err)
	}
	if err := config.CheckOwners(ctx, owners); err != nil {
		return Summary{}, err
	}
	summary := Summary{KeyCount: checked.entryCount, FileBytes: info.Size()}
	progress := progressFile{
		importProgress: importProgress{Cluster: config.Cluster, FileChecksum: checked.checksum},
		path:           config.Path + ProgressSuffix, logger: config.Logger,
	}
	if isRecent(progress.path, config.MaxResumeAge) {
		progress.load()
	}
	_, err = visitPages(ctx, file, info.Size(), func(entries []Entry, state fileState) error {
		defer config.OnProgress(info.Size()+state.offset, 2*info.Size())
		if state.offset <= progress.Offset {
			summary.ResumedKeyCount = state.entryCount
			return nil
		}
		ctx, cancel := withPageTimeout(ctx, config.PageTimeout)
		defer cancel()
		if err := config.Destination.WriteEntries(ctx, entries); err != nil {
			return err
		}
		return progress.save(state.offset)
	})
	if err != nil {
		return Summary{}, err
	}
	return summary, progress.remove()
}

// visitPages calls visit with each page and the state after it, and returns the last state.
func visitPages(ctx context.Context, file io.ReaderAt, fileBytes int64, visit func([]Entry, fileState) error) (fileState, error) {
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
			err = visit(current.entries, input.fileState)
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

// load starts from the stored offset if the stored file and cluster match those of p.
func (p *progressFile) load() {
	var stored importProgress
	if data, err := os.ReadFile(p.path); err != nil || json.Unmarshal(data, &stored) != nil {
		return
	}
	if stored.Cluster == p.Cluster && stored.FileChecksum == p.FileChecksum {
		p.Offset = stored.Offset
	}
}

func (p *progressFile) save(offset int64) error {
	if p.isDisabled {
		return nil
	}
	p.Offset = offset
	data, err := json.Marshal(p.importProgress)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(p.path, data, 0o600); err != nil {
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
