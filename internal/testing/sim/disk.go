package sim

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

const dataDirectory = "data"

// Every written value starts with valueMarker and a decimal ID, so that a disk can
// tell which values it holds without knowing the storage format.
const valueMarker = "<value "

func formatValue(id, paddingBytes int) string {
	return fmt.Sprintf("%s%d>%s", valueMarker, id, strings.Repeat(".", paddingBytes))
}

// appendValueIDs appends the ID of every value in data to ids.
func appendValueIDs(ids []int, data []byte) []int {
	return appendMarkedIDs(appendMarkedIDs(ids, data, valueMarker), data, editMarker)
}

func appendMarkedIDs(ids []int, data []byte, marker string) []int {
	for {
		_, rest, isFound := bytes.Cut(data, []byte(marker))
		if !isFound {
			return ids
		}
		id := 0
		for data = rest; len(data) > 0 && '0' <= data[0] && data[0] <= '9'; data = data[1:] {
			id = 10*id + int(data[0]-'0')
		}
		ids = append(ids, id)
	}
}

// disk is an in-memory file system that records which values it has ever made durable.
type disk struct {
	*vfs.Memory
	durableValues  map[int]bool
	unsyncedValues []int
	// filesBeforeFull is nil unless the disk is full.
	filesBeforeFull []string
	// process is the last one that used the disk. Its Hardware gives each request a duration.
	process *simnet.Process
}

// Open implements vfs.FS.
func (d *disk) Open(filePath string) (vfs.File, error) {
	file, err := d.Memory.Open(filePath)
	if err != nil {
		return nil, err
	}
	return &diskFile{file, d}, nil
}

// hasExhaustedReserve reports whether err is a lack of space for a segment that the
// log reached only after the disk became full, with no spare file of segmentBytes left.
func (d *disk) hasExhaustedReserve(err error, segmentBytes int64) bool {
	pathError, hasPath := errors.AsType[*fs.PathError](err)
	if !vfs.IsNoSpace(err) || !hasPath || d.filesBeforeFull == nil || slices.Contains(d.filesBeforeFull, path.Base(pathError.Path)) {
		return false
	}
	names, err := d.List(dataDirectory)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "free-") && d.getFileSize(name) >= segmentBytes
	})
}

// getFileSize returns zero for a file that cannot be opened.
func (d *disk) getFileSize(name string) (size int64) {
	if file, err := d.Memory.Open(path.Join(dataDirectory, name)); err == nil {
		size, _ = file.GetSize()
		_ = file.Close()
	}
	return size
}

// corruptValue changes the last byte of every stored copy of value.
func (d *disk) corruptValue(value string) error {
	names, err := d.List(dataDirectory)
	for _, name := range names {
		err = errors.Join(err, d.corruptValueInFile(path.Join(dataDirectory, name), value))
	}
	return err
}

func (d *disk) corruptValueInFile(filePath, value string) (err error) {
	file, err := d.Memory.Open(filePath)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.GetSize()
	if err != nil {
		return err
	}
	blockBytes := d.GetBlockBytes()
	contents := make([]byte, int(size)/blockBytes*blockBytes)
	if err := file.ReadAt(contents, 0); err != nil {
		return err
	}
	for index := bytes.Index(contents, []byte(value)); index >= 0 && err == nil; index = bytes.Index(contents, []byte(value)) {
		offset := index + len(value) - 1
		contents[offset] ^= 1
		offset -= offset % blockBytes
		err = file.WriteDurableAt(contents[offset:offset+blockBytes], int64(offset))
	}
	return err
}

func (d *disk) markDurable() {
	for _, id := range d.unsyncedValues {
		d.durableValues[id] = true
	}
	d.unsyncedValues = d.unsyncedValues[:0]
}

type diskFile struct {
	vfs.File
	disk *disk
}

func (d *disk) chargeRequest(byteCount int, isDurable bool) {
	if d.process != nil {
		d.process.ChargeDisk(byteCount, isDurable)
	}
}

func (f *diskFile) ReadAt(buffer []byte, offset int64) error {
	f.disk.chargeRequest(len(buffer), false)
	return f.File.ReadAt(buffer, offset)
}

func (f *diskFile) WriteAt(buffer []byte, offset int64) error {
	f.disk.chargeRequest(len(buffer), false)
	f.disk.unsyncedValues = appendValueIDs(f.disk.unsyncedValues, buffer)
	return f.File.WriteAt(buffer, offset)
}

func (f *diskFile) WriteDurableAt(buffer []byte, offset int64) error {
	f.disk.chargeRequest(len(buffer), true)
	f.disk.unsyncedValues = appendValueIDs(f.disk.unsyncedValues, buffer)
	return f.finishSync(f.File.WriteDurableAt(buffer, offset))
}

func (f *diskFile) Sync() error {
	f.disk.chargeRequest(0, true)
	return f.finishSync(f.File.Sync())
}

func (f *diskFile) finishSync(err error) error {
	if err == nil {
		f.disk.markDurable()
	}
	return err
}
