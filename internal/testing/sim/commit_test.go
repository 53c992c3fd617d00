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

// startTeller returns a new client with a writer under name, in a ledger of the scenario's keys.
func (s *scenario) startTeller(l *ledger, name string) *teller {
	started := l.findTeller(s.startWriter(name))
	started.owner, started.writer = started.writer, nil
	return started
}

// newLedger returns a ledger that takes no steps by itself. It is checked until the scenario ends.
func (s *scenario) newLedger() *ledger {
	l := &ledger{cluster: s.cluster, prefix: s.key[:len(s.key)-1], keys: s.settings.keys, releaseShare: 1 << 30, balances: map[string]int{}, tellers: map[*client]*teller{}}
	var check func()
	check = func() {
		if l.checkReplicas(); l.violation != nil {
			s.fail(l.violation)
		}
		s.After(millisecond, check)
	}
	check()
	return l
}

// startBalances starts a commit of one balance for each of the ledger's first keys, and returns its first write.
func (t *teller) startBalances(balances ...int) *history.Write {
	var postings []posting
	for index, balance := range balances {
		postings = append(postings, t.newPosting(t.ledger.keys[index], balance))
	}
	t.submitPostings(postings)
	return t.cluster.history.Writes[len(t.cluster.history.Writes)-len(postings)]
}

func (s *scenario) saveBalances(owner *teller, balances ...int) {
	s.t.Helper()
	require.Equal(s.t, history.Saved, s.awaitOutcome(owner.startBalances(balances...)))
}

func (s *scenario) awaitSettlement() {
	s.t.Helper()
	s.requireThat("equal voters with no pending record", func() bool {
		return !slices.ContainsFunc(s.settings.keys, func(key string) bool {
			first, _ := s.a.node.GetStore().Get(key)
			return slices.ContainsFunc(s.listVoters(key), func(m *machine) bool {
				held, _ := m.node.GetStore().Get(key)
				return len(held.Pending) > 0 || held.Saved != first.Saved
			})
		})
	})
}

func TestCommitTakesOneRequestAndOneSyncOnEachVoter(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		// The end of a segment takes a sync of its own.
		s.settings.node.Storage.SegmentBytes = 1 << 20
		for _, m := range s.machines {
			s.stopNode(m, losePower)
			s.startNode(m)
			s.waitUntilHealthy()
		}
		owner := s.startTeller(s.newLedger(), "owner")
		s.saveBalances(owner, 1, 2, -3)
		s.awaitSettlement()
		s.advanceTime(500 * millisecond)
		countSyncs := func() (counts []int64) {
			for _, m := range s.machines {
				counts = append(counts, m.node.GetStore().GetStats().SyncCount)
			}
			return counts
		}
		before, requestCount := countSyncs(), 0
		s.onDelivery = func(_, _ string, message wire.Message) {
			switch message.(type) {
			case *wire.Write, *wire.Prepare:
				requestCount++
			}
		}
		s.saveBalances(owner, 2, 3, -5)
		s.onDelivery = nil
		require.Equal(s.t, 1, requestCount)
		for index, count := range countSyncs() {
			require.LessOrEqual(s.t, count-before[index], int64(1))
		}
	})
}

func TestMalformedCommitIsRefused(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		version := record.Version{Generation: 1, Counter: 1}
		for name, damage := range map[string]func(*wire.Write){
			"no other member":        func(w *wire.Write) { w.Members = nil },
			"broken cycle":           func(w *wire.Write) { w.Members[0].Chain.NextVersion.Counter++ },
			"member without a chain": func(w *wire.Write) { w.Members[0].Chain = nil },
			"second tag":             func(w *wire.Write) { w.Members[0].Key, w.Record.Chain.NextKey = "{other}", "{other}" },
			"repeated key":           func(w *wire.Write) { w.Members[0].Key, w.Record.Chain.NextKey = s.key, s.key },
			"wrong checksum":         func(w *wire.Write) { w.Members[0].Checksum++ },
			"later previous":         func(w *wire.Write) { w.Members[0].Chain.Previous = version },
		} {
			newIntent := func(key, nextKey string) record.Record {
				return record.Record{Key: key, Header: record.Header{Version: version, Transactional: true, Chain: &record.IntentChain{NextKey: nextKey, NextVersion: version}}}
			}
			request := &wire.Write{
				RequestID: 1, Incarnation: s.ring.Incarnation, Writer: firstWriter,
				Record: newIntent(s.key, s.settings.keys[1]), Members: []record.Record{newIntent(s.settings.keys[1], s.key)},
			}
			damage(request)
			var reply *wire.WriteReply
			s.operator.sendRequest(s.a.address, request, func(message wire.Message) { reply, _ = message.(*wire.WriteReply) })
			s.requireThat("a reply", func() bool { return reply != nil })
			require.Equal(s.t, wire.StatusInvalid, reply.Status, name)
		}
	})
}

// A voter that lacks a commit rejects the next ones, and its slot is inconsistent after each fetch. Neither may last.
func TestVoterThatMissedCommitsRejoinsABusyGroup(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner, isStopped := s.startTeller(s.newLedger(), "owner"), false
		var keepCommitting func()
		keepCommitting = func() {
			if owner.callCounts[s.key] < 2 {
				owner.overwriteAccounts()
			}
			if !isStopped {
				s.After(100*microsecond, keepCommitting)
			}
		}
		keepCommitting()
		s.advanceTime(20 * millisecond)
		s.isolateMachine(s.c)
		s.advanceTime(50 * millisecond)
		s.Heal()
		s.advanceTime(150 * millisecond)
		startCount := s.counts[Commits]
		for range 50 {
			require.True(s.t, s.c.node.GetReplica().IsSlotConsistent(ring.HashKey(s.key)))
			s.advanceTime(millisecond)
		}
		isStopped = true
		require.Greater(s.t, s.counts[Commits]-startCount, uint64(10))
	})
}

func TestForcedAcquisitionWinsAgainstABusyOwner(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l := s.newLedger()
		owner, rival := s.startTeller(l, "owner"), s.startTeller(l, "rival")
		s.saveBalances(owner, 1, 2, -3)
		for range 200 {
			owner.overwriteAccounts()
		}
		rival.submitPostings([]posting{{key: l.keys[0], kind: history.Force}, {key: l.keys[1], kind: history.Force}, {key: l.keys[2], kind: history.Force}})
		s.requireThat("the acquisition", func() bool { return len(rival.accounts) == len(l.keys) })
		require.Less(s.t, s.counts[Commits], uint64(100))
	})
}

// Voters purge at different times, and each attempt of phase 1 postpones the purge at those that still hold the tombstone.
func TestTransactionalKeyIsAcquiredWhileOnlySomeVotersHavePurgedIt(t *testing.T) {
	for name, purge := range map[string]func(s *scenario){
		"origin": func(s *scenario) { s.a.node.GetStore().Purge(s.key) },
		"other voters": func(s *scenario) {
			s.b.node.GetStore().Purge(s.key)
			s.c.node.GetStore().Purge(s.key)
		},
		// A raised floor makes them refuse the first attempt, and the pull of that promise brings the tombstone back.
		"other voters, with no floor": func(s *scenario) {
			s.b.node.GetStore().Drop(s.key)
			s.c.node.GetStore().Drop(s.key)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				l := s.newLedger()
				owner := s.startTeller(l, "owner")
				l.deletesZeros = true
				s.saveBalances(owner, 1, -1)
				s.saveBalances(owner, 0, 0)
				s.awaitSettlement()
				// No pull brings the tombstone back once A has a run of proposals, and the cursors have passed it.
				s.startPrepare(s.a, secondWriter)
				s.advanceTime(s.settings.node.Replica.PurgeDelay / 2)
				for _, m := range s.machines {
					held, _ := m.node.GetStore().Get(s.key)
					require.True(s.t, held.Saved.Deleted && held.Saved.Transactional, "%s has %+v", m.address, held)
				}
				purge(s)
				// The floor of a purge can preempt the first attempt.
				s.repeatPrepare(s.a, secondWriter, 2)
			})
		})
	}
}
