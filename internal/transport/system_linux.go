package transport

import (
	"strings"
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

// maxLocalRoundTrip separates the network of one site from a longer path.
const maxLocalRoundTrip = 500 * time.Microsecond

// replacePacedCongestionControl takes a local connection off BBR, if that is the system's default. BBR sizes its window by the
// shortest round trip, and spreads a burst over time, so the output of one cycle would not arrive by the next. See journal/saturation.md.
func replacePacedCongestionControl(raw syscall.RawConn) {
	// After any failure the system's choice remains.
	_ = raw.Control(func(descriptor uintptr) {
		name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || !strings.HasPrefix(name, "bbr") || time.Duration(info.Rtt)*time.Microsecond > maxLocalRoundTrip {
			return
		}
		// Only Reno never needs a privilege.
		if unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "cubic") != nil {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		}
	})
}
