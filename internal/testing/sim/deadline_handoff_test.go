package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/writer"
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
