package backup

import (
	"errors"
	"fmt"
	"os"

	"github.com/helmsgate/ringkv/internal/archive"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// FileWriter writes a backup of records that belong to no cut. The file appears under its path only when it is complete and durable.
type FileWriter struct {
	path   string
	file   *os.File
	output *encoder
	pages  pageBuilder
}

// NewFileWriter starts a backup at path, which it replaces under the same conditions as Export. The caller must call Publish or Discard.
func NewFileWriter(path string, header Header) (*FileWriter, error) {
	if err := checkReplaceable(path, header, false); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	file, err := openPartialFile(path + PartialSuffix)
	if err != nil {
		return nil, err
	}
	w := &FileWriter{path: path, file: file}
	if err = file.Truncate(0); err == nil {
		w.output, err = newEncoder(&syncingWriter{output: file, syncFile: file.Sync}, fileState{})
	}
	if err == nil {
		err = w.output.writeHeader(header)
	}
	if err != nil {
		w.Discard()
		return nil, err
	}
	w.pages.output = w.output
	return w, nil
}

// KeepTombstones makes a later record that has only former owners restore those, as in a cut, instead of deleting its key.
func (w *FileWriter) KeepTombstones() { w.pages.keepsTombstones = true }

// AddRecord appends stored, which must follow the previous record in the order by slot, then key.
func (w *FileWriter) AddRecord(stored record.Record) error { return w.pages.addRecord(stored) }

// Publish completes the file.
func (w *FileWriter) Publish() (Summary, error) {
	err := w.pages.endPage(wire.ScanPosition{Slot: ring.SlotCount})
	if err == nil {
		err = w.output.writeTrailer()
	}
	if err != nil {
		w.Discard()
		return Summary{}, err
	}
	file := w.file
	w.file = nil
	defer func() { _ = file.Close() }() // Sync has reported any write error.
	return Summary{KeyCount: w.output.entryCount, FileBytes: w.output.offset}, publishFile(file, w.path, file.Sync)
}

// Discard removes the incomplete file. After Publish it does nothing.
func (w *FileWriter) Discard() {
	if w.file != nil {
		_ = vfs.OS{}.Remove(w.file.Name()) // The caller has the error that matters.
		_ = w.file.Close()
		w.file = nil
	}
}

// pageBuilder splits consecutive records into pages of bounded decompressed size.
type pageBuilder struct {
	output    *encoder
	next      page
	pageBytes int
	// keepsTombstones makes a record with only former owners a tombstone. In other files it deletes its key.
	keepsTombstones bool
}

func (b *pageBuilder) addRecord(stored record.Record) error {
	if stored.Key == archive.LastCutKey {
		return nil
	}
	// The writer of an ephemeral key is not part of a backup.
	if stored.IsEphemeral {
		stored = record.Record{Key: stored.Key, Header: record.Header{Deleted: true, Lineage: stored.Lineage}}
		if !b.keepsTombstones || !b.next.hasOnlyChanges && !stored.IsRetained() {
			return nil
		}
	}
	if b.pageBytes >= targetPageBytes || len(b.next.entries) == maxPageEntries {
		if err := b.endPage(wire.GetScanPosition(stored.Key)); err != nil {
			return err
		}
	}
	entry, err := convertRecord(stored)
	if err != nil {
		return fmt.Errorf("key %q: %w", stored.Key, err)
	}
	entry.isTombstone = b.keepsTombstones && stored.IsRetained()
	b.next.entries = append(b.next.entries, entry)
	b.pageBytes += len(entry.Key) + len(entry.Owner) + len(entry.Value)
	return nil
}

// endPage writes the present page, which covers the ring up to end.
func (b *pageBuilder) endPage(end wire.ScanPosition) error {
	b.next.interval.End = end
	err := b.output.writePage(b.next)
	b.next, b.pageBytes = page{interval: wire.ScanInterval{Start: end}, hasOnlyChanges: b.next.hasOnlyChanges}, 0
	return err
}

func convertRecord(saved record.Record) (Entry, error) {
	entry := Entry{Key: saved.Key, Owner: saved.Owner.Name, ownerEpoch: saved.Owner.Epoch, IsAbsent: !saved.IsLive(), TTL: saved.Expiry.TTL, Lineage: saved.Lineage}
	if entry.IsAbsent {
		return entry, nil
	}
	if checksum := record.ComputeChecksum(saved.Value); checksum != saved.Checksum {
		return entry, fmt.Errorf("the value has checksum %08x, expected %08x", checksum, saved.Checksum)
	}
	var err error
	entry.Value, err = record.DecompressValue(saved.Header, saved.Value)
	return entry, err
}
