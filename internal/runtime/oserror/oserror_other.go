//go:build !windows

package oserror

import "syscall"

// The errors of sockets and disks.
const (
	AddressInUse      = syscall.EADDRINUSE
	BrokenPipe        = syscall.EPIPE
	ConnectionRefused = syscall.ECONNREFUSED
	ConnectionReset   = syscall.ECONNRESET
	NoSpace           = syscall.ENOSPC
	QuotaExceeded     = syscall.EDQUOT
)
