package vfs

import (
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

const directFlag = unix.O_DIRECT

// WriteDurableAt uses one system call, which is a single FUA write on drives that have it.
func (f *osFile) WriteDurableAt(buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		count, err := unix.Pwritev2(f.descriptor, [][]byte{buffer}, offset, unix.RWF_DSYNC)
		switch {
		case err == nil:
			buffer, offset = buffer[count:], offset+int64(count)
		case errors.Is(err, errors.ErrUnsupported):
			return f.writeAndSync(buffer, offset)
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: "pwritev2", Path: f.file.Name(), Err: err}
		}
	}
	return nil
}

func (f *osFile) Sync() error {
	return f.retryInterrupted("fdatasync", func() error { return unix.Fdatasync(f.descriptor) })
}

func (f *osFile) Allocate(size int64) error {
	err := f.retryInterrupted("fallocate", func() error { return unix.Fallocate(f.descriptor, 0, 0, size) })
	if errors.Is(err, errors.ErrUnsupported) {
		return f.extendWithZeros(size)
	}
	return err
}

// dropCleanPages matters without direct I/O. After a failed fsync, Linux keeps the
// unwritten pages as clean, and a restarted process would read them as durable.
func (f *osFile) dropCleanPages() {
	_ = unix.Fadvise(f.descriptor, 0, 0, unix.FADV_DONTNEED) // fails only for a pipe or invalid arguments
}

// getAvailableBytes uses Frsize, the unit of Bavail. Bsize is the preferred I/O
// size, which is larger on virtiofs and other FUSE file systems.
func getAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail * uint64(status.Frsize))
}

// GetFileID implements [FS].
func (OS) GetFileID(path string) (FileID, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_SYNC_AS_STAT, unix.STATX_INO|unix.STATX_BTIME, &status); err != nil {
		return FileID{}, &fs.PathError{Op: "statx", Path: path, Err: err}
	}
	id := FileID{device: unix.Mkdev(status.Dev_major, status.Dev_minor), inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.birthNanoseconds = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return id, nil
}
