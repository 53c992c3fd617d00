//go:build !linux && !darwin && !windows

package transport

import (
	"syscall"
	"time"
)

// readSuspendClock returns Go's monotonic time. No release supports these systems.
func readSuspendClock() time.Duration { return readMonotonicClock() }

func readUnslewedClock() time.Duration { return readMonotonicClock() }

// setUserTimeout keeps the system's retransmission limit.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }
