//go:build !amd64 && !arm64

package storage

import "unsafe"

func prefetchLine(unsafe.Pointer) {}
