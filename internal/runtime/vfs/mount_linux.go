package vfs

import (
	"fmt"
	"io/fs"

	"golang.org/x/sys/unix"
)

// isMountRoot also detects a bind mount within one file system, which has the device number of its parent. It needs Linux 5.8.
func isMountRoot(path string) bool {
	var status unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_SYNC_AS_STAT, 0, &status) == nil && status.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
}

// GetVolumeID identifies what is mounted at mountPoint. It omits the device number, which a reboot may change.
func GetVolumeID(mountPoint string) (string, error) {
	root, err := (OS{}).GetFileID(mountPoint)
	if err != nil {
		return "", err
	}
	if root.birthNanoseconds != 0 {
		return fmt.Sprintf("inode %d, created %d", root.inode, root.birthNanoseconds), nil
	}
	// XFS derives Fsid from the device number, so it serves only a file system without creation times.
	var status unix.Statfs_t
	if err := unix.Statfs(mountPoint, &status); err != nil {
		return "", &fs.PathError{Op: "statfs", Path: mountPoint, Err: err}
	}
	return fmt.Sprintf("inode %d, file system %x", root.inode, status.Fsid.Val), nil
}
