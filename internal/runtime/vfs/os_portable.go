//go:build !linux

package vfs

func (f *osFile) WriteDurableAt(buffer []byte, offset int64) error {
	return f.writeAndSync(buffer, offset)
}

// Sync uses F_FULLFSYNC on macOS and FlushFileBuffers on Windows, which also flush the drive's cache.
func (f *osFile) Sync() error { return f.file.Sync() }

func (f *osFile) Allocate(size int64) error { return f.extendWithZeros(size) }
