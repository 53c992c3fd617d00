package transport

import "time"

func init() {
	testPollers["epoll"] = func(loop *Loop) poller { return newEpollPoller(loop, false) }
	testPollers["nested-epoll"] = func(loop *Loop) poller { return newEpollPoller(loop, true) }
	testPollers["busy-epoll"] = func(loop *Loop) poller {
		loop.SetBusyPollTime(time.Millisecond)
		return newEpollPoller(loop, false)
	}
}
