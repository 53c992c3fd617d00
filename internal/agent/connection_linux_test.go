package agent

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// interceptedSocket passes its output to onWrite.
type interceptedSocket struct {
	net.Conn
	onWrite func([]byte)
}

func (s interceptedSocket) Write(output []byte) (int, error) {
	s.onWrite(output)
	return len(output), nil
}

func TestOnlyInputAfterTheReplyIsAReceipt(t *testing.T) {
	// The command arrives during the system call that sends the first or the last byte of the reply.
	for triggerByte, isReceipt := range map[byte]bool{'-': false, '\n': true} {
		c, remote := newPausedConnection(t, 0, true)
		c.rawSocket = newObservedSocket(c.delayedInput.socket)
		c.input.socket = c.rawSocket
		c.socket = interceptedSocket{c.rawSocket, func(output []byte) {
			if bytes.IndexByte(output, triggerByte) >= 0 {
				_, err := remote.Write([]byte("RKV.FLUSH\r\n"))
				require.NoError(t, err)
				require.Eventually(t, c.input.hasBuffered, time.Minute, time.Millisecond)
			}
		}}
		c.directWriter = newDirectWriter(c.socket)
		c.async.mayBeReceipt = !c.hasUnreadInput()
		c.sendBytes([]byte("-NOTOWNER\r\n"))
		require.Equal(t, isReceipt, c.async.mayBeReceipt)
	}
}
