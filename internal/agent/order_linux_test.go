package agent

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
)

// No goroutine reads or accepts here, as in an agent that has just been resumed.
func TestWriteOfClosedConnectionIsRefused(t *testing.T) {
	runForEachWriteState(t, testWriteOfClosedConnectionIsRefused)
}

func testWriteOfClosedConnectionIsRefused(t *testing.T, isComplete bool) {
	for _, address := range []string{"127.0.0.1:0", "unix:" + filepath.Join(t.TempDir(), "s")} {
		listener, address, err := openListener(address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		s := &server{writer: &ringkv.Writer{}, writeOrder: writeOrder{active: map[int64]struct{}{}}}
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
			return (&connection{server: s, id: id, writer: s.writer, hasNewInput: true}).recordWrite(key, isComplete)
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

func TestForgottenTargetsRefuseOnlyTheOldestHangups(t *testing.T) {
	const liveID, earlyID, lateID = 1, 2, 3
	s := &server{writeOrder: writeOrder{active: map[int64]struct{}{liveID: {}, earlyID: {}, lateID: {}}}}
	live, early, late := &connection{server: s, id: liveID}, &connection{server: s, id: earlyID}, &connection{server: s, id: lateID}
	s.writeOrder.addDraining([]int64{earlyID})
	const firstLateIndex = maxSupersededTargets * 3 / 4
	for index := range maxSupersededTargets + 1 {
		if index == firstLateIndex {
			s.writeOrder.addDraining([]int64{lateID})
		}
		require.NoError(t, live.stampKey(fmt.Sprint(index)))
	}
	require.LessOrEqual(t, len(s.writeOrder.superseded), maxSupersededTargets)
	require.ErrorContains(t, early.stampKey("0"), "too many keys")
	require.NoError(t, late.stampKey("0"))
	require.ErrorContains(t, late.stampKey(fmt.Sprint(firstLateIndex)), "another connection")
}

func TestStalledHangupDelaysLaterOnesOnlyOnce(t *testing.T) {
	const stalledID, secondID, thirdID = 1, 2, 3
	s := &server{writeOrder: writeOrder{active: map[int64]struct{}{stalledID: {}, secondID: {}, thirdID: {}}, targetLimit: 4}}
	order := &s.writeOrder
	order.addDraining([]int64{stalledID, secondID, thirdID})
	for index, id := range []int64{secondID, thirdID, thirdID} {
		require.NoError(t, (&connection{server: s, id: id}).stampKey(fmt.Sprint(index)))
	}
	require.Nil(t, order.findPredecessor(stalledID))
	require.NotNil(t, order.findPredecessor(thirdID))
	order.waitForPredecessors(t.Context(), secondID, time.Millisecond)
	require.Nil(t, order.findPredecessor(thirdID))

	order.removeConnection(stalledID)
	require.Len(t, order.superseded, 2)
	require.NotNil(t, order.findPredecessor(thirdID))
	require.ErrorContains(t, (&connection{server: s, id: secondID}).stampKey("1"), "another connection")
}
