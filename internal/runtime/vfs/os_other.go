//go:build unix && !linux

package vfs

import "golang.org/x/sys/unix"

const directFlag = 0

func (f *osFile) dropCleanPages() {}

func getAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail) * int64(status.Bsize)
}
