package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/cut"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// startArchiver returns an archiver that takes no steps by itself, and has published its first cut.
func (s *scenario) startArchiver() *archiver {
	w := newArchive(s.cluster).addArchiver()
	s.publishCut(w)
	return w
}

// startRound returns a function that waits for the result of the round, and checks all cuts.
func (s *scenario) startRound(w *archiver) (awaitResult func() error) {
	var results []error
	s.advanceTime(microsecond)
	w.runRound(func(err error) { results = append(results, err) })
	return func() error {
		s.t.Helper()
		s.requireThat("the end of a round", func() bool { return len(results) > 0 })
		require.NoError(s.t, s.history.CheckArchivedCuts(w.cuts))
		return results[0]
	}
}

// publishCut repeats rounds until one succeeds.
func (s *scenario) publishCut(w *archiver) {
	s.t.Helper()
	for deadline := s.Now() + history.MaxConvergenceTime; ; s.advanceTime(20 * millisecond) {
		err := s.startRound(w)()
		if err == nil {
			return
		}
		require.Less(s.t, s.Now(), deadline, "no cut: %v", err)
	}
}

func (s *scenario) awaitMarker(w *archiver, machines ...*machine) {
	s.t.Helper()
	s.requireThat("the marker", func() bool {
		return !slices.ContainsFunc(machines, func(m *machine) bool {
			return m.process.GetCutClock().GetNumber() != w.process.GetCutClock().GetNumber()
		})
	})
}

func listAddressesOf(machines []*machine) (addresses []string) {
	for _, m := range machines {
		addresses = append(addresses, m.address)
	}
	return addresses
}

// Only the client connects the voters of the first key, which have their snapshots, with the voters of the second.
func TestClientPassesTheCutNumberToOtherRanges(t *testing.T) {
	runDirectedSeeds(t, unstagedSeedCount, 6, func(drawn *settings) { drawn.relayCount = int(drawn.world.Seed % 2) }, func(s *scenario) {
		early, laterKey := s.listVoters(s.key), ""
		for index := 0; laterKey == "" || slices.ContainsFunc(s.listVoters(laterKey), func(m *machine) bool { return slices.Contains(early, m) }); index++ {
			laterKey = fmt.Sprint("q/", index)
		}
		s.settings.keys = append(s.settings.keys, laterKey)
		owner, w := s.startWriter("owner"), s.startArchiver()
		s.saveThroughClient(owner, history.Put, s.key)
		first := s.saveThroughClient(owner, history.Put, laterKey)
		s.Partition(append(listAddressesOf(early), w.process.GetAddress()), listAddressesOf(s.listVoters(laterKey)))

		awaitResult := s.startRound(w)
		s.awaitMarker(w, early...)
		s.saveThroughClient(owner, history.Put, s.key)
		s.advanceTime(microsecond)
		s.saveThroughClient(owner, history.Put, laterKey)
		s.Heal()
		require.NoError(s.t, awaitResult())
		require.Equal(s.t, first.Version, w.records[laterKey].Version)
	})
}

// The log may have records that arrived after the snapshot, which must not reach another node ahead of the number.
func TestRestartedNodeKeepsItsCutNumber(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		w := s.startArchiver()
		s.stopNode(s.a, losePower)
		s.startNode(s.a)
		require.Equal(s.t, w.number, s.a.process.GetCutClock().GetNumber())
	})
}

func TestCutHasWriteThatOnlyItsDeadOriginKnewToBeSaved(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		w := s.startArchiver()
		s.Block(s.a.address, s.c.address)
		write := s.startWrite(s.a, firstWriter, history.Put, next)
		s.requireThat("the second voter's record", func() bool { return len(s.getState(s.b).Pending) > 0 })
		s.Block(s.a.address, s.b.address)
		s.requireThat("the acknowledgement", func() bool { return write.Outcome == history.Saved })
		s.Block(w.process.GetAddress(), s.a.address)
		awaitResult := s.startRound(w)
		s.awaitMarker(w, s.b, s.c)
		s.Unblock(s.a.address, s.b.address)
		if awaitResult() != nil {
			s.publishCut(w)
		}
		require.Equal(s.t, write.Content.Value, string(w.records[s.key].Value))
	})
}

// The origin holds a record that no other voter gets. Its snapshot must be read neither while that is pending nor once it is replaced.
func TestCutLacksARecordThatNeverTookEffect(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		created, next := s.createKey()
		w := s.startArchiver()
		w.requestTimeout = 2 * time.Second
		w.closeCoordinator()
		s.isolateMachine(s.a)
		s.startWrite(s.a, firstWriter, history.Put, next)
		s.requireThat("the pending record", func() bool { return len(s.getState(s.a).Pending) > 0 })
		awaitResult := s.startRound(w)
		s.awaitMarker(w, s.a, s.b, s.c)
		require.NoError(s.t, awaitResult())
		require.Equal(s.t, created.Version, w.records[s.key].Version)

		s.Block(w.process.GetAddress(), s.c.address)
		awaitResult = s.startRound(w)
		s.awaitMarker(w, s.a, s.b)
		s.saveWrite(s.b, secondWriter, history.Put, s.acquireVersion(s.b, secondWriter))
		s.Unblock(s.a.address, s.b.address)
		s.Unblock(s.b.address, s.a.address)
		require.ErrorIs(s.t, awaitResult(), cut.ErrNoQuorum)
	})
}

// A pull has brought a one member of a commit that b has yet to get. The commit is saved after the snapshots.
func TestCutLacksAnIntentWithoutItsNextMember(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		l, owner := s.startInterruptedLedger()
		owner.stop(killProcess)
		w, intents := s.startArchiver(), s.buildIntents(l, owner)
		s.HoldMessages(func(_, _ string, message wire.Message) bool { return eventloop.IsType[*wire.PullReply](message) })
		storePending(s.a, intents[0])
		s.Block(w.process.GetAddress(), s.c.address)
		awaitResult := s.startRound(w)
		s.awaitMarker(w, s.a, s.b)
		// Both snapshots are open. A held reply would also stall the commit's messages behind it.
		s.HoldMessages(nil)
		s.sendCommit(owner, intents)
		s.requireThat("the commit", func() bool { return s.getState(s.a).Saved.Version == intents[0].Version })
		s.advanceTime(20 * millisecond)
		s.Heal()
		require.NoError(s.t, awaitResult())
		l.checkCuts(w.cuts)
		require.NoError(s.t, l.violation)
	})
}

func TestCutHasADeleteThatWasPurgedBeforeIt(t *testing.T) {
	for name, isResync := range map[string]bool{"from the change sets": false, "by a resync": true} {
		t.Run(name, func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				_, next := s.createKey()
				w := s.startArchiver()
				s.saveWrite(s.a, firstWriter, history.Delete, next)
				s.awaitPurge(s.a, s.b, s.c)
				for _, m := range []*machine{s.a, s.b} {
					if isResync {
						s.stopNode(m, closeNode)
						s.startNode(m)
					}
				}
				s.publishCut(w)
				require.Zero(s.t, w.records[s.key].Version)
				require.Equal(s.t, isResync, s.counts[ArchiveResyncs] > 0)
			})
		})
	}
}

// While b and then c are no voters, a purge does not wait for them. Neither restarts, and neither sees the tombstone.
func TestCutHasADeleteThatItsVotersMissedAsLearners(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		w := s.startArchiver()
		s.isolateMachine(s.c)
		next := s.acquireVersion(s.a, firstWriter)
		s.saveWrite(s.a, firstWriter, history.Put, next)
		s.publishCut(w)
		s.awaitRemoval(s.c)
		next.Counter++
		s.saveWrite(s.a, firstWriter, history.Delete, next)
		s.awaitPurge(s.a, s.b)
		s.Heal()
		s.waitUntilHealthy()
		hasChanges := func(m *machine) bool {
			var plan *cut.Plan
			w.coordinator.MarkCut(w.number, false, false, func(marked cut.Plan, _ error) { plan = &marked })
			s.requireThat("a plan", func() bool { return plan != nil })
			return slices.ContainsFunc(plan.Parts, func(part cut.Part) bool { return part.HasChanges && slices.Contains(part.Voters, s.getID(m)) })
		}
		s.Block(w.process.GetAddress(), s.b.address)
		require.False(s.t, hasChanges(s.c), "a returning voter lists the changes of a time in which it did not vote")
		s.Heal()
		s.publishCut(w)
		require.Zero(s.t, w.records[s.key].Version)
	})
}

// c lists the key with the version that it has just caught up on. The archive has a newer one, which a therefore does not list.
func TestCutKeepsAKeyThatALaggingVoterListsWithAnOlderRecord(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		w := s.startArchiver()
		s.isolateMachine(s.c)
		older := s.saveWrite(s.a, firstWriter, history.Put, next)
		next.Counter++
		s.saveWrite(s.a, firstWriter, history.Put, next)
		s.requireThat("two copies", func() bool { return s.getState(s.b).Saved.Version == next })
		s.publishCut(w)
		s.c.node.GetStore().AppendSaved(older.request.Record)
		s.Block(w.process.GetAddress(), s.b.address)
		s.publishCut(w)
		require.Equal(s.t, next, w.records[s.key].Version)
	})
}

func TestChangeSetIsBoundedWhileNoCutIsPublished(t *testing.T) {
	const limitBytes = 2 << 10
	runAdjusted(t, func(drawn *settings) { drawn.node.ChangeSetBytes = limitBytes }, func(s *scenario) {
		owner, w := s.startWriter("owner"), s.startArchiver()
		for index := range 40 {
			s.settings.keys = append(s.settings.keys, fmt.Sprint("q/", index))
			s.saveThroughClient(owner, history.Put, fmt.Sprint("q/", index))
			require.LessOrEqual(s.t, s.a.node.GetCutParticipant().GetChangeSetBytes(), int64(limitBytes))
		}
		require.Positive(s.t, s.a.node.GetCutParticipant().GetOverflowCount())
		s.publishCut(w)
		require.EqualValues(s.t, 1, s.counts[ArchiveResyncs])
		require.Len(s.t, w.records, 40)

		s.saveThroughClient(owner, history.Put, s.key)
		s.publishCut(w)
		require.EqualValues(s.t, 1, s.counts[ArchiveResyncs], "the next cut uses the change sets again")
	})
}

// A marker outlives the workers, and a node that starts later gets it from its neighbors.
func TestMarkerWithoutACoordinatorCostsOnlySeconds(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		owner := s.startWriter("owner")
		owner.process.GetCutClock().Raise(&wire.Marker{ClusterID: s.ring.ClusterID, Number: wire.CutNumber{Counter: 1000}})
		s.saveThroughClient(owner, history.Put, s.key)
		participant := s.a.node.GetCutParticipant()
		s.requireThat("a snapshot", func() bool { return participant.GetSnapshotCount() > 0 })
		s.advanceTime(7 * time.Second)
		s.saveThroughClient(owner, history.Put, s.key)
		require.Zero(s.t, participant.GetSnapshotCount())
		require.Zero(s.t, participant.GetChangeSetBytes())
		require.Greater(s.t, s.startArchiver().number.Counter, uint64(1000))
	})
}

func TestRestartOfOneVoterAtATimeNeedsNoResync(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		owner, w := s.startWriter("owner"), s.startArchiver()
		for _, m := range s.machines {
			s.stopNode(m, closeNode)
			s.saveThroughClient(owner, history.Put, s.key)
			s.publishCut(w)
			s.startNode(m)
			s.waitUntilHealthy()
			s.publishCut(w)
		}
		require.Zero(s.t, s.counts[ArchiveResyncs])
	})
}

func TestNoCutIsPublishedBetweenRecoverAndResume(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		s.saveThroughClient(s.startWriter("zone"), history.Put, s.key)
		w := s.startArchiver()
		s.destroyMachine(s.c)
		request := s.recoverWithout(true, s.c)
		s.advanceTime(2 * time.Second)
		require.ErrorContains(s.t, s.startRound(w)(), "after ringkv resume")
		s.resumeAfter(request, false)
		s.publishCut(w)
		require.Equal(s.t, s.ring.Incarnation, w.incarnation)
		require.EqualValues(s.t, 1, s.counts[ArchiveResyncs])
	})
}

// Two voters have a preempted record each, in different slots of one range.
func TestContentionOnTwoKeysDoesNotFailARound(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		w := s.startArchiver()
		s.HoldMessages(func(_, _ string, message wire.Message) bool { return message.Kind().IsReplication() })
		for index, m := range []*machine{s.a, s.b} {
			header := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Deleted: true}
			storePending(m, record.Record{Key: fmt.Sprint("contended/", index), Header: header})
		}
		require.NotEqual(s.t, ring.HashKey("contended/0"), ring.HashKey("contended/1"))
		require.NoError(s.t, s.startRound(w)())
		require.Empty(s.t, w.records)
	})
}
