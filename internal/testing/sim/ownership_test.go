package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// startExpiringWrite puts keys with ttl in one operation, and returns it with its first write.
func (s *scenario) startExpiringWrite(owner *client, keys []string, ttl time.Duration) (*writer.Operation, *history.Write) {
	var writes []*history.Write
	var members []writer.Operation
	for _, key := range keys {
		put := s.recordWrite(owner.address, owner.writer.GetIdentity(), history.Put, key)
		s.recordExpiry(put, ttl)
		writes, members = append(writes, put), append(members, writer.Operation{Key: key, Value: []byte(put.Content.Value), Timer: writer.Timer{TTL: ttl}})
		owner.openCount++
	}
	return s.submitMembers(owner.writer, members, func(results []writer.Result) {
		for index, write := range writes {
			owner.finishWrite(write, results[index])
		}
	}), writes[0]
}

func (s *scenario) setDiskDelay(delay time.Duration) {
	for _, m := range s.machines {
		m.process.ExtraBlockingDelay = delay
	}
}

func TestOnlyWriterKeepsAKeyWhoseTimedOutWriteExpired(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startWriter("first")
		for _, keys := range [][]string{s.settings.keys[:1], s.settings.keys[:2]} {
			for _, key := range keys {
				s.saveThroughClient(owner, history.Put, key)
			}
			s.setDiskDelay(40 * millisecond)
			operation, write := s.startExpiringWrite(owner, keys, 100*millisecond)
			s.advanceTime(20 * millisecond)
			owner.writer.Cancel(operation, session.ErrUnavailable)
			require.Equal(s.t, history.Unknown, write.Outcome)
			s.setDiskDelay(0)
			s.awaitPurge(s.a, s.b, s.c)
			s.saveThroughClient(owner, history.Put, s.key)
		}
	})
}

func TestOnlyWriterKeepsAKeyThatExpiredBeforeItsReplyArrived(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startWriter("first")
		s.saveThroughClient(owner, history.Put, s.key)
		s.holdReplies(owner)
		_, write := s.startExpiringWrite(owner, s.settings.keys[:1], 10*millisecond)
		s.advanceTime(millisecond / 4)
		owner.process.Pause()
		s.requireThat("the expiry", func() bool { return s.countLiveCopies() == 0 })
		owner.process.Resume()
		s.loseReplies(owner)
		s.awaitOutcome(write)
		s.saveThroughClient(owner, history.Put, s.key)
	})
}

// The former owner is paused from before the forced acquisition until its TTL and the purge delay have passed.
func TestLostKeyWithATTLIsNotCreatedAgain(t *testing.T) {
	const shortTTL = 500 * millisecond
	for _, ttl := range []time.Duration{lastingTTL, shortTTL} {
		for _, isRestarted := range []bool{false, true} {
			t.Run(fmt.Sprintf("TTL %v, restarted former owner: %v", ttl, isRestarted), func(t *testing.T) {
				runDirected(t, 3, func(s *scenario) {
					formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
					s.putExpiring(formerOwner, ttl)
					if isRestarted {
						formerOwner = s.startWriter("seller")
						s.saveThroughClient(formerOwner, history.Resume, s.key)
					}
					formerOwner.process.Pause()
					s.saveThroughClient(nextOwner, history.Force, s.key)
					s.saveThroughClient(nextOwner, history.Delete, s.key)
					s.awaitRetention()
					s.advanceTime(2 * shortTTL)
					formerOwner.process.Resume()
					require.NotEqual(s.t, history.Saved, s.awaitOutcome(formerOwner.submitWrite(history.Put, s.key, 0)))
					require.Equal(s.t, history.Refused, s.awaitOutcome(formerOwner.submitWrite(history.Put, s.key, 0)))
				})
			})
		}
	}
}

// The origin of the next owner's phase 1 learns of the former owner's record only from the other voter.
func TestForcedAcquisitionLeavesTheGapAtAnOriginThatIsBehind(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		displaced := s.acquireVersion(s.a, firstWriter)
		s.requireThat("the promise at C", func() bool { return s.getState(s.c).Promise == displaced.Generation })
		s.Block(s.a.address, s.c.address)
		s.saveWrite(s.a, firstWriter, history.Put, displaced)
		reply := s.repeatPrepare(s.c, secondWriter, 2)
		require.GreaterOrEqual(s.t, reply.Generation, displaced.Generation+record.DisplacementGap)
	})
}

func TestForcedAcquisitionAndExpiryOfKeysInOneSlotAreToldApart(t *testing.T) {
	for _, maxCachedKeys := range []int{1, 64} {
		t.Run(fmt.Sprint("cached keys: ", maxCachedKeys), func(t *testing.T) {
			runAdjusted(t, useLongPurgeDelay, func(s *scenario) {
				formerOwner, nextOwner := s.startWriter("seller"), s.startWriter("buyer")
				s.openWith(formerOwner, "seller", writer.Options{MaxCachedKeys: maxCachedKeys})
				keys := s.settings.keys
				for _, key := range keys {
					require.Equal(s.t, history.Saved, s.awaitOutcome(formerOwner.submitTimedPut(key, writer.Timer{TTL: 300 * millisecond})))
				}
				s.saveThroughClient(nextOwner, history.Force, keys[1])
				s.saveThroughClient(nextOwner, history.Delete, keys[1])
				s.awaitPurge(s.a, s.b, s.c)
				s.advanceTime(2 * time.Second)
				require.Equal(s.t, history.Refused, s.awaitOutcome(formerOwner.submitWrite(history.Put, keys[1], 0)))
				s.saveThroughClient(formerOwner, history.Put, keys[0])
				s.saveThroughClient(formerOwner, history.Put, keys[2])
			})
		})
	}
}

func TestOwnerKeepsAnExpiredKeyThatAnotherWriterFailedToTake(t *testing.T) {
	runAdjusted(t, func(drawn *settings) { drawn.node.Replica.PurgeDelay = 500 * millisecond }, func(s *scenario) {
		owner := s.startWriter("first")
		s.putExpiring(owner, 100*millisecond)
		s.acquireVersion(s.a, secondWriter)
		s.requireThat("the expiry", func() bool { return s.countLiveCopies() == 0 })
		s.saveThroughClient(owner, history.Put, s.key)
	})
}

// Two writers use one key in turn, as a lock that its first holder let expire.
func TestExpiredKeyIsFreeAfterAnotherWriterUsedIt(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		first, second := s.startWriter("first"), s.startWriter("second")
		s.putExpiring(first, 100*millisecond)
		s.requireThat("the expiry", func() bool { return s.countLiveCopies() == 0 })
		s.saveThroughClient(second, history.Put, s.key)
		require.Equal(s.t, history.Refused, s.awaitOutcome(first.submitWrite(history.Put, s.key, 0)))
		s.saveThroughClient(second, history.Delete, s.key)
		s.saveThroughClient(first, history.Put, s.key)
	})
}

func TestRefusedGroupAcquisitionPreemptsNoOwner(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, keys := s.newLedger(), s.settings.keys
		owner, next := s.startTeller(l, "owner"), s.startTeller(l, "next")
		commitKinds := func(caller *teller, kinds ...history.Kind) *history.Write {
			caller.submitPostings([]posting{{key: keys[0], kind: kinds[0]}, {key: keys[1], kind: kinds[1]}, {key: keys[2], kind: kinds[2]}})
			return s.history.Writes[len(s.history.Writes)-1]
		}
		require.Equal(s.t, history.Saved, s.awaitOutcome(commitKinds(owner, history.Delete, history.Put, history.Put)))
		s.awaitSettlement()
		s.setDiskDelay(2 * millisecond)
		var release *history.Write
		s.onDelivery = func(_, _ string, message wire.Message) {
			if exchange, isExchange := message.(*wire.Exchange); isExchange {
				for _, proposal := range exchange.Proposals {
					require.NotEqual(s.t, next.owner.GetIdentity(), proposal.Proposer, "a promise for key %q", proposal.Record.Key)
				}
			}
		}
		for attemptCount := 0; s.awaitOutcome(commitKinds(next, history.Acquire, history.Acquire, history.Acquire)) != history.Saved; attemptCount++ {
			if attemptCount == 3 {
				s.onDelivery = nil
				release = commitKinds(owner, history.ReleaseKeepingValue, history.ReleaseKeepingValue, history.ReleaseKeepingValue)
			}
			require.Less(s.t, attemptCount, 100)
		}
		require.Equal(s.t, history.Saved, s.awaitOutcome(release))
		s.setDiskDelay(0)
	})
}
