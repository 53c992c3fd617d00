//go:build amd64 || arm64

package prefetch

import "unsafe"

// LoadBytes starts to load the cache line at address, and the other lines of byteCount bytes from there. No address faults.
//
//go:noescape
func LoadBytes(address unsafe.Pointer, byteCount uintptr)

// loadLine starts to load the cache line at offsetBytes after address, which may be outside its allocation.
//
//go:noescape
func loadLine(address unsafe.Pointer, offsetBytes uintptr)
