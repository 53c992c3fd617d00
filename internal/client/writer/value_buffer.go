package writer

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

// valueBuffer is the memory of Operation.Value.
type valueBuffer struct {
	data      []byte
	sizeClass int
}

var valueBufferPools [24 << sizeClassBits]sync.Pool

// takeValueBuffer returns a buffer of at least byteCount bytes, which is at most record.MaxValueBytes.
func takeValueBuffer(byteCount int) *valueBuffer {
	last := uint(max(byteCount, minBufferBytes) - 1)
	shift := bits.Len(last) - 1 - sizeClassBits
	sizeClass := shift<<sizeClassBits + int(last>>shift)
	if pooled, isPooled := valueBufferPools[sizeClass].Get().(*valueBuffer); isPooled {
		return pooled
	}
	return &valueBuffer{data: make([]byte, (last>>shift+1)<<shift), sizeClass: sizeClass}
}

// free makes b, which may be nil, available to another operation.
func (b *valueBuffer) free() {
	if b != nil {
		valueBufferPools[b.sizeClass].Put(b)
	}
}

// CopyValue replaces o.Value with a private copy, which is compressed if mayCompress and that
// pays. It may be called from any goroutine, before Reserve.
func (o *Operation) CopyValue(mayCompress bool) {
	if len(o.Value) == 0 {
		o.Value = nil
		return
	}
	copyBytes := func(source []byte) []byte {
		o.buffer = takeValueBuffer(len(source))
		return append(o.buffer.data[:0], source...)
	}
	if mayCompress {
		o.Value, o.IsCompressed = record.CompressValueWith(o.Value, copyBytes)
	} else {
		o.Value = copyBytes(o.Value)
	}
}

// countValueBytes returns what o.Value counts against Options.MaxPendingBytes.
func (o *Operation) countValueBytes() int {
	if o.buffer != nil {
		return len(o.buffer.data)
	}
	return len(o.Value)
}

// freeValue drops o.Value, which nothing else may refer to.
func (o *Operation) freeValue() {
	o.buffer.free()
	o.Value, o.buffer = nil, nil
}
