package datadir

import (
	"slices"
	"sync"

	"github.com/helmsgate/ringkv/internal/runtime/vfs"
)

// GrowBuffer returns size bytes for file I/O, with unspecified contents if it reuses buffer.
func (d *Directory) GrowBuffer(buffer []byte, size int64) []byte {
	if int64(cap(buffer)) < size {
		buffer = vfs.NewBuffer(int(max(size, 2*int64(cap(buffer)))), int(d.blockBytes))
	}
	return buffer[:size]
}

// WithBuffer calls use with a pooled buffer of size bytes and unspecified contents.
func (d *Directory) WithBuffer(size int64, use func([]byte) error) error {
	buffer := d.GrowBuffer(d.buffers.popBuffer(size), size)
	defer d.buffers.pushBuffer(buffer)
	return use(buffer)
}

// bufferStack reuses the smallest buffer that fits, and among equals the most recently used one, which is likely in the CPU cache.
// A [sync.Pool] would grow a buffer for each processor that a worker runs on.
type bufferStack struct {
	mutex                sync.Mutex
	buffers              [][]byte
	totalBytes, maxBytes int
}

// popBuffer returns a buffer that is too small for size only if no other is idle.
func (s *bufferStack) popBuffer(size int64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	best := len(s.buffers) - 1
	if best < 0 {
		return nil
	}
	for index, candidate := range slices.Backward(s.buffers) {
		if int64(cap(candidate)) >= size && (cap(candidate) < cap(s.buffers[best]) || int64(cap(s.buffers[best])) < size) {
			best = index
		}
	}
	buffer := s.buffers[best]
	s.buffers, s.totalBytes = slices.Delete(s.buffers, best, best+1), s.totalBytes-cap(buffer)
	return buffer
}

func (s *bufferStack) pushBuffer(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.totalBytes+cap(buffer) <= s.maxBytes {
		s.buffers, s.totalBytes = append(s.buffers, buffer), s.totalBytes+cap(buffer)
	}
}

// GetIdleBufferBytes returns the size of the buffers that wait for reuse.
func (d *Directory) GetIdleBufferBytes() int64 {
	d.buffers.mutex.Lock()
	defer d.buffers.mutex.Unlock()
	return int64(d.buffers.totalBytes)
}
