//go:build !linux

package transport

import "github.com/helmsgate/ringkv/internal/runtime/eventloop"

// StartFileIO implements [eventloop.Loop]. Only Linux has a call for it.
func (*Loop) StartFileIO(eventloop.FileRequest) bool { return false }

// WaitForFileIO implements [eventloop.Loop].
func (*Loop) WaitForFileIO() {}
