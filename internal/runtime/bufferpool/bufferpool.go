// Package bufferpool reuses the byte buffers and objects of an event loop, so that values in transit make no garbage.
package bufferpool

import (
	"math/bits"

	"github.com/helmsgate/ringkv/internal/runtime/invariant"
)

// minClass is the binary logarithm of the smallest buffer.
const minClass = 9

// Pool keeps empty buffers in stacks, one for each power of two, so that a taken buffer is likely in the CPU cache.
// Unlike a sync.Pool it is bounded, and survives garbage collections. It is not safe for concurrent use.
type Pool struct {
	// MaxBytes bounds the capacity of the idle buffers.
	MaxBytes  int
	idleBytes int
	// stacks[class] holds buffers of at least 1<<class bytes.
	stacks [32][][]byte
}

// TakeBuffer returns an empty buffer with a capacity of at least minBytes.
func (p *Pool) TakeBuffer(minBytes int) []byte {
	class := bits.Len(uint(max(minBytes, 1<<minClass) - 1))
	stack := p.stacks[class]
	last := len(stack) - 1
	if last < 0 {
		return make([]byte, 0, 1<<class)
	}
	buffer := stack[last]
	stack[last], p.stacks[class] = nil, stack[:last]
	p.idleBytes -= cap(buffer)
	return buffer
}

// ReturnBuffer ends the caller's use of buffer, which need not come from the pool.
func (p *Pool) ReturnBuffer(buffer []byte) {
	if invariant.IsEnabled {
		invariant.Overwrite(buffer)
	}
	if cap(buffer) < 1<<minClass || cap(buffer) > p.MaxBytes {
		return
	}
	p.Trim(p.MaxBytes - cap(buffer))
	class := bits.Len(uint(cap(buffer))) - 1
	p.stacks[class], p.idleBytes = append(p.stacks[class], buffer[:0]), p.idleBytes+cap(buffer)
}

// Trim frees idle buffers until they have at most maxBytes. The largest go first, so that a burst of them does not shut out the usual sizes.
func (p *Pool) Trim(maxBytes int) {
	for class := len(p.stacks) - 1; p.idleBytes > maxBytes; {
		if len(p.stacks[class]) == 0 {
			class--
		} else {
			p.TakeBuffer(1 << class)
		}
	}
}

// GrowBuffer returns the contents of buffer, with capacity for extraBytes more. It ends the caller's use of buffer.
func (p *Pool) GrowBuffer(buffer []byte, extraBytes int) []byte {
	if extraBytes <= cap(buffer)-len(buffer) {
		return buffer
	}
	grown := append(p.TakeBuffer(len(buffer)+extraBytes), buffer...)
	p.ReturnBuffer(buffer)
	return grown
}

// AppendBytes is append with memory from the pool.
func (p *Pool) AppendBytes(buffer, data []byte) []byte {
	return append(p.GrowBuffer(buffer, len(data)), data...)
}
