package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	// osBlockBytes covers drives with 4 KiB physical sectors, on which a
	// 512-byte write rewrites its neighbors.
	osBlockBytes  = 4096
	fileMode      = 0o600
	directoryMode = 0o700
)

// OS is the operating system's file system.
type OS struct{}

// GetBlockBytes implements [FS].
func (OS) GetBlockBytes() int { return osBlockBytes }

// MakeDirectory implements [FS].
func (o OS) MakeDirectory(directory string) error {
	directory = filepath.Clean(directory)
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(directory)
	if err := o.MakeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(directory, directoryMode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return o.SyncDirectory(parent)
}

// Lock implements [FS].
func (OS) Lock(path string) (io.Closer, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// List implements [FS].
func (OS) List(directory string) ([]string, error) {
	entries, err := os.ReadDir(directory)
	var names []string
	for _, entry := range entries {
		if !entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// Open implements [FS]. It uses buffered I/O if the file system refuses direct I/O.
func (OS) Open(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|directFlag, fileMode)
	if errors.Is(err, unix.EINVAL) {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	}
	if err != nil {
		return nil, err
	}
	return &osFile{file: file, descriptor: int(file.Fd())}, nil
}

// Rename implements [FS].
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements [FS].
func (OS) Remove(path string) error { return os.Remove(path) }

// SyncDirectory implements [FS].
func (OS) SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// GetFreeBytes implements [FS].
func (OS) GetFreeBytes(directory string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, fmt.Errorf("statfs %s: %w", directory, err)
	}
	return int64(status.Bavail * uint64(status.Bsize)), nil
}

type osFile struct {
	file       *os.File
	descriptor int
}

func (f *osFile) ReadAt(buffer []byte, offset int64) error {
	count, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[count:])
		return nil
	}
	return err
}

func (f *osFile) WriteAt(buffer []byte, offset int64) error {
	_, err := f.file.WriteAt(buffer, offset)
	return err
}

func (f *osFile) writeAndSync(buffer []byte, offset int64) error {
	if err := f.WriteAt(buffer, offset); err != nil {
		return err
	}
	return f.Sync()
}

// extendWithZeros allocates space on a file system that has no fallocate.
func (f *osFile) extendWithZeros(size int64) error {
	const stepBytes = 1 << 20
	offset, err := f.GetSize()
	zeros := NewBuffer(stepBytes, osBlockBytes)
	for ; err == nil && offset < size; offset += stepBytes {
		err = f.WriteAt(zeros[:min(stepBytes, size-offset)], offset)
	}
	return err
}

func (f *osFile) GetSize() (int64, error) {
	info, err := f.file.Stat()
	if err != nil {
		return 0, err
	}
	return info.Size(), nil
}

func (f *osFile) Close() error { return f.file.Close() }
