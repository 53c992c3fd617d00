package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	lockName      = "lock"
	formatName    = "format"
	newFormatName = "format.new"
	formatMagic   = "ringkv\x00\x00"
	formatVersion = 1
	// formatBytes is the size of one of the format file's two copies, each in its own block.
	formatBytes     = 32
	formatCopyCount = 2

	maxIdleBufferBytes = 32 << 20
)

var errStopped = errors.New("store is closed")

// directory is a locked data directory. Unlike the rest of the package, it is
// used both on and off the loop.
type directory struct {
	fs         vfs.FS
	path       string
	blockBytes int64
	// salt seeds frame checksums. It never leaves the node, so no value can imitate a frame.
	salt uint64
	lock io.Closer
	// initialNames lists the files present when the directory was opened.
	initialNames []string

	// gate is held for reading by all work, so that Close can wait for it.
	gate      sync.RWMutex
	isStopped bool

	filesMutex sync.Mutex
	files      map[*file]struct{}
	buffers    bufferStack

	writtenBytes, readBytes atomic.Int64
}

// file is an open file of a directory. It counts its I/O.
type file struct {
	vfs.File
	directory *directory
}

func (f *file) ReadAt(buffer []byte, offset int64) error {
	f.directory.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (f *file) WriteAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.File.WriteAt(buffer, offset)
}

func (f *file) WriteDurableAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.File.WriteDurableAt(buffer, offset)
}

func (f *file) allocateDurably(size int64) error {
	if err := f.Allocate(size); err != nil {
		return err
	}
	return f.Sync()
}

func (f *file) Close() error {
	f.directory.filesMutex.Lock()
	defer f.directory.filesMutex.Unlock()
	delete(f.directory.files, f)
	return f.File.Close()
}

// openDirectory locks path and reads its format file, or creates that file with newSalt.
func openDirectory(fs vfs.FS, path string, newSalt uint64) (*directory, error) {
	if err := fs.MakeDirectory(path); err != nil {
		return nil, err
	}
	d := &directory{fs: fs, path: path, blockBytes: int64(fs.GetBlockBytes()), salt: newSalt, files: map[*file]struct{}{}}
	var err error
	if d.lock, err = fs.Lock(d.getPath(lockName)); err != nil {
		return nil, err
	}
	if err := d.loadFormat(); err != nil {
		return nil, errors.Join(err, d.close())
	}
	return d, nil
}

// GetDirectoryStamp returns a value that differs between the data directory and any
// file-level copy of it: the change time of the lock file, which is never written.
func (s *Store) GetDirectoryStamp() (int64, error) {
	return s.directory.fs.GetChangeTime(s.directory.getPath(lockName))
}

func (d *directory) loadFormat() (err error) {
	if d.initialNames, err = d.fs.List(d.path); err != nil {
		return err
	}
	buffer := d.growBuffer(nil, formatCopyCount*d.blockBytes)
	if !slices.Contains(d.initialNames, formatName) {
		return d.createFormat(buffer)
	}
	source, err := d.openFile(formatName)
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

func (d *directory) createFormat(buffer []byte) error {
	for _, name := range d.initialNames {
		if _, isSegment := parseSegmentName(name); isSegment {
			return fmt.Errorf("%w: segment %q is present but file %q is missing", ErrFormat, name, formatName)
		}
	}
	header := binary.LittleEndian.AppendUint32(append(make([]byte, 0, formatBytes), formatMagic...), formatVersion)
	header = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(header, uint32(d.blockBytes)), d.salt)
	header = binary.LittleEndian.AppendUint64(header, xxh3.Hash(header))
	for block := range slices.Chunk(buffer, int(d.blockBytes)) {
		copy(block, header)
	}
	target, err := d.openFile(newFormatName)
	if err != nil {
		return err
	}
	if err := errors.Join(target.WriteDurableAt(buffer, 0), target.Close()); err != nil {
		return err
	}
	return d.renameDurably(newFormatName, formatName)
}

func (d *directory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *directory) openFile(name string) (*file, error) {
	opened, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	result := &file{File: opened, directory: d}
	d.files[result] = struct{}{}
	return result, nil
}

func (d *directory) removeFile(name string, opened *file) error {
	return errors.Join(opened.Close(), d.fs.Remove(d.getPath(name)))
}

func (d *directory) renameDurably(oldName, newName string) error {
	if err := d.fs.Rename(d.getPath(oldName), d.getPath(newName)); err != nil {
		return err
	}
	return d.fs.SyncDirectory(d.path)
}

// growBuffer returns size bytes for file I/O, with unspecified contents if it reuses buffer.
func (d *directory) growBuffer(buffer []byte, size int64) []byte {
	if int64(cap(buffer)) < size {
		buffer = vfs.NewBuffer(int(max(size, 2*int64(cap(buffer)))), int(d.blockBytes))
	}
	return buffer[:size]
}

// withBuffer calls use with a pooled buffer of size bytes and unspecified contents.
func (d *directory) withBuffer(size int64, use func([]byte) error) error {
	buffer := d.growBuffer(d.buffers.popBuffer(), size)
	defer d.buffers.pushBuffer(buffer)
	return use(buffer)
}

// bufferStack reuses the most recently used buffer, which is likely in the CPU cache.
// A [sync.Pool] would grow a buffer for each processor that a worker runs on.
type bufferStack struct {
	mutex      sync.Mutex
	buffers    [][]byte
	totalBytes int
}

func (s *bufferStack) popBuffer() (buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := len(s.buffers) - 1; last >= 0 {
		buffer, s.buffers[last], s.buffers = s.buffers[last], nil, s.buffers[:last]
		s.totalBytes -= cap(buffer)
	}
	return buffer
}

func (s *bufferStack) pushBuffer(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totalBytes+cap(buffer) <= maxIdleBufferBytes {
		s.buffers, s.totalBytes = append(s.buffers, buffer), s.totalBytes+cap(buffer)
	}
}

func (d *directory) runUnlessStopped(work func() error) error {
	d.gate.RLock()
	defer d.gate.RUnlock()
	if d.isStopped {
		return errStopped
	}
	return work()
}

// stopWork waits for running work and cancels work that has not started.
func (d *directory) stopWork() {
	d.gate.Lock()
	defer d.gate.Unlock()
	d.isStopped = true
}

func (d *directory) close() error {
	d.stopWork()
	var err error
	for opened := range d.files {
		err = errors.Join(err, opened.Close())
	}
	return errors.Join(err, d.lock.Close())
}
