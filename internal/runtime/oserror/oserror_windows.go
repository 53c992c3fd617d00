package oserror

import "golang.org/x/sys/windows"

// The errors of sockets and disks.
const (
	AddressInUse      = windows.WSAEADDRINUSE
	BrokenPipe        = windows.WSAECONNABORTED
	ConnectionRefused = windows.WSAECONNREFUSED
	ConnectionReset   = windows.WSAECONNRESET
	NoSpace           = windows.ERROR_DISK_FULL
	QuotaExceeded     = windows.ERROR_DISK_QUOTA_EXCEEDED
)
