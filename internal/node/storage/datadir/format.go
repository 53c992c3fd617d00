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
	formatVersion       = 2
	oldestFormatVersion = 1
	// The format file has formatCopyCount copies of its header, each in its own block.
	formatCopyCount = 2
)

// ErrFormat reports a data directory that this version cannot read.
var ErrFormat = errors.New("unsupported data directory format")

func (d *Directory) loadFormat() (err error) {
	if d.initialNames, err = d.fs.List(d.path); err != nil {
		return err
	}
	if !slices.Contains(d.initialNames, FormatName) {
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
	var invalidCopies, oldCopies []int64
	for offset := int64(0); offset < int64(len(buffer)); offset += d.blockBytes {
		block := buffer[offset:]
		if !bytes.HasPrefix(block, []byte(formatMagic)) || binary.LittleEndian.Uint64(block[24:]) != xxh3.Hash(block[:24]) {
			invalidCopies = append(invalidCopies, offset)
			continue
		}
		version, blockBytes := binary.LittleEndian.Uint32(block[8:]), int64(binary.LittleEndian.Uint32(block[12:]))
		if version < oldestFormatVersion || version > formatVersion || blockBytes != d.blockBytes {
			return fmt.Errorf("%w: version %d with %d-byte blocks, expected version %d to %d with %d-byte blocks",
				ErrFormat, version, blockBytes, oldestFormatVersion, formatVersion, d.blockBytes)
		}
		if d.salt = binary.LittleEndian.Uint64(block[16:]); version < formatVersion {
			oldCopies = append(oldCopies, offset)
		}
	}
	if len(invalidCopies) == formatCopyCount {
		return fmt.Errorf("%w: file %q has no valid header", ErrFormat, FormatName)
	}
	d.hasOlderFormat = len(invalidCopies)+len(oldCopies) == formatCopyCount
	d.staleFormatCopies = append(invalidCopies, oldCopies...)
	return nil
}

// encodeFormat returns copyCount blocks that each start with the header.
func (d *Directory) encodeFormat(copyCount int64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(formatMagic), formatVersion)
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
	return target.RenameDurably(FormatName)
}

// HasOlderFormat reports whether an older release could open the directory when [Open] read it.
func (d *Directory) HasOlderFormat() bool { return d.hasOlderFormat }

// UpgradeFormat makes older releases refuse the directory, and must precede the first sync. It
// overwrites one copy of the header at a time, so it needs no space and a crash leaves a valid copy.
func (d *Directory) UpgradeFormat() error {
	for _, offset := range d.staleFormatCopies {
		target, _, err := d.OpenFile(FormatName)
		if err != nil {
			return err
		}
		if err := errors.Join(target.WriteDurableAt(d.encodeFormat(1), offset), target.Close()); err != nil {
			return err
		}
	}
	d.staleFormatCopies = nil
	return nil
}

// RepairFormat rewrites each copy of the header that is missing or differs. It returns [ErrCorrupt] if there was one.
func (d *Directory) RepairFormat() (err error) {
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
