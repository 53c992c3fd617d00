package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// The balances before and after the commit that these tests interrupt. It deletes the second key.
var (
	oldBalances = []int{1, 2, -3}
	newBalances = []int{30, 0, -30}
)

func (s *scenario) requireBalances(l *ledger, expected []int) {
	s.t.Helper()
	s.awaitSettlement()
	for index, key := range l.keys {
		held, _ := s.a.node.GetStore().Get(key)
		require.Equal(s.t, expected[index], l.balances[s.getContent(held.Saved).Value], key)
	}
}

// startInterruptedLedger returns a ledger whose keys have oldBalances on every voter, and their owner.
func (s *scenario) startInterruptedLedger() (*ledger, *teller) {
	l := s.newLedger()
	l.deletesZeros = true
	owner := s.startTeller(l, "owner")
	s.saveBalances(owner, oldBalances...)
	s.awaitSettlement()
	return l, owner
}

// strandCommit leaves a commit of newBalances pending at a alone, which no other node reaches. Its writer then dies.
func (s *scenario) strandCommit(owner *teller) {
	s.HoldMessages(func(from, to string, message wire.Message) bool {
		_, isWrite := message.(*wire.Write)
		return isWrite && from == owner.address && to != s.a.address
	})
	s.blockOutput(s.a, s.b, s.c)
	owner.startBalances(newBalances...)
	s.requireThat("an intent", func() bool { return s.getState(s.a).GetNewest().IsIntent() })
	owner.stop(losePower)
	s.advanceTime(10 * millisecond)
}

func (s *scenario) forceKeys(rival *teller, keys ...string) {
	s.t.Helper()
	var postings []posting
	for _, key := range keys {
		postings = append(postings, posting{key: key, kind: history.Force})
	}
	rival.submitPostings(postings)
	require.Equal(s.t, history.Saved, s.awaitOutcome(rival.lastWrites[keys[0]]))
}

func TestCommitAtOneVoterIsAbortedAfterAMemberWasAcquiredWithoutIt(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		rival := s.startTeller(l, "rival")
		s.strandCommit(owner)
		s.forceKeys(rival, l.keys[1])
		require.Equal(s.t, oldBalances[1], rival.accounts[l.keys[1]].balance)

		// a still serves, so only its intents keep its snapshot out of the backup.
		backups := startExporter(s.cluster)
		backups.finishBackups()
		l.checkCuts(backups.cuts)
		s.Heal()
		s.requireBalances(l, oldBalances)
	})
}

func TestCommitIsNotRepeatedOverItsSuccessors(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l := s.newLedger()
		l.deletesZeros = true
		owner, rival := s.startTeller(l, "owner"), s.startTeller(l, "rival")
		s.holdReplies(owner.client)
		create := owner.startBalances(oldBalances...)
		s.requireThat("the commit", func() bool { return s.getState(s.a).Saved.IsLive() })
		owner.process.Pause()
		s.forceKeys(rival, l.keys...)
		s.saveBalances(rival, 0, 0, 0)
		s.loseReplies(owner.client)
		owner.process.Resume()
		require.Equal(s.t, history.Unknown, s.awaitOutcome(create))
		s.requireBalances(l, []int{0, 0, 0})
	})
}

// buildIntents returns the commit of newBalances that owner would send next, and records its writes with an unknown outcome.
func (s *scenario) buildIntents(l *ledger, owner *teller) []record.Record {
	intents := make([]record.Record, len(l.keys))
	for index, key := range l.keys {
		held, _ := s.a.node.GetStore().Get(key)
		intents[index] = s.buildSuccessor(l, owner, record.Record{Key: key, Header: held.Saved}, newBalances[index])
	}
	for index, intent := range intents {
		next := intents[(index+1)%len(intents)]
		intent.Chain.NextKey, intent.Chain.NextVersion = next.Key, next.Version
	}
	return intents
}

// buildSuccessor returns the next write of owner after previous.
func (s *scenario) buildSuccessor(l *ledger, owner *teller, previous record.Record, balance int) record.Record {
	kind, identity := owner.newPosting(previous.Key, balance).kind, owner.owner.GetIdentity()
	value := []byte(s.recordWrite("operator", identity, kind, previous.Key).Content.Value)
	header := record.Header{Version: previous.Version, Deleted: balance == 0, Transactional: true, Chain: &record.IntentChain{Previous: previous.Version}}
	if header.Version.Counter++; balance != 0 {
		header.Owner, header.ValueLength, header.Checksum = identity, uint32(len(value)), record.ComputeChecksum(value)
		l.balances[string(value)] = balance
	}
	return record.Record{Key: previous.Key, Header: header, Value: value}
}

// sendCommit sends records to a in one request of owner, and ignores the reply.
func (s *scenario) sendCommit(owner *teller, records []record.Record) {
	request := &wire.Write{RequestID: 1, Incarnation: s.ring.Incarnation, Writer: owner.owner.GetIdentity(), Record: records[0], Members: records[1:]}
	s.operator.sendRequest(s.a.address, request, func(wire.Message) {})
}

func storePending(m *machine, records ...record.Record) {
	for _, pending := range records {
		m.node.GetStore().AppendPending(pending)
	}
}

func storeSaved(m *machine, records ...record.Record) {
	for _, saved := range records {
		saved.Chain = nil
		m.node.GetStore().AppendSaved(saved)
		m.node.GetFeed().HandleTransactionalSaved(ring.HashKey(saved.Key), saved.Key)
	}
}

// testCrashState restarts every node from a state that store writes directly, as crashes and partial pulls can leave it.
func testCrashState(t *testing.T, expected []int, store func(s *scenario, intents []record.Record, buildSuccessor func(record.Record, int) record.Record)) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		owner.stop(killProcess)
		// A purge has time to precede the recovery.
		s.settings.node.Replica.RecoveryDelay = 300 * millisecond
		store(s, s.buildIntents(l, owner), func(previous record.Record, balance int) record.Record {
			return s.buildSuccessor(l, owner, previous, balance)
		})
		for _, m := range s.machines {
			require.NoError(s.t, m.node.GetStore().Close())
			s.stopNode(m, killProcess)
		}
		for _, m := range s.machines {
			s.startNode(m)
		}
		s.requireThat("a restart", func() bool { return !slices.ContainsFunc(s.machines, func(m *machine) bool { return !m.isRunning() }) })
		s.requireBalances(l, expected)
	})
}

func TestRecoveryDecidesACommitFromWhatCrashesLeft(t *testing.T) {
	type builder = func(record.Record, int) record.Record
	t.Run("intents at a quorum", func(t *testing.T) {
		testCrashState(t, newBalances, func(s *scenario, intents []record.Record, _ builder) {
			storePending(s.a, intents...)
			storePending(s.b, intents...)
		})
	})
	t.Run("torn append", func(t *testing.T) {
		testCrashState(t, oldBalances, func(s *scenario, intents []record.Record, _ builder) { storePending(s.a, intents[:2]...) })
	})
	t.Run("only a tombstone marked saved", func(t *testing.T) {
		testCrashState(t, newBalances, func(s *scenario, intents []record.Record, _ builder) {
			for _, m := range s.machines {
				storePending(m, intents...)
				storeSaved(m, intents[1])
			}
		})
	})
	t.Run("only the copy of a later write saved", func(t *testing.T) {
		testCrashState(t, newBalances, func(s *scenario, intents []record.Record, buildSuccessor builder) {
			later := buildSuccessor(intents[2], newBalances[2])
			later.Version = later.GetRecoveredVersion(later.Version.Generation + 1)
			for _, m := range s.machines {
				storePending(m, intents...)
				storeSaved(m, later)
			}
		})
	})
}

func TestPlainWriteOverAMissedCommitIsNotServedWithoutIt(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		intents := s.buildIntents(l, owner)
		owner.stop(killProcess)
		storeSaved(s.a, intents...)
		storeSaved(s.b, intents...)
		later := s.buildSuccessor(l, owner, intents[0], newBalances[0])
		s.sendCommit(owner, []record.Record{later})
		s.requireThat("the write", func() bool { return s.getState(s.c).Saved.Version == later.Version })
		l.checkReplicas()
		s.requireBalances(l, newBalances)
	})
}

// b has pulled one intent and decides to abort. Before it does, a and c find all of them.
func TestAbortAndCompletionOfOneCommitDoNotBothSucceed(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		intents := s.buildIntents(l, owner)
		owner.stop(killProcess)
		s.blockOutput(s.a, s.b, s.c)
		s.blockOutput(s.b, s.a)
		s.sendCommit(owner, intents)
		s.requireThat("an intent", func() bool { return s.getState(s.a).GetNewest().IsIntent() })
		// c has promised past the first proposal, and so rejects it when it arrives.
		s.c.node.GetStore().AppendPromise(s.key, intents[0].Version.Generation+1)
		storePending(s.c, intents[0])
		isAborting, isCompleting, isAbortReleased := false, false, false
		holdSteps := func(from, to string, message wire.Message) bool {
			exchange, isExchange := message.(*wire.Exchange)
			hasProposal := func(isSought func(wire.Proposal) bool) bool {
				return isExchange && slices.ContainsFunc(exchange.Proposals, isSought)
			}
			switch {
			case from == s.b.address && hasProposal(func(p wire.Proposal) bool { return p.Query == wire.QuerySaved }):
				isAborting = true
				return !isAbortReleased
			case from == s.a.address && to == s.c.address && !isCompleting:
				isCompleting = hasProposal(func(p wire.Proposal) bool { return len(p.Members) > 0 && p.Proposer.Name == "" })
				return false
			default:
				return from == s.a.address && (to == s.b.address || to == s.c.address)
			}
		}
		s.HoldMessages(holdSteps)
		s.requireThat("an abort", func() bool { return isAborting })
		s.Heal()
		s.HoldMessages(holdSteps)
		start := s.Now()
		s.requireThat("a completion, or time for one", func() bool { return isCompleting || s.Now() > start+400*millisecond })
		s.advanceTime(5 * millisecond)
		isAbortReleased = true
		s.HoldMessages(holdSteps)
		s.advanceTime(50 * millisecond)
		s.Heal()
		s.requireBalances(l, oldBalances)
	})
}

func TestPhaseOneReturnsNoUncommittedIntent(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		intents := s.buildIntents(l, owner)
		storePending(s.a, intents[0])
		reply := s.startPrepare(s.a, secondWriter)
		s.requireThat("phase 1", func() bool { return reply.RequestID != 0 })
		require.NotEqual(s.t, intents[0].Version, reply.Newest.Version)
		s.requireBalances(l, oldBalances)
	})
}

func TestPhaseOneFirstHasTheCommitSavedAtAQuorum(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		intents := s.buildIntents(l, owner)
		storeSaved(s.a, intents...)
		storePending(s.b, intents...)
		s.acquireVersion(s.a, secondWriter)
		require.True(s.t, slices.ContainsFunc([]*machine{s.b, s.c}, func(m *machine) bool {
			held, _ := m.node.GetStore().Get(intents[2].Key)
			return held.Saved.Version == intents[2].Version
		}))
	})
}

func TestVoterHoldsNoIntentWithoutItsPreviousVersion(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		missed := s.buildIntents(l, owner)
		storeSaved(s.a, missed...)
		storeSaved(s.b, missed...)
		next := s.buildIntents(l, owner)
		s.sendCommit(owner, next)
		s.requireThat("the second commit", func() bool {
			l.checkReplicas()
			return s.getState(s.c).Saved.Version == next[0].Version
		})
		require.NoError(s.t, l.violation)
	})
}

func TestAbortedCommitKeepsTheFormerOwnersOfADeletedKey(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, _ := s.startInterruptedLedger()
		next, rival := s.startTeller(l, "next"), s.startTeller(l, "rival")
		s.forceKeys(next, l.keys...)
		s.saveBalances(next, 0, 0, 0)
		s.awaitSettlement()
		s.strandCommit(next)
		s.forceKeys(rival, l.keys[1])
		s.Heal()
		s.requireBalances(l, []int{0, 0, 0})
		restored := s.getState(s.a).Saved
		require.True(s.t, restored.IsRetained() && restored.HasFormerOwner("owner"), "%+v", restored)
	})
}
