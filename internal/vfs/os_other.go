//go:build !linux

package vfs

const directFlag = 0

func (f *osFile) WriteDurableAt(buffer []byte, offset int64) error {
	return f.writeAndSync(buffer, offset)
}

// Sync uses F_FULLFSYNC on macOS, which also flushes the drive's cache.
func (f *osFile) Sync() error { return f.file.Sync() }

func (f *osFile) Allocate(size int64) error { return f.extendWithZeros(size) }
