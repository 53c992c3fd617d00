//go:build !linux

package transport

func newPlatformPoller(loop *Loop) poller { return newPortablePoller(loop) }

func newClientPoller(loop *Loop) poller { return newPortablePoller(loop) }
