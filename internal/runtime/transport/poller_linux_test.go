package transport

func init() {
	testPollers["epoll"] = func(loop *Loop) poller { return newEpollPoller(loop, false) }
	testPollers["nested-epoll"] = func(loop *Loop) poller { return newEpollPoller(loop, true) }
}
