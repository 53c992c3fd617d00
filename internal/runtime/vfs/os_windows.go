package vfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

type osFile struct{ file *os.File }

// Open implements [FS] with buffered I/O.
func (OS) Open(path string) (File, error) {
	file, err := OpenPrivateFile(path, false)
	if err != nil {
		return nil, err
	}
	return &osFile{file}, nil
}

// Rename implements [FS]. Unlike [os.Rename], [os.Root.Rename] asks for POSIX semantics, which can replace an open file.
func (OS) Rename(oldPath, newPath string) error {
	return runInParent(oldPath, func(parent *os.Root, name string) error { return parent.Rename(name, filepath.Base(newPath)) })
}

// Remove implements [FS]. With the POSIX semantics of [os.Root.Remove], the name of an open file is free at once.
func (OS) Remove(path string) error { return runInParent(path, (*os.Root).Remove) }

func runInParent(path string, run func(parent *os.Root, name string) error) error {
	parent, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(run(parent, filepath.Base(path)), parent.Close())
}

// Lock implements [FS]. Every write is synchronous, so none outlives its process.
func (OS) Lock(path string) (io.Closer, error) {
	file, err := OpenPrivateFile(path, false)
	if err != nil {
		return nil, err
	}
	if err := TryExclusiveLock(file); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// TryExclusiveLock locks file until it is closed, or returns [ErrLocked].
func TryExclusiveLock(file *os.File) error {
	// A lock also denies reads of its range, so the range is one byte past any data.
	err := windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK|windows.LOCKFILE_FAIL_IMMEDIATELY,
		0, 1, 0, &windows.Overlapped{OffsetHigh: math.MaxInt32})
	if errors.Is(err, windows.ERROR_LOCK_VIOLATION) {
		return ErrLocked
	}
	return os.NewSyscallError("LockFileEx", err)
}

// GetFileID implements [FS].
func (OS) GetFileID(path string) (FileID, error) {
	file, err := openSharedFile(path, windows.OPEN_EXISTING, nil)
	if err != nil {
		return FileID{}, err
	}
	info, err := getFileInformation(file)
	id := FileID{device: uint64(info.VolumeSerialNumber), inode: uint64(info.FileIndexHigh)<<32 | uint64(info.FileIndexLow)}
	return id, errors.Join(err, file.Close())
}

func getFileInformation(file *os.File) (info windows.ByHandleFileInformation, err error) {
	err = windows.GetFileInformationByHandle(windows.Handle(file.Fd()), &info)
	return info, os.NewSyscallError("GetFileInformationByHandle", err)
}

// openSharedFile differs from [os.OpenFile] in that the file can be renamed or removed while it is open.
// If path is a symbolic link, it opens the link.
func openSharedFile(path string, disposition uint32, attributes *windows.SecurityAttributes) (*os.File, error) {
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	var handle windows.Handle
	name, err := windows.UTF16PtrFromString(path)
	if err == nil {
		handle, err = windows.CreateFile(name, windows.GENERIC_READ|windows.GENERIC_WRITE, shareMode, attributes, disposition,
			windows.FILE_ATTRIBUTE_NORMAL|windows.FILE_FLAG_OPEN_REPARSE_POINT, 0)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// GetFreeBytes implements [FS].
func (OS) GetFreeBytes(directory string) (int64, error) {
	var freeBytes uint64
	name, err := windows.UTF16PtrFromString(directory)
	if err == nil {
		err = windows.GetDiskFreeSpaceEx(name, &freeBytes, nil, nil)
	}
	if err != nil {
		return 0, &fs.PathError{Op: "GetDiskFreeSpaceEx", Path: directory, Err: err}
	}
	return int64(freeBytes), nil
}

func (f *osFile) ReadAt(buffer []byte, offset int64) error {
	count, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		clear(buffer[count:])
		return nil
	}
	return err
}

// SyncDirectory asks the file system to make earlier changes of directory durable. It never fails, because
// Windows documents that request only for files, and needs write access, which an ancestor may deny.
func SyncDirectory(directory string) error {
	_ = flushDirectory(directory)
	return nil
}

func flushDirectory(directory string) error {
	file, err := os.OpenFile(directory, os.O_WRONLY|windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
