//go:build unix && !linux

package vfs

import "golang.org/x/sys/unix"

const directFlag = 0

func (f *osFile) WriteDurableAt(buffer []byte, offset int64) error {
	return f.writeAndSync(buffer, offset)
}

// Sync uses F_FULLFSYNC on macOS, which also flushes the drive's cache.
func (f *osFile) Sync() error { return f.file.Sync() }

func (f *osFile) Allocate(size int64) error { return f.extendWithZeros(size) }

func (f *osFile) dropCleanPages() {}

func getAvailableBytes(status *unix.Statfs_t) int64 {
	return int64(status.Bavail) * int64(status.Bsize)
}
