package runner

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// clock measures monotonic time from the start of the run. It is negative during setup.
type clock struct {
	origin      time.Time
	startOffset atomic.Int64
}

func newClock() *clock {
	c := &clock{origin: time.Now()}
	c.startOffset.Store(int64(365 * 24 * time.Hour))
	return c
}

// scheduleStart makes the run start after delay.
func (c *clock) scheduleStart(delay time.Duration) {
	c.startOffset.Store(int64(time.Since(c.origin) + delay))
}

func (c *clock) getTime() time.Duration {
	return time.Since(c.origin) - time.Duration(c.startOffset.Load())
}

// sleepUntil waits for time at, to about a millisecond. It reports false if ctx ended.
func (c *clock) sleepUntil(ctx context.Context, at time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(at - c.getTime()):
		return ctx.Err() == nil
	}
}

// preciseTimer sleeps on a timerfd. The runtime's timers wake up to a millisecond
// late in an idle process, which would count as write latency.
type preciseTimer struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleepFor(duration time.Duration) error {
	if duration <= 0 {
		return nil
	}
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set timerfd to %v: %w", duration, err)
	}
	_, err := t.file.Read(t.buffer[:])
	return err
}
