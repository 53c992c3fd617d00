package recovery

import (
	"context"
	"fmt"

	"github.com/helmsgate/ringkv/internal/operations/backup"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// newestReader reads the newest record of each key whose requested version the disk has replaced.
type newestReader struct{ DiskReader }

func (r newestReader) ReadRecords(ctx context.Context, keys []wire.KeyVersion) ([]wire.CopiedRecord, error) {
	records, err := r.DiskReader.ReadRecords(ctx, keys)
	var replacedKeys []wire.KeyVersion
	for index := range records {
		if records[index].IsReplaced {
			replacedKeys = append(replacedKeys, wire.KeyVersion{Key: keys[index].Key, Version: wire.NewestVersion})
		}
	}
	if err != nil || len(replacedKeys) == 0 {
		return records, err
	}
	newest, err := r.DiskReader.ReadRecords(ctx, replacedKeys)
	for index := 0; err == nil && index < len(records); index++ {
		if records[index].IsReplaced {
			records[index], newest = newest[0], newest[1:]
		}
	}
	return records, err
}

// isInDiskExport is isExported, and also true of a key whose former owners may not create it again.
func isInDiskExport(header record.Header) bool {
	return isExported(header) || !header.Lineage.FormerOwners.IsEmpty()
}

// ExportDisk writes the newest record of each key that reader holds to a backup at path. The result is no consistent cut.
// It omits each key whose value is corrupt, and passes it to onUnreadable.
func ExportDisk(ctx context.Context, reader DiskReader, path string, header backup.Header, onUnreadable func(key string)) (backup.Summary, error) {
	file, err := backup.NewFileWriter(path, header)
	if err != nil {
		return backup.Summary{}, err
	}
	defer file.Discard()
	file.KeepTombstones()
	copies := []Copy{{DiskReader: newestReader{reader}}}
	batcher := recordBatcher{onRecord: func(copied wire.CopiedRecord) error {
		switch {
		case copied.IsReplaced:
			return fmt.Errorf("key %q has changed during the export, which needs a node of release 0.6 or later", copied.Key)
		case copied.IsUnreadable:
			onUnreadable(copied.Key)
		case isInDiskExport(copied.Header):
			return file.AddRecord(copied.Record)
		}
		return nil
	}}
	err = visitSlots(ctx, ring.Span{Last: ring.SlotCount - 1}, copies, func(slot *slotStates) error {
		for _, key := range slot.listKeys() {
			if newest := slot.states[key][0].GetNewest(); isInDiskExport(newest) {
				if err := batcher.addRecord(ctx, difference{holder: &copies[0], key: key, header: newest}); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err == nil {
		err = batcher.flush(ctx)
	}
	if err != nil {
		return backup.Summary{}, err
	}
	return file.Publish()
}
