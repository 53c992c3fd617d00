// Package values makes the stored bytes of a write on the caller's goroutine: a pooled copy (buffer.go), which is compressed,
// or is a delta from an earlier value of its key (anchors.go). It is safe for concurrent use, except for the methods of AnchorReference.
package values

import (
	"math/bits"
	"sync"

	"github.com/helmsgate/ringkv/internal/protocol/record"
)

// The copy of a value is most of what a write allocates, and it lives for one round trip. So copies
// come from pools, in sizes that waste at most a fifth.
const (
	minBufferBytes = 64
	// sizeClassBits gives four sizes between two powers of two.
	sizeClassBits = 2
)

// Buffer is the memory of Stored.Bytes.
type Buffer struct {
	data      []byte
	sizeClass int
}

var bufferPools [24 << sizeClassBits]sync.Pool

// takeBuffer returns a buffer of at least byteCount bytes, which is at most record.MaxValueBytes.
func takeBuffer(byteCount int) *Buffer {
	last := uint(max(byteCount, minBufferBytes) - 1)
	shift := bits.Len(last) - 1 - sizeClassBits
	sizeClass := shift<<sizeClassBits + int(last>>shift)
	if pooled, isPooled := bufferPools[sizeClass].Get().(*Buffer); isPooled {
		return pooled
	}
	return &Buffer{data: make([]byte, (last>>shift+1)<<shift), sizeClass: sizeClass}
}

// Free makes b, which may be nil, available to another operation.
func (b *Buffer) Free() {
	if b != nil {
		bufferPools[b.sizeClass].Put(b)
	}
}

// GetSize returns the memory of b.
func (b *Buffer) GetSize() int { return len(b.data) }

// Stored is the stored bytes of one value. It is zero for an empty one.
type Stored struct {
	// Bytes is in Buffer, and is immutable.
	Bytes        []byte
	IsCompressed bool
	Buffer       *Buffer
	Anchor       AnchorReference
}

// CopyValue returns a private copy of value, which is compressed if mayCompress and that pays.
func CopyValue(value []byte, mayCompress bool) (stored Stored) {
	copyBytes := func(source []byte) []byte {
		stored.Buffer = takeBuffer(len(source))
		return append(stored.Buffer.data[:0], source...)
	}
	switch {
	case len(value) == 0:
	case mayCompress:
		stored.Bytes, stored.IsCompressed = record.CompressValueWith(value, copyBytes)
	default:
		stored.Bytes = copyBytes(value)
	}
	return stored
}
