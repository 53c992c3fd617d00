package transport

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// readUnslewedClock returns Go's monotonic time, which macOS does not slew.
func readUnslewedClock() time.Duration { return readMonotonicClock() }

func readSuspendClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &now) // fails only for an invalid clock
	return time.Duration(now.Nano())
}

// setUserTimeout makes the kernel end a connection that retransmits for timeout.
func setUserTimeout(raw syscall.RawConn, timeout time.Duration) error {
	return raw.Control(func(descriptor uintptr) {
		// On failure, keepalive and protocol timeouts remain.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(timeout.Seconds()))
	})
}
