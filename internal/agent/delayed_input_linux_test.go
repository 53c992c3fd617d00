package agent

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// newPausedConnection returns a connection that no goroutine reads, as in an agent that has just been resumed, and its client's socket.
func newPausedConnection(t *testing.T, acceptDelay time.Duration, isComplete bool) (*connection, *net.TCPConn) {
	listener, address, err := openListener("127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	s := &server{writer: &ringkv.Writer{}, startedAt: time.Now(), writeStamps: &writeStamps{}, writeOrder: writeOrder{active: map[int64]struct{}{}}}
	s.writeOrder.hangups, err = newHangupPoller(listener.file)
	require.NoError(t, err)
	t.Cleanup(s.writeOrder.hangups.close)
	remote, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	time.Sleep(acceptDelay)
	s.addForeignStamp("before the accept", isComplete)
	socket, err := s.writeOrder.acceptConnection(1, listener.Accept)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	c := &connection{server: s, id: 1, writer: s.writer, delayedInput: s.newDelayedInput(socket)}
	c.input = newInput(socket, &pool{minBytes: maxReadAheadBytes}, time.Minute, func() {})
	c.input.raiseLimit()
	return c, remote.(*net.TCPConn)
}

func (c *connection) stampKey(key string) error {
	return c.runOrderedCall(targetKey, key, func() error { return nil })
}

// runForEachWriteState runs test with writes that are saved, and with writes that are only submitted.
func runForEachWriteState(t *testing.T, test func(t *testing.T, isComplete bool)) {
	t.Run("complete", func(t *testing.T) { test(t, true) })
	t.Run("submitted", func(t *testing.T) { test(t, false) })
}

// recordWrite orders a write of key, which is saved at once if isComplete, and otherwise never completes.
func (c *connection) recordWrite(key string, isComplete bool) error {
	if isComplete {
		return c.stampKey(key)
	}
	c.keys = []string{key}
	return c.repeatUntilVerified(func() error {
		return c.submitOrderedWrite(func() []*ringkv.Future { return []*ringkv.Future{{}} })
	})
}

// addForeignStamp records a write of key by another connection of the same writer.
func (s *server) addForeignStamp(key string, isComplete bool) {
	write := orderedWrite{hash: hashTarget(targetKey, key), stamp: writeStamp{2, time.Since(s.startedAt)}}
	write.stamps = s.writeStamps.addStamp(write.hash, write.stamp)
	if isComplete {
		s.writeOrder.settleWrite(write, nil)
	} else {
		s.writeOrder.addWrites(s.writer, []orderedWrite{write}, []*ringkv.Future{{}})
	}
}

func TestCloseBehindAFullWindowIsFound(t *testing.T) {
	runForEachWriteState(t, testCloseBehindAFullWindowIsFound)
}

func testCloseBehindAFullWindowIsFound(t *testing.T, isComplete bool) {
	const pipelineBytes = 200 << 10
	c, remote := newPausedConnection(t, 0, isComplete)
	require.NoError(t, remote.SetWriteBuffer(pipelineBytes))
	_, err := remote.Write(make([]byte, pipelineBytes))
	require.NoError(t, err)
	require.NoError(t, remote.Close())
	time.Sleep(minClientTimeout)
	c.server.addForeignStamp("contended", isComplete)
	require.False(t, waitForHangup(c.delayedInput.socket))
	require.ErrorContains(t, c.recordWrite("contended", isComplete), "another connection")
}

func TestWriteBeforeTheAcceptCountsAsLater(t *testing.T) {
	runForEachWriteState(t, testWriteBeforeTheAcceptCountsAsLater)
}

func testWriteBeforeTheAcceptCountsAsLater(t *testing.T, isComplete bool) {
	c, remote := newPausedConnection(t, 5*minClientTimeout, isComplete)
	require.NoError(t, remote.Close())
	require.ErrorContains(t, c.recordWrite("before the accept", isComplete), "another connection")
}

func TestOwnWritesDisplaceNoNeededStamp(t *testing.T) {
	runForEachWriteState(t, testOwnWritesDisplaceNoNeededStamp)
}

func testOwnWritesDisplaceNoNeededStamp(t *testing.T, isComplete bool) {
	c, remote := newPausedConnection(t, 0, isComplete)
	require.NoError(t, remote.CloseWrite())
	time.Sleep(minClientTimeout)
	c.server.addForeignStamp("contended", isComplete)
	for index := range 3 * maxGenerationKeys {
		require.NoError(t, c.recordWrite(fmt.Sprint(index), isComplete))
	}
	require.ErrorContains(t, c.recordWrite("contended", isComplete), "another connection")
}

func TestForgottenStampsRefuseOnlyAClosedConnection(t *testing.T) {
	runForEachWriteState(t, testForgottenStampsRefuseOnlyAClosedConnection)
}

func testForgottenStampsRefuseOnlyAClosedConnection(t *testing.T, isComplete bool) {
	for _, isClosed := range []bool{false, true} {
		c, remote := newPausedConnection(t, 0, isComplete)
		time.Sleep(minClientTimeout)
		for index := range 2*maxGenerationKeys + 1 {
			c.server.addForeignStamp(fmt.Sprint(index), isComplete)
		}
		if isClosed {
			require.NoError(t, remote.Close())
		}
		require.Equal(t, isClosed, c.recordWrite("0", isComplete) != nil)
	}
}
