package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/helmsgate/ringkv/internal/record"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// PartialSuffix ends the name of an export that is not complete.
const PartialSuffix = ".partial"

var endPosition = wire.ScanPosition{Slot: ring.SlotCount}

// Source reads a cluster's records by slot and then by key.
type Source interface {
	// ReadPage returns records from start on, and the start of the next page.
	ReadPage(ctx context.Context, start wire.ScanPosition) ([]record.Record, wire.ScanPosition, error)
}

// Summary describes a finished export or import.
type Summary struct {
	KeyCount uint64
	// ResumedKeyCount is the part of KeyCount that an interrupted run had done.
	ResumedKeyCount uint64
	FileBytes       int64
}

// ExportConfig configures Export.
type ExportConfig struct {
	Path   string
	Header Header
	Source Source
	// MaxResumeAge is the time after its last write within which a partial file is continued.
	MaxResumeAge time.Duration
	// PageTimeout bounds the time to read one page, unless it is zero.
	PageTimeout time.Duration
	// OnProgress is called with the number of exported slots.
	OnProgress func(slotCount int64)
}

// Export writes every key to config.Path. It writes to the path with
// PartialSuffix, continues a recent such file of the same cluster and incarnation,
// and renames it when it is complete and durable.
func Export(ctx context.Context, config ExportConfig) (Summary, error) {
	if err := checkReplaceable(config.Path, config.Header.ClusterID); err != nil && !errors.Is(err, os.ErrNotExist) {
		return Summary{}, err
	}
	file, err := os.OpenFile(config.Path+PartialSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return Summary{}, err
	}
	defer func() { _ = file.Close() }() // Sync has reported any write error.
	if err := lockFile(file); err != nil {
		return Summary{}, fmt.Errorf("lock %s, which another export may be writing: %w", file.Name(), err)
	}
	output, position, err := resumeExport(file, config.Header, isRecent(file.Name(), config.MaxResumeAge))
	if err != nil {
		return Summary{}, err
	}
	resumedKeyCount := output.entryCount
	if err := copyPages(ctx, config, output, position); err != nil {
		if output.entryCount == 0 {
			err = errors.Join(err, os.Remove(file.Name()))
		}
		return Summary{}, err
	}
	if err := output.writeTrailer(); err != nil {
		return Summary{}, err
	}
	summary := Summary{KeyCount: output.entryCount, ResumedKeyCount: resumedKeyCount, FileBytes: output.offset}
	return summary, publishFile(file, config.Path, file.Sync)
}

// checkRegularFile refuses a directory, a pipe or a device, which can be neither replaced nor read twice.
func checkRegularFile(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a regular file", path)
	}
	return err
}

// checkReplaceable refuses the backup of a cluster other than clusterID. It may be all that
// is left of that cluster, and a scheduled export of its empty successor must not replace it.
func checkReplaceable(path string, clusterID uint64) error {
	if err := checkRegularFile(path); err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file is only read.
	if existing, err := newDecoder(file); err == nil && existing.header.ClusterID != clusterID {
		return fmt.Errorf("%s is a backup of cluster %d, not of cluster %d: delete it, or choose another name",
			path, existing.header.ClusterID, clusterID)
	}
	return nil
}

// isRecent reports whether the file at path was written less than maxAge ago. The work
// of an older run is not resumed: the result would lack the writes made since then.
func isRecent(path string, maxAge time.Duration) bool {
	info, err := os.Stat(path)
	return err == nil && time.Since(info.ModTime()).Abs() < maxAge
}

// resumeExport truncates file after its last valid page, and returns the position after
// that page. Unless isResumable, it starts the file again.
func resumeExport(file *os.File, header Header, isResumable bool) (*encoder, wire.ScanPosition, error) {
	var state fileState
	var position wire.ScanPosition
	input, err := newDecoder(file)
	for err == nil && isResumable && input.header == header {
		var valid page
		if valid, err = input.readPage(); err == nil {
			state, position = input.fileState, valid.next
		}
	}
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrFormat) {
		return nil, position, err
	}
	if err := file.Truncate(state.offset); err != nil {
		return nil, position, err
	}
	output, err := newEncoder(io.NewOffsetWriter(file, state.offset), state)
	if err == nil && state.offset == 0 {
		err = output.writeHeader(header)
	}
	return output, position, err
}

// sourcePage is the result of Source.ReadPage.
type sourcePage struct {
	records []record.Record
	next    wire.ScanPosition
}

// copyPages reads the next page of the source while it writes the last.
func copyPages(ctx context.Context, config ExportConfig, output *encoder, start wire.ScanPosition) error {
	group, ctx := errgroup.WithContext(ctx)
	pages := make(chan sourcePage)
	group.Go(func() error {
		defer close(pages)
		for start != endPosition {
			readContext, cancel := withPageTimeout(ctx, config.PageTimeout)
			records, next, err := config.Source.ReadPage(readContext, start)
			cancel()
			if err != nil {
				return err
			}
			select {
			case pages <- sourcePage{records, next}:
				start = next
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for read := range pages {
			if err := writeSourcePage(output, read); err != nil {
				return err
			}
			config.OnProgress(int64(read.next.Slot))
		}
		return nil
	})
	return group.Wait()
}

// writeSourcePage splits read into pages of bounded decompressed size.
func writeSourcePage(output *encoder, read sourcePage) error {
	var entries []Entry
	pageBytes := 0
	for _, saved := range read.records {
		if pageBytes >= targetPageBytes || len(entries) == maxPageEntries {
			if err := output.writePage(page{entries, wire.ScanPosition{Slot: uint32(ring.HashKey(saved.Key)), Key: saved.Key}}); err != nil {
				return err
			}
			entries, pageBytes = nil, 0
		}
		entry, err := convertRecord(saved)
		if err != nil {
			return fmt.Errorf("key %q: %w", saved.Key, err)
		}
		entries = append(entries, entry)
		pageBytes += len(entry.Key) + len(entry.Owner) + len(entry.Value)
	}
	return output.writePage(page{entries, read.next})
}

func convertRecord(saved record.Record) (Entry, error) {
	entry := Entry{Key: saved.Key, Owner: saved.Owner.Name, IsAbsent: saved.Deleted}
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

// publishFile makes file durable under path, with syncFile. It removes file if that fails:
// the lost pages stay readable in the page cache, so a resumed export would accept them.
func publishFile(file *os.File, path string, syncFile func() error) error {
	if err := syncFile(); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// lockFile fails if another export holds file, or has published it since it was opened.
func lockFile(file *os.File) error {
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return err
	}
	locked, err := file.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(file.Name())
	if err == nil && !os.SameFile(locked, named) {
		return errors.New("the file was replaced")
	}
	return err
}

func withPageTimeout(ctx context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	if timeout == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, timeout)
}
