package socket

import (
	"errors"
	"net"
	"time"
)

const (
	// keepaliveProbeCount probes in a row must be lost before a connection ends.
	keepaliveProbeCount = 3
	// The kernel counts the interval of the probes in whole seconds.
	minKeepaliveInterval, maxKeepaliveInterval = time.Second, 30 * time.Second
)

// SetSilenceTimeout makes the kernel end socket once the client's host has been silent for about lease, so that the lease
// lapses although no packet closes the connection. A lease of zero selects the longest timeout.
func SetSilenceTimeout(socket *net.TCPConn, lease time.Duration) error {
	interval := maxKeepaliveInterval
	if lease != 0 {
		interval = min(max((lease/(keepaliveProbeCount+1)).Round(time.Second), minKeepaliveInterval), interval)
	}
	return errors.Join(
		socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: interval, Interval: interval, Count: keepaliveProbeCount}),
		// No keepalive probe is sent while output is unacknowledged.
		setRetransmissionTimeout(socket, (keepaliveProbeCount+1)*interval),
	)
}
