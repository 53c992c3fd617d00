package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestDeadlinesSurviveJoinsThatReplaceEveryVoter(t *testing.T) {
	const keyCount, ttl, joinCount = 400, time.Hour, 6
	runDirectedSeeds(t, 2, 3, func(drawn *settings) { drawn.node.Replica.BatchKeyCount = 2 }, func(s *scenario) {
		owner, savedCount := s.openCoreWriter("listings", writer.Options{}), 0
		writeKeys := func(kind writer.Kind, timer writer.Timer) {
			savedCount = 0
			for index := range keyCount {
				owner.Submit(&writer.Operation{Kind: kind, Key: fmt.Sprint("key/", index), Timer: timer, IsAsync: true, Handler: s.countSaves(&savedCount)})
			}
			s.waitUntil("saved writes", func() bool { return savedCount == keyCount })
		}
		writeKeys(writer.KindPut, writer.Timer{TTL: ttl})
		deadline := s.Now() + ttl
		s.advanceTime(5 * time.Second)
		for range joinCount {
			s.startNode(s.addMachine())
		}
		s.waitUntil("all joins", func() bool { return len(s.a.node.GetReplica().GetRing().Nodes) == len(s.machines) })
		s.waitUntilHealthy()
		for index := range keyCount {
			key := fmt.Sprint("key/", index)
			for _, voter := range s.listVoters(key) {
				held, _ := voter.node.GetStore().Get(key)
				require.InDelta(s.t, (deadline - s.Now()).Seconds(), voter.node.GetStore().GetRemainingTTL(key, held.Saved.Expiry).Seconds(), 2, "%s at %s", key, voter.address)
			}
		}
		writeKeys(writer.KindDelete, writer.Timer{})
	})
}

// Two voters restart, and have yet to get the deadlines of the third.
func TestNoReadOrCutHasATTLThatIncludesDowntime(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startClient()
		s.requireThat("the ring", owner.isActive)
		owner.openWriter("a", writer.Options{}, func() {})
		s.requireThat("the writer", func() bool { return owner.writer != nil })
		deadline := s.putExpiring(owner, time.Minute)
		s.advanceTime(time.Second)
		s.stopNode(s.a, killProcess)
		s.stopNode(s.b, killProcess)
		s.advanceTime(10 * time.Second)
		process := s.StartProcess("exporter")
		s.Partition([]string{s.c.address}, []string{owner.address, "exporter"})
		onSend := s.OnSend
		s.OnSend = func(from, to string, message wire.Message) {
			if reply, isReply := message.(*wire.ListTimersReply); isReply && from == s.c.address {
				reply.IsRefused = true
			}
			onSend(from, to, message)
		}
		s.startNode(s.a)
		s.startNode(s.b)
		s.advanceTime(5 * time.Second)

		await := func(start func(done func(error))) (result error) {
			isDone := false
			start(func(err error) { result, isDone = err, true })
			s.waitUntil("the result", func() bool { return isDone })
			return result
		}
		readKey := func(key string, ttls []time.Duration) error {
			return await(func(done func(error)) {
				owner.reader.GetWithTimeout([]string{key}, ttls, 0, func(_ []view.Item, err error) { done(err) })
			})
		}
		takeCut := func() error {
			coordinator := cut.NewCoordinator(cut.Config{Loop: process, Network: process, Ring: s.ring, RequestTimeout: 100 * millisecond})
			defer coordinator.Close()
			return await(takeFirstCut(coordinator))
		}
		ttls := make([]time.Duration, 1)
		require.NoError(s.t, readKey(s.key, nil))
		require.NoError(s.t, readKey("absent", ttls))
		require.ErrorContains(s.t, readKey(s.key, ttls), "copying deadlines")
		require.ErrorIs(s.t, takeCut(), cut.ErrNoQuorum)
		// A client of an earlier release sets no flag, also for GetTTL.
		for _, m := range []*machine{s.a, s.b} {
			status, request := wire.StatusUnknown, &wire.Read{RequestID: 1, Incarnation: s.ring.Incarnation, Span: s.getRange().Span, Keys: []string{s.key}}
			s.operator.sendRequest(m.address, request, func(reply wire.Message) { status = reply.(*wire.ReadReply).Status })
			s.requireThat("the reply", func() bool { return status != wire.StatusUnknown })
			require.Equal(s.t, wire.StatusUnavailable, status)
		}

		s.OnSend = onSend
		s.advanceTime(time.Second)
		require.NoError(s.t, readKey(s.key, ttls))
		require.InDelta(s.t, (deadline - s.Now()).Seconds(), ttls[0].Seconds(), 1)
		require.NoError(s.t, takeCut())
		s.Heal()
		s.requireExpiry(deadline, 2*time.Second)
	})
}
