package agent

import (
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// No goroutine reads or accepts here, as in an agent that has just been resumed.
func TestWriteOfClosedConnectionIsRefused(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "unix:" + filepath.Join(t.TempDir(), "s")} {
		listener, address, err := openListener(address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		s := &server{writeOrder: writeOrder{active: map[int64]struct{}{}}}
		s.writeOrder.hangups, err = newHangupPoller(listener.file)
		require.NoError(t, err)
		t.Cleanup(s.writeOrder.hangups.close)
		dialListener := func() net.Conn {
			socket, err := net.Dial(listener.Addr().Network(), strings.TrimPrefix(address, "unix:"))
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, err = socket.Write([]byte("unread"))
			require.NoError(t, err)
			return socket
		}
		acceptID := func(id int64) {
			require.NoError(t, listener.waitForConnection())
			socket, err := s.writeOrder.acceptConnection(id, listener.Accept)
			require.NoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
		}
		writeKey := func(id int64, key string) error {
			return (&connection{server: s, id: id, hasNewInput: true}).orderWrite(targetKey, []string{key}, func() {})
		}

		const liveID, closedID, closedInBacklogID, liveInBacklogID = 1, 2, 3, 4
		dialListener()
		acceptID(liveID)
		closed := dialListener()
		acceptID(closedID)
		require.NoError(t, writeKey(liveID, "before"))
		require.NoError(t, closed.Close())
		require.NoError(t, dialListener().Close())
		dialListener()
		require.NoError(t, writeKey(liveID, "after"))
		acceptID(closedInBacklogID)
		acceptID(liveInBacklogID)
		for _, id := range []int64{closedID, closedInBacklogID} {
			require.ErrorContains(t, writeKey(id, "after"), "another connection")
			require.NoError(t, writeKey(id, "before"))
		}
		require.NoError(t, writeKey(liveInBacklogID, "after"))
		s.writeOrder.removeConnection(closedID)
		s.writeOrder.removeConnection(closedInBacklogID)
		require.Empty(t, s.writeOrder.draining)
	}
}
