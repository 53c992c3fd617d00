package agent

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/helmsgate/ringkv/internal/runtime/transport"
)

// countingSocket is the socket under a TLS connection. It counts the bytes of both directions.
type countingSocket struct {
	net.Conn
	byteCount atomic.Int64
}

func (s *countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.byteCount.Add(int64(byteCount))
	return byteCount, err
}

func (s *countingSocket) Write(bytes []byte) (int, error) {
	s.byteCount.Add(int64(len(bytes)))
	return s.Conn.Write(bytes)
}

// isKeyExhausted reports whether the connection must end, because its TLS keys have reached their usage limit.
func (c *connection) isKeyExhausted() bool {
	return c.counted != nil && c.counted.byteCount.Load() >= transport.MaxEncryptedBytes-c.server.config.initialEncryptedBytes
}

// waitForReopen gives the client of a connection that the agent has ended one lease to open its name again.
func (c *connection) waitForReopen(stopped <-chan struct{}) {
	if c.lease != 0 {
		select {
		case <-time.After(c.lease):
		case <-c.writer.Done():
		case <-stopped:
		}
	}
}
