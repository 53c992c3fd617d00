package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

func (s *scenario) getBarrierAge(m *machine) time.Duration {
	start, _ := m.node.GetReplica().GetBarrierStart(ring.HashKey(s.key))
	return m.process.Now() - start
}

func TestPullDoesNotWaitForTheFetchOfAValueThatItHas(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		// C hears of the record from B first. The proposal then arrives, and the fetch's reply does not.
		isFetching := false
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			_, isFetchReply := message.(*wire.FetchReply)
			isFetching = isFetching || isFetchReply
			return isFetchReply || from == s.a.address && to == s.c.address
		})
		s.saveWrite(s.a, firstWriter, history.Put, next)
		s.requireThat("a fetch", func() bool { return isFetching })
		s.HoldMessages(func(_, _ string, message wire.Message) bool {
			_, isFetchReply := message.(*wire.FetchReply)
			return isFetchReply
		})
		hasNextPull := false
		s.onDelivery = func(from, to string, message wire.Message) {
			_, isPull := message.(*wire.Pull)
			hasNextPull = hasNextPull || isPull && from == s.c.address && to == s.b.address
		}
		s.advanceTime(60 * millisecond)
		require.True(t, hasNextPull)
	})
}

func TestBarrierDoesNotWaitForItsOwnDisk(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.c.process.ExtraBlockingDelay = 400 * millisecond
		s.saveWrite(s.a, firstWriter, history.Put, next)
		s.advanceTime(80 * millisecond)
		require.Equal(t, next, s.getState(s.c).Saved.Version)
		require.Less(t, s.getBarrierAge(s.c), 60*millisecond)
		s.c.process.ExtraBlockingDelay = 0
	})
}
