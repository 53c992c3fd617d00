//go:build unix

package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Open implements [FS]. It uses buffered I/O if the file system refuses direct I/O.
func (OS) Open(path string) (File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|directFlag, fileMode)
	isRefused := errors.Is(err, unix.EINVAL)
	if isRefused {
		file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	}
	if err != nil {
		return nil, err
	}
	opened := &osFile{file: file, descriptor: int(file.Fd())}
	if err := opened.markInUse(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened.dropCleanPages()
	if isRefused || directFlag == 0 {
		return opened, nil
	}
	return directFile{opened}, nil
}

// Rename implements [FS].
func (OS) Rename(oldPath, newPath string) error { return os.Rename(oldPath, newPath) }

// Remove implements [FS].
func (OS) Remove(path string) error { return os.Remove(path) }

// GetFreeBytes implements [FS].
func (OS) GetFreeBytes(directory string) (int64, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return 0, fmt.Errorf("statfs %s: %w", directory, err)
	}
	return getAvailableBytes(&status), nil
}

type osFile struct {
	file       *os.File
	descriptor int
}

type directFile struct{ *osFile }

func (f directFile) GetDescriptor() int { return f.descriptor }

func (f *osFile) ReadAt(buffer []byte, offset int64) error {
	return readBlocks(buffer, offset, func(buffer []byte, offset int64) (count int, err error) {
		err = f.retryInterrupted("pread", func() error {
			count, err = unix.Pread(f.descriptor, buffer, offset)
			return err
		})
		return count, err
	})
}

// readBlocks treats a partial block as the end of the file. [os.File.ReadAt] would
// continue at an unaligned offset, which direct I/O on XFS refuses with EINVAL.
func readBlocks(buffer []byte, offset int64, read func([]byte, int64) (int, error)) error {
	for len(buffer) > 0 {
		count, err := read(buffer, offset)
		if err != nil {
			return err
		}
		if buffer, offset = buffer[count:], offset+int64(count); count == 0 || count%osBlockBytes != 0 {
			break
		}
	}
	clear(buffer)
	return nil
}

func (f *osFile) retryInterrupted(name string, call func() error) error {
	for {
		err := call()
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: name, Path: f.file.Name(), Err: err}
		}
	}
}

// OpenPrivateFile opens the file at path for reading and writing, and follows no symbolic link. A file that it
// creates is accessible to this user alone. With isExclusive, it fails if the file exists.
func OpenPrivateFile(path string, isExclusive bool) (*os.File, error) {
	flags := os.O_RDWR | os.O_CREATE | unix.O_NOFOLLOW
	if isExclusive {
		flags |= os.O_EXCL
	}
	return os.OpenFile(path, flags, fileMode)
}

// IsPrivate reports whether file belongs to this user, has one name, and is accessible to no other user.
func IsPrivate(file *os.File) (bool, error) {
	info, err := file.Stat()
	if err != nil {
		return false, err
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return info.Mode()&^fileMode == 0 && int(status.Uid) == os.Geteuid() && status.Nlink == 1, nil
}

// SyncDirectory makes earlier creations, renames and removals in directory durable. It needs read permission.
func SyncDirectory(directory string) error {
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
