// Package prefetch starts to load memory into the CPU cache, so that the misses of a batch overlap.
package prefetch

import "unsafe"

// LoadValue starts to load all of *value, and does not wait for it. value may be nil.
func LoadValue[T any](value *T) { LoadBytes(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// LoadString is LoadValue for the bytes of text.
func LoadString(text string) { LoadBytes(unsafe.Pointer(unsafe.StringData(text)), uintptr(len(text))) }
