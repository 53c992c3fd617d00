package runner

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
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

// runAtTimes calls prepare at each of times, one call at a time, and then runs the operation that
// it returned, concurrently with later calls. It returns when all operations have ended.
// Each time costs one goroutine wake-up: the timer's goroutine runs the operation itself.
func (c *clock) runAtTimes(ctx context.Context, times iter.Seq[time.Duration], prepare func(at time.Duration) (operation func())) {
	getNextTime, stop := iter.Pull(times)
	defer stop()
	var operations sync.WaitGroup
	var scheduleNext func()
	scheduleNext = func() {
		at, hasNext := getNextTime()
		if !hasNext || ctx.Err() != nil {
			return
		}
		operations.Add(1)
		time.AfterFunc(at-c.getTime(), func() {
			defer operations.Done()
			operation := prepare(at)
			scheduleNext()
			if operation != nil {
				operation()
			}
		})
	}
	scheduleNext()
	operations.Wait()
}

// preciseTimer blocks its thread on a timerfd. The runtime's timers and its network
// poller both wake a goroutine over a millisecond late at p99, which would count as
// write latency. journal/measurements/benchmark.md compares the alternatives.
type preciseTimer struct {
	clock      *clock
	descriptor int
	buffer     [8]byte
}

func (c *clock) newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create timerfd: %w", err)
	}
	return &preciseTimer{clock: c, descriptor: descriptor}, nil
}

// sleepUntil waits for time at. It notices the end of ctx within 100 ms.
func (t *preciseTimer) sleepUntil(ctx context.Context, at time.Duration) error {
	for duration := at - t.clock.getTime(); duration > 0 && ctx.Err() == nil; duration = at - t.clock.getTime() {
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(min(duration, 100*time.Millisecond)))}
		if err := unix.TimerfdSettime(t.descriptor, 0, &expiry, nil); err != nil {
			return fmt.Errorf("set timerfd to %v: %w", duration, err)
		}
		if _, err := unix.Read(t.descriptor, t.buffer[:]); err != nil && !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("read timerfd: %w", err)
		}
	}
	return ctx.Err()
}

func (t *preciseTimer) close() { _ = unix.Close(t.descriptor) }
