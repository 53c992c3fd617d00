package controller

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
)

// maxOpenRequests is the size of a requestWindow. journal/decisions/thousand-machines.md has the measurements.
const maxOpenRequests = 16

// requestWindow spreads work for every node over time, at the rate of the answers. All at once, it would
// fill the CPU and the network queues of a small machine for longer than an election timeout.
// Its user queues at most one request for each node.
type requestWindow struct {
	loop eventloop.Loop
	// holdTime is the longest that a request counts as open, so that failed nodes cannot close the window.
	holdTime   time.Duration
	waiting    deque.Deque[func(finish func())]
	openCount  int
	isStarting bool
}

func newRequestWindow(config *Config) *requestWindow {
	return &requestWindow{loop: config.Loop, holdTime: config.getHeartbeatInterval() / 2}
}

// addRequest calls start once the window has room, possibly before it returns. The request ends with the first call of finish.
func (w *requestWindow) addRequest(start func(finish func())) {
	w.waiting.PushBack(start)
	w.startRequests()
}

func (w *requestWindow) startRequests() {
	if w.isStarting {
		return
	}
	w.isStarting = true
	for w.openCount < maxOpenRequests && w.waiting.Len() > 0 {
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
