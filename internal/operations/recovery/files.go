package recovery

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// The files of one recovery, beside node-ID.newer.backup and node-ID.older.backup. A backup exists only if it has a key.
const (
	// WithheldBackupName has the source's records of the withheld keys.
	WithheldBackupName = "withheld.backup"
	// KeyListName has a line for each difference: its kind, the address of its copy, its version and its quoted key, separated by tabs.
	KeyListName = "keys.tsv"
	// deletesName is a backup with a delete of each withheld key, including those whose value is unreadable.
	deletesName = "withheld.deletes"
)

// maxBatchLength limits the keys of one request for values, and maxBatchBytes their values.
const maxBatchLength, maxBatchBytes = 1024, 8 << 20

// errSourceChanged reports that a source has replaced a record since it was listed, so the comparison is out of date.
var errSourceChanged = errors.New("a source has changed during the comparison")

// recordBatcher fetches the values of records in batches, and passes them on in order.
type recordBatcher struct {
	onRecord func(wire.CopiedRecord) error
	holder   *Copy
	// fallbacks are asked for each value that holder cannot read.
	fallbacks  []Copy
	keys       []wire.KeyVersion
	batchBytes int
}

func (b *recordBatcher) addRecord(ctx context.Context, found difference) error {
	if found.holder != b.holder || len(b.keys) == maxBatchLength || b.batchBytes >= maxBatchBytes {
		if err := b.flush(ctx); err != nil {
			return err
		}
	}
	b.holder, b.fallbacks = found.holder, found.copies
	b.keys, b.batchBytes = append(b.keys, wire.KeyVersion{Key: found.key, Version: found.header.Version}), b.batchBytes+int(found.header.ValueLength)
	return nil
}

func (b *recordBatcher) flush(ctx context.Context) error {
	if len(b.keys) == 0 {
		return nil
	}
	records, err := b.holder.ReadRecords(ctx, b.keys)
	for index := 0; err == nil && index < len(records); index++ {
		if err = b.repairRecord(ctx, b.keys[index], &records[index]); err == nil {
			err = b.onRecord(records[index])
		}
	}
	b.keys, b.batchBytes = nil, 0
	return err
}

// repairRecord replaces copied, if it is unreadable, by the same version from a fallback.
func (b *recordBatcher) repairRecord(ctx context.Context, requested wire.KeyVersion, copied *wire.CopiedRecord) error {
	for index := 0; copied.IsUnreadable && index < len(b.fallbacks); index++ {
		records, err := b.fallbacks[index].ReadRecords(ctx, []wire.KeyVersion{requested})
		if err != nil {
			return err
		}
		if !records[0].IsReplaced {
			*copied = records[0]
		}
	}
	return nil
}

// differenceFiles writes the differences of one recovery to its directory.
type differenceFiles struct {
	directory string
	header    backup.Header
	keyList   *bufio.Writer
	// backups and batchers are indexed by file name.
	backups  map[string]*backup.FileWriter
	batchers map[string]*recordBatcher
}

// SaveDifferences sets the Counts of plans, and makes every record that the recovery removes durable in directory, which is empty.
func SaveDifferences(ctx context.Context, plans []RangePlan, directory string, header backup.Header) error {
	listFile, err := vfs.OpenPrivateFile(filepath.Join(directory, KeyListName), true)
	if err != nil {
		return err
	}
	defer func() { _ = listFile.Close() }() // Sync reports any write error.
	files := differenceFiles{
		directory: directory, header: header, keyList: bufio.NewWriter(listFile),
		backups: map[string]*backup.FileWriter{}, batchers: map[string]*recordBatcher{},
	}
	defer func() {
		for _, file := range files.backups {
			file.Discard()
		}
	}()
	if err := compareRanges(ctx, plans, func(found difference) error { return files.addDifference(ctx, found) }); err != nil {
		return err
	}
	return files.publish(ctx, listFile)
}

func (f *differenceFiles) addDifference(ctx context.Context, found difference) error {
	if _, err := fmt.Fprintf(f.keyList, "%s\t%s\t%v\t%q\n", found.kind, found.holder.Address, found.header.Version, found.key); err != nil {
		return err
	}
	name := fmt.Sprintf("node-%d.%s.backup", found.holder.Node, found.kind)
	if found.kind.isWithheld() {
		name = WithheldBackupName
		if err := f.writeRecord(deletesName, record.Record{Key: found.key, Header: record.Header{Deleted: true}}); err != nil {
			return err
		}
	}
	if f.batchers[name] == nil {
		f.batchers[name] = &recordBatcher{onRecord: func(copied wire.CopiedRecord) error { return f.writeCopiedRecord(name, copied) }}
	}
	return f.batchers[name].addRecord(ctx, found)
}

// writeCopiedRecord skips a record that has not survived: its value is corrupt, or its learner has replaced it meanwhile.
func (f *differenceFiles) writeCopiedRecord(name string, copied wire.CopiedRecord) (err error) {
	switch {
	case copied.IsUnreadable:
		_, err = fmt.Fprintf(f.keyList, "unreadable\t%s\t-\t%q\n", f.batchers[name].holder.Address, copied.Key)
	case !copied.IsReplaced:
		err = f.writeRecord(name, copied.Record)
	case name == WithheldBackupName:
		err = fmt.Errorf("%w: key %q", errSourceChanged, copied.Key)
	}
	return err
}

func (f *differenceFiles) writeRecord(name string, stored record.Record) error {
	if f.backups[name] == nil {
		file, err := backup.NewFileWriter(filepath.Join(f.directory, name), f.header)
		if err != nil {
			return err
		}
		f.backups[name] = file
	}
	return f.backups[name].AddRecord(stored)
}

func (f *differenceFiles) publish(ctx context.Context, listFile *os.File) error {
	for _, name := range slices.Sorted(maps.Keys(f.batchers)) {
		if err := f.batchers[name].flush(ctx); err != nil {
			return err
		}
	}
	for _, file := range f.backups {
		if _, err := file.Publish(); err != nil {
			return err
		}
	}
	return errors.Join(f.keyList.Flush(), listFile.Sync(), vfs.SyncDirectory(f.directory))
}
