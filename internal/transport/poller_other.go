//go:build !linux

package transport

func newPlatformPoller(loop *Loop) poller { return newPortablePoller(loop) }
