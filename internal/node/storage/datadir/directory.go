// Package datadir gives the parts of the store a locked data directory, its files,
// and an [Executor] that runs their I/O off the event loop.
package datadir

import (
	"errors"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

const (
	// LogPrefix and DataPrefix start the names of segment files.
	LogPrefix  = "log-"
	DataPrefix = "data-"

	lockName = "lock"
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
	// version is the directory's format version. storedVersions has that in each copy of the header, or zero for an invalid copy.
	version        uint32
	storedVersions [formatCopyCount]uint32
	// formatMutex guards both, and the file, once the store runs.
	formatMutex                    sync.Mutex
	isUpgradeRequested, isUpgraded atomic.Bool
	// initialNames lists the files present when the directory was opened.
	initialNames []string

	// gate is held for reading by all work, so that Close can wait for it.
	gate      sync.RWMutex
	isStopped bool

	descriptors descriptorCache
	buffers     bufferStack

	writtenBytes, readBytes atomic.Int64
}

// Limits bounds the resources of a [Directory].
type Limits struct {
	// MaxOpenFiles bounds the descriptors of the files that are not in use.
	MaxOpenFiles       int
	MaxIdleBufferBytes int
}

// Open locks path and reads its format file, or creates that file with newSalt.
func Open(fs vfs.FS, path string, newSalt uint64, limits Limits) (*Directory, error) {
	if err := fs.MakeDirectory(path); err != nil {
		return nil, err
	}
	d := &Directory{fs: fs, path: path, blockBytes: int64(fs.GetBlockBytes()), salt: newSalt}
	d.descriptors.maxCount, d.buffers.maxBytes = limits.MaxOpenFiles, limits.MaxIdleBufferBytes
	var err error
	if d.lock, err = fs.Lock(d.GetPath(lockName)); err != nil {
		return nil, err
	}
	if err := d.loadFormat(); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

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

// GetPath returns the path of the file with name.
func (d *Directory) GetPath(name string) string { return filepath.Join(d.path, name) }

// RunUnlessStopped runs work, off the loop, unless the directory is closing. Closing waits for it.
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

// Close waits for running work, closes all files and releases the lock.
func (d *Directory) Close() error {
	d.stopWork()
	return errors.Join(d.descriptors.closeAll(), d.lock.Close())
}
