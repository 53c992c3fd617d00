package agent

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newPausedConnection returns a connection that no goroutine reads, as in an agent that has just been resumed, and its client's socket.
func newPausedConnection(t *testing.T, acceptDelay time.Duration) (*connection, *net.TCPConn) {
	listener, address, err := openListener("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	s := &server{startedAt: time.Now(), writeStamps: &writeStamps{}, writeOrder: writeOrder{active: map[int64]struct{}{}}}
	s.writeOrder.hangups, err = newHangupPoller(listener.file)
	require.NoError(t, err)
	t.Cleanup(s.writeOrder.hangups.close)
	remote, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	time.Sleep(acceptDelay)
	s.addForeignStamp("before the accept")
	socket, err := s.writeOrder.acceptConnection(1, listener.Accept)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	c := &connection{server: s, id: 1, delayedInput: s.newDelayedInput(socket)}
	c.input = newInput(socket, &pool{minBytes: maxReadAheadBytes}, time.Minute, func() {})
	c.input.raiseLimit()
	return c, remote.(*net.TCPConn)
}

func (c *connection) stampKey(key string) error {
	return c.runOrderedCall(targetKey, key, func() error { return nil })
}

// addForeignStamp records a saved write of key by another connection.
func (s *server) addForeignStamp(key string) {
	write := orderedWrite{hash: hashTarget(targetKey, key), stamp: writeStamp{2, time.Since(s.startedAt)}}
	write.stamps = s.writeStamps.addStamp(write.hash, write.stamp)
	s.writeOrder.settleWrite(write, nil)
}

func TestCloseBehindAFullWindowIsFound(t *testing.T) {
	const pipelineBytes = 200 << 10
	c, remote := newPausedConnection(t, 0)
	require.NoError(t, remote.SetWriteBuffer(pipelineBytes))
	_, err := remote.Write(make([]byte, pipelineBytes))
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	time.Sleep(minClientTimeout)
	c.server.addForeignStamp("contended")
	require.False(t, waitForHangup(c.delayedInput.socket))
	require.ErrorContains(t, c.stampKey("contended"), "another connection")
}

func TestWriteBeforeTheAcceptCountsAsLater(t *testing.T) {
	c, remote := newPausedConnection(t, 5*minClientTimeout)
	require.NoError(t, remote.Close())
	require.ErrorContains(t, c.stampKey("before the accept"), "another connection")
}

func TestOwnWritesDisplaceNoNeededStamp(t *testing.T) {
	c, remote := newPausedConnection(t, 0)
	require.NoError(t, remote.CloseWrite())
	time.Sleep(minClientTimeout)
	c.server.addForeignStamp("contended")
	for index := range 3 * maxGenerationKeys {
		require.NoError(t, c.stampKey(fmt.Sprint(index)))
	}
	require.ErrorContains(t, c.stampKey("contended"), "another connection")
}

func TestForgottenStampsRefuseOnlyAClosedConnection(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		c, remote := newPausedConnection(t, 0)
		time.Sleep(minClientTimeout)
		for index := range 2*maxGenerationKeys + 1 {
			c.server.addForeignStamp(fmt.Sprint(index))
		}
		if isClosed {
			require.NoError(t, remote.Close())
		}
		require.Equal(t, isClosed, c.stampKey("0") != nil)
	}
}
