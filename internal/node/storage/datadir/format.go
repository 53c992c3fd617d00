package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	// FormatName is the file that holds the format version and the salt.
	FormatName    = "format"
	newFormatName = "format.new"
	formatMagic   = "ringkv\x00\x00"
	// Every file of the versions from oldestFormatVersion on is valid in formatVersion.
	formatVersion       = 3
	oldestFormatVersion = 1
	// previousFormatVersion is the format that the previous release writes. A directory keeps it until RequestUpgrade, so that a node can be rolled back.
	previousFormatVersion = 2
	// The format file has formatCopyCount copies of its header, each in its own block.
	formatCopyCount = 2
)

// ErrFormat reports a data directory that this version cannot read.
var ErrFormat = errors.New("unsupported data directory format")

func (d *Directory) loadFormat() (err error) {
	if d.initialNames, err = d.fs.List(d.path); err != nil {
		return err
	}
	if d.version = previousFormatVersion; !slices.Contains(d.initialNames, FormatName) {
		return d.createFormat()
	}
	source, _, err := d.OpenFile(FormatName)
	if err != nil {
		return err
	}
	// A killed process may have left an upgrade that is visible but not durable.
	buffer := d.GrowBuffer(nil, formatCopyCount*d.blockBytes)
	if err := errors.Join(source.Sync(), source.ReadAt(buffer, 0), source.Close()); err != nil {
		return err
	}
	for index := range d.storedVersions {
		block := buffer[int64(index)*d.blockBytes:]
		if !bytes.HasPrefix(block, []byte(formatMagic)) || binary.LittleEndian.Uint64(block[24:]) != xxh3.Hash(block[:24]) {
			continue
		}
		version, blockBytes := binary.LittleEndian.Uint32(block[8:]), int64(binary.LittleEndian.Uint32(block[12:]))
		if version < oldestFormatVersion || version > formatVersion || blockBytes != d.blockBytes {
			return fmt.Errorf("%w: version %d with %d-byte blocks, expected version %d to %d with %d-byte blocks",
				ErrFormat, version, blockBytes, oldestFormatVersion, formatVersion, d.blockBytes)
		}
		d.salt, d.storedVersions[index], d.version = binary.LittleEndian.Uint64(block[16:]), version, max(d.version, version)
	}
	if d.storedVersions == [formatCopyCount]uint32{} {
		return fmt.Errorf("%w: file %q has no valid header", ErrFormat, FormatName)
	}
	return nil
}

// encodeFormat returns copyCount blocks that each start with the header.
func (d *Directory) encodeFormat(copyCount int64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(formatMagic), d.version)
	header = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(header, uint32(d.blockBytes)), d.salt)
	header = binary.LittleEndian.AppendUint64(header, xxh3.Hash(header))
	buffer := d.GrowBuffer(nil, copyCount*d.blockBytes)
	for block := range slices.Chunk(buffer, int(d.blockBytes)) {
		copy(block, header)
	}
	return buffer
}

func (d *Directory) createFormat() error {
	for _, name := range d.initialNames {
		if strings.HasPrefix(name, LogPrefix) || strings.HasPrefix(name, DataPrefix) {
			return fmt.Errorf("%w: segment %q is present but file %q is missing", ErrFormat, name, FormatName)
		}
	}
	target, _, err := d.OpenFile(newFormatName)
	if err != nil {
		return err
	}
	if err := errors.Join(target.WriteDurableAt(d.encodeFormat(formatCopyCount), 0), target.Close()); err != nil {
		return err
	}
	d.storedVersions = [formatCopyCount]uint32{d.version, d.version}
	return target.RenameDurably(FormatName)
}

// WriteStaleFormatCopies completes an interrupted upgrade, or converts from version 1, and must precede the first sync.
// It overwrites one copy of the header at a time, an invalid one first, so it needs no space and a crash leaves a valid copy.
func (d *Directory) WriteStaleFormatCopies() error {
	for {
		index := slices.Index(d.storedVersions[:], slices.Min(d.storedVersions[:]))
		if d.storedVersions[index] == d.version {
			return nil
		}
		target, _, err := d.OpenFile(FormatName)
		if err != nil {
			return err
		}
		if err := errors.Join(target.WriteDurableAt(d.encodeFormat(1), int64(index)*d.blockBytes), target.Close()); err != nil {
			return err
		}
		d.storedVersions[index] = d.version
	}
}

// RequestUpgrade makes the next call of CompleteUpgrade raise the directory's version, after which the previous release refuses it.
func (d *Directory) RequestUpgrade() { d.isUpgradeRequested.Store(true) }

// IsUpgradeDue reports whether CompleteUpgrade has work to do.
func (d *Directory) IsUpgradeDue() bool { return d.isUpgradeRequested.Load() && !d.isUpgraded.Load() }

// CompleteUpgrade must precede every write of the log. It blocks only if IsUpgradeDue, and may be repeated after an error.
func (d *Directory) CompleteUpgrade() error {
	if !d.IsUpgradeDue() {
		return nil
	}
	d.formatMutex.Lock()
	defer d.formatMutex.Unlock()
	d.version = formatVersion
	err := d.WriteStaleFormatCopies()
	d.isUpgraded.Store(err == nil)
	return err
}

// RepairFormat rewrites each copy of the header that is missing or differs. It returns [ErrCorrupt] if there was one.
func (d *Directory) RepairFormat() (err error) {
	d.formatMutex.Lock()
	defer d.formatMutex.Unlock()
	target, _, err := d.OpenFile(FormatName)
	defer func() { err = errors.Join(err, target.Close()) }()
	if err != nil {
		return err
	}
	expected, found := d.encodeFormat(1), d.GrowBuffer(nil, d.blockBytes)
	for offset := int64(0); offset < formatCopyCount*d.blockBytes; offset += d.blockBytes {
		if target.ReadAt(found, offset) != nil || !bytes.Equal(found, expected) {
			if err := target.WriteDurableAt(expected, offset); err != nil {
				return err
			}
			err = errors.Join(fmt.Errorf("%w: header at offset %d", ErrCorrupt, offset), d.Sync())
		}
	}
	return err
}

// RestoreDeletedFormat is [Directory.RepairFormat] if the file does not exist. It reads no block otherwise.
func (d *Directory) RestoreDeletedFormat() error {
	if _, err := d.fs.GetFileID(d.GetPath(FormatName)); errors.Is(err, fs.ErrNotExist) {
		return d.RepairFormat()
	}
	return nil
}
