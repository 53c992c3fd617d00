//go:build amd64 || arm64

package index

import "unsafe"

// prefetchLine starts loading the cache line at address, and does not wait for it.
//
//go:noescape
func prefetchLine(address unsafe.Pointer)
