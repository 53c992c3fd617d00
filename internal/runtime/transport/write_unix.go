//go:build unix

package transport

import "syscall"

// writeWithoutBlocking returns how much of data the kernel took at once. It drops
// errors, which the blocking write of the remainder reports.
func writeWithoutBlocking(raw syscall.RawConn, data []byte) (length int) {
	_ = raw.Write(func(descriptor uintptr) bool {
		length, _ = syscall.Write(int(descriptor), data)
		return true
	})
	return max(length, 0)
}
