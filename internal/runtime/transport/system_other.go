//go:build !linux && !darwin

package transport

import (
	"syscall"
	"time"
)

// readSuspendClock returns Go's monotonic time, which counts suspend on Windows.
func readSuspendClock() time.Duration { return readMonotonicClock() }

// readUnslewedClock returns Go's monotonic time, which Windows does not slew.
func readUnslewedClock() time.Duration { return readMonotonicClock() }

// setUserTimeout keeps the system's retransmission limit.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }
