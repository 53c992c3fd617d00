//go:build unix && !linux

package vfs

import (
	"os"
	"syscall"
)

// GetFileID implements [FS].
func (OS) GetFileID(path string) (FileID, error) {
	info, err := os.Stat(path)
	if err != nil {
		return FileID{}, err
	}
	status, _ := info.Sys().(*syscall.Stat_t)
	return FileID{device: uint64(status.Dev), inode: status.Ino}, nil //nolint:unconvert // The type of Dev depends on the platform.
}
