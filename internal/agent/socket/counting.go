package socket

import (
	"net"
	"sync/atomic"
)

// Counting is the socket under a TLS connection. It counts the bytes of both directions.
type Counting struct {
	net.Conn
	ByteCount atomic.Int64
}

func (s *Counting) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.ByteCount.Add(int64(byteCount))
	return byteCount, err
}

func (s *Counting) Write(bytes []byte) (int, error) {
	s.ByteCount.Add(int64(len(bytes)))
	return s.Conn.Write(bytes)
}
