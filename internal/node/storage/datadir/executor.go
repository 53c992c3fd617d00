package datadir

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

type executorState uint8

const (
	// stateRunning starts work and runs its callbacks.
	stateRunning executorState = iota
	// stateFailed follows a failed write or sync, after which the file contents are unknown. Only reads continue.
	stateFailed
	// stateClosed runs no callback.
	stateClosed
)

// Executor runs the work and the timers of a store, until the store fails or closes.
type Executor struct {
	Loop      eventloop.Loop
	Directory *Directory
	Logger    *slog.Logger
	// RetryDelay separates attempts to get space on a full disk.
	RetryDelay time.Duration
	OnFailure  func(error)

	state   executorState
	failure error
}

// IsStopped reports whether the store has failed or is closed.
func (e *Executor) IsStopped() bool { return e.state != stateRunning }

// IsClosed reports whether Close has run.
func (e *Executor) IsClosed() bool { return e.state == stateClosed }

// Fail stops all writing, because action failed with cause.
func (e *Executor) Fail(action string, cause error) {
	if e.IsStopped() {
		return
	}
	e.state, e.failure = stateFailed, fmt.Errorf("%s in data directory %s: %w", action, e.Directory.path, cause)
	e.Logger.Error("storage failed", "error", e.failure)
	e.OnFailure(e.failure)
}

// Close waits for running work, cancels the rest, and returns the error given to Fail, if any.
func (e *Executor) Close() error {
	e.state = stateClosed
	e.Directory.stopWork()
	e.Loop.WaitForFileIO()
	return e.failure
}

// RunWork runs work off the loop and passes its result to done, unless the store stops first.
func (e *Executor) RunWork(work func() error, done func(error)) {
	if e.IsStopped() {
		return
	}
	var err error
	e.Loop.RunBlocking(func() { err = e.Directory.RunUnlessStopped(work) }, func() {
		if !e.IsStopped() {
			done(err)
		}
	})
}

// RunAfter runs callback after delay, unless the store stops first.
func (e *Executor) RunAfter(delay time.Duration, callback func()) eventloop.Timer {
	return e.Loop.After(delay, func() {
		if !e.IsStopped() {
			callback()
		}
	})
}
