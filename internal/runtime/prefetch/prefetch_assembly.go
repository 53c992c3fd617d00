//go:build amd64 || arm64

package prefetch

import "unsafe"

// LoadBytes starts to load the cache line at address, and the other lines of byteCount bytes from there. No address faults.
//
//go:noescape
func LoadBytes(address unsafe.Pointer, byteCount uintptr)
