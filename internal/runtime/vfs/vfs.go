// Package vfs is the file system interface of the storage engine.
//
// [OS] uses direct I/O where the platform has it. [Memory] is deterministic,
// and can lose power, fail operations, fill up and corrupt data.
package vfs

import (
	"errors"
	"io"
	"syscall"
	"unsafe"

	"github.com/helmsgate/ringkv/internal/runtime/oserror"
)

// ErrLocked reports that another user holds a lock file.
var ErrLocked = errors.New("locked by another process")

// FS is a file system. It and its files are safe for concurrent use.
type FS interface {
	// GetBlockBytes returns the alignment of every offset, length and buffer
	// address in file I/O. An interrupted write damages only its own blocks.
	GetBlockBytes() int
	// MakeDirectory creates directory and its parents, if they are absent, and makes them durable.
	MakeDirectory(directory string) error
	// Lock creates and exclusively locks the file at path, or returns [ErrLocked]. When
	// it succeeds, no write of an earlier holder to a file of the same directory is still in flight.
	Lock(path string) (io.Closer, error)
	// List returns the sorted names of the files in directory.
	List(directory string) ([]string, error)
	// Open opens the file at path for reading and writing, and creates it if it is absent.
	Open(path string) (File, error)
	// Rename atomically moves a file within its directory. Open files stay valid.
	Rename(oldPath, newPath string) error
	// Remove deletes the file at path.
	Remove(path string) error
	// GetFileID returns the identity of the file at path, which Rename preserves.
	GetFileID(path string) (FileID, error)
	// SyncDirectory makes earlier creations, renames and removals in directory durable.
	SyncDirectory(directory string) error
	// GetFreeBytes returns the space available for new data in directory.
	GetFreeBytes(directory string) (int64, error)
}

// FileID tells files apart. A file system gives the inode number of a deleted file to a later one,
// so on Linux it has the time of creation too, if the file system records that.
type FileID struct {
	device, inode    uint64
	birthNanoseconds int64
}

// File is an open file. Buffers come from [NewBuffer].
type File interface {
	// ReadAt fills buffer from offset. Bytes past the end of the file read as zero.
	ReadAt(buffer []byte, offset int64) error
	// WriteAt writes buffer at offset. The data is not durable before Sync.
	WriteAt(buffer []byte, offset int64) error
	// WriteDurableAt writes buffer at offset and returns when that data is durable.
	WriteDurableAt(buffer []byte, offset int64) error
	// Sync makes all earlier writes and the file's size durable. After an error those
	// writes may be lost, even if a later Sync succeeds.
	Sync() error
	// Allocate extends the file to at least size bytes and reserves their space.
	Allocate(size int64) error
	// GetSize returns the length of the file in bytes.
	GetSize() (int64, error)
	Close() error
}

// DirectFile is a [File] of the operating system that bypasses the page cache.
type DirectFile interface {
	File
	// GetDescriptor returns the file's descriptor, which is valid until Close.
	GetDescriptor() int
}

// IsNoSpace reports whether err was caused by a full disk, an exhausted quota or a lack of descriptors.
func IsNoSpace(err error) bool {
	return errors.Is(err, oserror.NoSpace) || errors.Is(err, oserror.QuotaExceeded) || IsOutOfDescriptors(err)
}

// IsOutOfDescriptors reports whether err was caused by the limit on the open files of the process or the system.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// NewBuffer returns size zero bytes at an address that is a multiple of blockBytes.
func NewBuffer(size, blockBytes int) []byte {
	buffer := make([]byte, size+blockBytes)
	address := uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) //nolint:gosec // The address is only inspected.
	start := blockBytes - int(address%uintptr(blockBytes))
	return buffer[start : start+size : start+size]
}
