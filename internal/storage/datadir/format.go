package datadir

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

const (
	formatName    = "format"
	newFormatName = "format.new"
	formatMagic   = "ringkv\x00\x00"
	formatVersion = 1
	// formatBytes is the size of one of the format file's two copies, each in its own block.
	formatBytes     = 32
	formatCopyCount = 2
)

// ErrFormat reports a data directory that this version cannot read.
var ErrFormat = errors.New("unsupported data directory format")

func (d *Directory) loadFormat() (err error) {
	if d.initialNames, err = d.fs.List(d.path); err != nil {
		return err
	}
	buffer := d.GrowBuffer(nil, formatCopyCount*d.blockBytes)
	if !slices.Contains(d.initialNames, formatName) {
		return d.createFormat(buffer)
	}
	source, err := d.OpenFile(formatName)
	if err != nil {
		return err
	}
	if err := errors.Join(source.ReadAt(buffer, 0), source.Close()); err != nil {
		return err
	}
	for block := range slices.Chunk(buffer, int(d.blockBytes)) {
		if !bytes.HasPrefix(block, []byte(formatMagic)) || binary.LittleEndian.Uint64(block[24:]) != xxh3.Hash(block[:24]) {
			continue
		}
		version, blockBytes := binary.LittleEndian.Uint32(block[8:]), int64(binary.LittleEndian.Uint32(block[12:]))
		if version != formatVersion || blockBytes != d.blockBytes {
			return fmt.Errorf("%w: version %d with %d-byte blocks, expected version %d with %d-byte blocks",
				ErrFormat, version, blockBytes, formatVersion, d.blockBytes)
		}
		d.salt = binary.LittleEndian.Uint64(block[16:])
		return nil
	}
	return fmt.Errorf("%w: file %q has no valid header", ErrFormat, formatName)
}

func (d *Directory) createFormat(buffer []byte) error {
	for _, name := range d.initialNames {
		if strings.HasPrefix(name, LogPrefix) || strings.HasPrefix(name, DataPrefix) {
			return fmt.Errorf("%w: segment %q is present but file %q is missing", ErrFormat, name, formatName)
		}
	}
	header := binary.LittleEndian.AppendUint32(append(make([]byte, 0, formatBytes), formatMagic...), formatVersion)
	header = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(header, uint32(d.blockBytes)), d.salt)
	header = binary.LittleEndian.AppendUint64(header, xxh3.Hash(header))
	for block := range slices.Chunk(buffer, int(d.blockBytes)) {
		copy(block, header)
	}
	target, err := d.OpenFile(newFormatName)
	if err != nil {
		return err
	}
	if err := errors.Join(target.WriteDurableAt(buffer, 0), target.Close()); err != nil {
		return err
	}
	return d.RenameDurably(newFormatName, formatName)
}
