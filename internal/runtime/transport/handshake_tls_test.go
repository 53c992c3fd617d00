package transport

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// The race detector fails this test if a goroutine of crypto/tls closes the cipherStream while runTLS replaces its Conn.
func TestCancelledHandshakeLeavesTheCipherStreamToItsGoroutine(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for range 50 {
		stream, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		remote, err := listener.Accept()
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			_, _ = remote.Read(make([]byte, 1))
			cancel()
		}()
		cipher := &cipherStream{Conn: stream}
		require.ErrorIs(t, runHandshakeStep(ctx, stream.(*net.TCPConn), tlsTimeout, func(ctx context.Context) error {
			return cipher.runTLS(&pacedStream{Conn: stream, ctx: ctx}, tls.Client(cipher, &tls.Config{ServerName: "node"}))
		}), context.Canceled)
		require.NoError(t, remote.Close())
	}
}
