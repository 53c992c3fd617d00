package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func readUnslewedClock() time.Duration { return readSystemClock(unix.CLOCK_MONOTONIC_RAW) }

func readSuspendClock() time.Duration { return readSystemClock(unix.CLOCK_BOOTTIME) }

func readSystemClock(clockID int32) time.Duration {
	var now unix.Timespec
	// unix.ClockGettime would wake Go's monitor thread in an idle process. The call fails only for an invalid clock.
	_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(clockID), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

// setUserTimeout makes the kernel end a connection whose sent bytes stay
// unacknowledged for timeout. Keepalive covers only an idle connection.
func setUserTimeout(raw syscall.RawConn, timeout time.Duration) error {
	return raw.Control(func(descriptor uintptr) {
		// Some sandboxes lack the option; keepalive and protocol timeouts remain.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}
