//go:build !unix

package transport

import "syscall"

// writeWithoutBlocking takes nothing: Go's sockets on Windows have no non-blocking write.
func writeWithoutBlocking(syscall.RawConn, []byte) int { return 0 }
