package transport

import (
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/windows"
)

var (
	kernel32                = windows.NewLazySystemDLL("kernel32.dll")
	queryPerformanceCounter = kernel32.NewProc("QueryPerformanceCounter").Addr()
	countsPerSecond         = queryInteger(kernel32.NewProc("QueryPerformanceFrequency").Addr())
	originCount             = queryInteger(queryPerformanceCounter) - countsPerSecond
)

// queryInteger calls a procedure that stores a LARGE_INTEGER, and is documented to never fail.
func queryInteger(procedure uintptr) (value int64) {
	_, _, _ = syscall.SyscallN(procedure, uintptr(unsafe.Pointer(&value)))
	return value
}

// readMonotonicClock reads the performance counter. Go's monotonic time advances in steps of 0.5 to 15.6 ms
// on Windows, which exceed clock.GetDurationError: an item 15 ms old could report a lag of 0.25 ms.
func readMonotonicClock() time.Duration {
	count := queryInteger(queryPerformanceCounter) - originCount
	return time.Duration(count/countsPerSecond)*time.Second + time.Duration(count%countsPerSecond)*time.Second/time.Duration(countsPerSecond)
}

// readSuspendClock returns the performance counter, which counts sleep and hibernation.
func readSuspendClock() time.Duration { return readMonotonicClock() }

// readUnslewedClock returns the performance counter, which no time service adjusts.
func readUnslewedClock() time.Duration { return readMonotonicClock() }

// setUserTimeout makes the kernel end a connection whose sent bytes stay unacknowledged for timeout.
func setUserTimeout(raw syscall.RawConn, timeout time.Duration) error {
	return raw.Control(func(handle uintptr) {
		// On failure, keepalive and protocol timeouts remain.
		_ = windows.SetsockoptInt(windows.Handle(handle), windows.IPPROTO_TCP, windows.TCP_MAXRT, max(int(timeout.Seconds()), 1))
	})
}
