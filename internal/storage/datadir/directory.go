// Package datadir gives the parts of the store a locked data directory, its files,
// and an [Executor] that runs their I/O off the event loop.
package datadir

import (
	"errors"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/vfs"
)

const (
	// LogPrefix and DataPrefix start the names of segment files.
	LogPrefix  = "log-"
	DataPrefix = "data-"

	lockName           = "lock"
	maxIdleBufferBytes = 32 << 20
)

// ErrCorrupt reports stored bytes that fail their checksum or cannot be decoded.
var ErrCorrupt = errors.New("corrupt data")

var errStopped = errors.New("store is closed")

// Directory is a locked data directory. Unlike the rest of the store, it is
// used both on and off the loop.
type Directory struct {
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
	files      map[*File]struct{}
	buffers    bufferStack

	writtenBytes, readBytes atomic.Int64
}

// File is an open file of a directory. It counts its I/O.
type File struct {
	vfs.File
	directory *Directory
}

func (f *File) ReadAt(buffer []byte, offset int64) error {
	f.directory.readBytes.Add(int64(len(buffer)))
	return f.File.ReadAt(buffer, offset)
}

func (f *File) WriteAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.File.WriteAt(buffer, offset)
}

func (f *File) WriteDurableAt(buffer []byte, offset int64) error {
	f.directory.writtenBytes.Add(int64(len(buffer)))
	return f.File.WriteDurableAt(buffer, offset)
}

func (f *File) AllocateDurably(size int64) error {
	if err := f.Allocate(size); err != nil {
		return err
	}
	return f.Sync()
}

func (f *File) Close() error {
	f.directory.filesMutex.Lock()
	defer f.directory.filesMutex.Unlock()
	delete(f.directory.files, f)
	return f.File.Close()
}

// Open locks path and reads its format file, or creates that file with newSalt.
func Open(fs vfs.FS, path string, newSalt uint64) (*Directory, error) {
	if err := fs.MakeDirectory(path); err != nil {
		return nil, err
	}
	d := &Directory{fs: fs, path: path, blockBytes: int64(fs.GetBlockBytes()), salt: newSalt, files: map[*File]struct{}{}}
	var err error
	if d.lock, err = fs.Lock(d.GetPath(lockName)); err != nil {
		return nil, err
	}
	if err := d.loadFormat(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

// GetStamp returns the change time of the lock file, which is never written.
func (d *Directory) GetStamp() (int64, error) { return d.fs.GetChangeTime(d.GetPath(lockName)) }

// GetBlockBytes returns the alignment of all file I/O.
func (d *Directory) GetBlockBytes() int64 { return d.blockBytes }

// AlignUp rounds size up to whole blocks.
func (d *Directory) AlignUp(size int64) int64 { return AlignUp(size, d.blockBytes) }

// AlignUp rounds size up to a multiple of alignment.
func AlignUp(size, alignment int64) int64 { return (size + alignment - 1) / alignment * alignment }

// GetSalt returns the seed of frame checksums.
func (d *Directory) GetSalt() uint64 { return d.salt }

// GetInitialNames returns the sorted names of the files that [Open] found.
func (d *Directory) GetInitialNames() []string { return d.initialNames }

// GetIOBytes returns the bytes written to and read from all files since [Open].
func (d *Directory) GetIOBytes() (writtenBytes, readBytes int64) {
	return d.writtenBytes.Load(), d.readBytes.Load()
}

// GetFreeBytes returns the space available on the file system.
func (d *Directory) GetFreeBytes() (int64, error) { return d.fs.GetFreeBytes(d.path) }

// Sync makes earlier creations, renames and removals durable.
func (d *Directory) Sync() error { return d.fs.SyncDirectory(d.path) }

// Rename renames a file. The change is not durable before Sync.
func (d *Directory) Rename(oldName, newName string) error {
	return d.fs.Rename(d.GetPath(oldName), d.GetPath(newName))
}

// GetPath returns the path of the file with name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

func (d *Directory) OpenFile(name string) (*File, error) {
	opened, err := d.fs.Open(d.GetPath(name))
	if err != nil {
		return nil, err
	}
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	result := &File{File: opened, directory: d}
	d.files[result] = struct{}{}
	return result, nil
}

// OpenSizedFile is OpenFile that also returns the size of the file.
func (d *Directory) OpenSizedFile(name string) (*File, int64, error) {
	opened, err := d.OpenFile(name)
	if err != nil {
		return nil, 0, err
	}
	size, err := opened.GetSize()
	return opened, size, err
}

// RemoveFile closes opened and removes its name.
func (d *Directory) RemoveFile(name string, opened *File) error {
	return errors.Join(opened.Close(), d.fs.Remove(d.GetPath(name)))
}

func (d *Directory) RenameDurably(oldName, newName string) error {
	if err := d.Rename(oldName, newName); err != nil {
		return err
	}
	return d.Sync()
}

// GrowBuffer returns size bytes for file I/O, with unspecified contents if it reuses buffer.
func (d *Directory) GrowBuffer(buffer []byte, size int64) []byte {
	if int64(cap(buffer)) < size {
		buffer = vfs.NewBuffer(int(max(size, 2*int64(cap(buffer)))), int(d.blockBytes))
	}
	return buffer[:size]
}

// WithBuffer calls use with a pooled buffer of size bytes and unspecified contents.
func (d *Directory) WithBuffer(size int64, use func([]byte) error) error {
	buffer := d.GrowBuffer(d.buffers.popBuffer(), size)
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

func (d *Directory) RunUnlessStopped(work func() error) error {
	d.gate.RLock()
	defer d.gate.RUnlock()
	if d.isStopped {
		return errStopped
	}
	return work()
}

// stopWork waits for running work and cancels work that has not started.
func (d *Directory) stopWork() {
	d.gate.Lock()
	defer d.gate.Unlock()
	d.isStopped = true
}

func (d *Directory) Close() error {
	d.stopWork()
	var err error
	for opened := range d.files {
		err = errors.Join(err, opened.Close())
	}
	return errors.Join(err, d.lock.Close())
}
