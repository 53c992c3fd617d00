//go:build !windows

package ringkvtest

import (
	"io"
	"net"
)

// reservePort binds a UDP socket to address.
func reservePort(address string) (io.Closer, error) { return net.ListenPacket("udp", address) }
