//go:build !amd64 && !arm64

package index

import "unsafe"

func prefetchLine(unsafe.Pointer) {}
