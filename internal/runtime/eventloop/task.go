package eventloop

import "time"

// Task runs one callback when asked to. Requests made before a run merge into the
// earliest of them, and the callback asks again if it has more to do.
type Task struct {
	loop     Loop
	callback func()
	// runDeferred and runTimer are allocated once.
	runDeferred, runTimer func()
	timer                 Timer
	deadline              time.Duration
	isDeferred            bool
	isYielding            bool
}

// NewTask returns an unscheduled Task.
func NewTask(loop Loop, callback func()) *Task {
	t := &Task{loop: loop, callback: callback}
	t.runDeferred = func() {
		if t.isDeferred {
			t.run()
		}
	}
	t.runTimer = t.run
	return t
}

// Defer runs the callback at the end of the current batch, unless it has yielded.
func (t *Task) Defer() {
	if !t.isDeferred && !t.isYielding {
		t.isDeferred = true
		t.loop.Defer(t.runDeferred)
	}
}

// RunAt runs the callback no later than the loop time deadline.
func (t *Task) RunAt(deadline time.Duration) {
	if t.isDeferred || t.timer != nil && t.deadline <= deadline {
		return
	}
	t.Stop()
	t.deadline, t.timer = deadline, t.loop.After(max(deadline-t.loop.Now(), 0), t.runTimer)
}

// Yield runs the callback in the next batch and no sooner, so that I/O goes first.
func (t *Task) Yield() {
	t.Stop()
	t.RunAt(t.loop.Now())
	t.isYielding = true
}

// Stop cancels every request made so far.
func (t *Task) Stop() {
	if t.timer != nil {
		t.timer.Stop()
	}
	t.timer, t.isDeferred, t.isYielding = nil, false, false
}

func (t *Task) run() {
	t.Stop()
	t.callback()
}
