//go:build !amd64 && !arm64

package prefetch

import "unsafe"

// LoadBytes does nothing on this architecture.
func LoadBytes(unsafe.Pointer, uintptr) {}

func loadLine(unsafe.Pointer, uintptr) {}
