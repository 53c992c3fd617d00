package oserror

import (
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
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, ConnectionReset)
}
