package oserror

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSocketErrorsMatch(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = net.Listen("tcp", listener.Addr().String())
	require.ErrorIs(t, err, AddressInUse)

	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	// The port of a connected socket has no listener.
	_, err = net.Dial("tcp", client.LocalAddr().String())
	require.ErrorIs(t, err, ConnectionRefused)

	server, err := listener.Accept()
	require.NoError(t, err)
	require.NoError(t, server.(*net.TCPConn).SetLinger(0))
	require.NoError(t, server.Close())
	// Wine can report a reset to a read as the end of the stream, so a write asks for it.
	for err == nil {
		_, err = client.Write(make([]byte, 1))
	}
	require.True(t, errors.Is(err, ConnectionReset) || errors.Is(err, BrokenPipe), "%v", err)
}
