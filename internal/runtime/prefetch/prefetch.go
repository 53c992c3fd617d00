// Package prefetch starts to load memory into the CPU cache, so that the misses of a batch overlap.
package prefetch

import "unsafe"

// LoadValue starts to load all of *value, and does not wait for it. value may be nil.
func LoadValue[T any](value *T) { LoadBytes(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadString is LoadValue for the bytes of text.
func LoadString(text string) { LoadBytes(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }

// aheadBytes is a few elements of a sequence, and several cache lines.
const aheadBytes = 256

// LoadAhead starts to load the memory that follows element, for a sequence that is visited in order but
// so slowly, and among so many others, that the processor does not predict it.
func LoadAhead[T any](element *T) { loadLine(unsafe.Pointer(element), aheadBytes) }
