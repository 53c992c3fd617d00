package rpc

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/controller/env"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// MaxOpenRequests is the size of a Window. journal/decisions/thousand-machines.md has the measurements.
const MaxOpenRequests = 16

// Window spreads work for every node over time, at the rate of the answers. All at once, it would
// fill the CPU and the network queues of a small machine for longer than an election timeout.
// Its user queues at most one request for each node.
type Window struct {
	loop eventloop.Loop
	// holdTime is the longest that a request counts as open, so that failed nodes cannot close the window.
	holdTime   time.Duration
	waiting    deque.Deque[func(finish func())]
	openCount  int
	isStarting bool
}

// NewWindow returns an empty Window.
func NewWindow(config *env.Config) *Window {
	return &Window{loop: config.Loop, holdTime: config.GetHeartbeatInterval() / 2}
}

// AddRequest calls start once the window has room, possibly before it returns. The request ends with the first call of finish.
func (w *Window) AddRequest(start func(finish func())) {
	w.waiting.PushBack(start)
	w.startRequests()
}

func (w *Window) startRequests() {
	if w.isStarting {
		return
	}
	w.isStarting = true
	for w.openCount < MaxOpenRequests && w.waiting.Len() > 0 {
		var timer eventloop.Timer
		finish := func() {
			if timer != nil {
				timer.Stop()
				timer = nil
				w.openCount--
				w.startRequests()
			}
		}
		w.openCount++
		timer = w.loop.After(w.holdTime, finish)
		w.waiting.PopFront()(finish)
	}
	w.isStarting = false
}
