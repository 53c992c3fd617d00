package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
)

// Each test here replays an interleaving that breaks a simpler version of the protocol.

func TestCursorIsNotAnAcceptance(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.blockOutput(s.a, s.b, s.c)
		delayed := s.startWrite(s.a, firstWriter, history.Put, next)
		takeover := s.saveWrite(s.b, secondWriter, history.Put, s.acquireVersion(s.b, secondWriter))
		s.Heal()
		require.NotEqual(s.t, history.Saved, s.awaitOutcome(delayed.Write))
		s.requireFinalContent(takeover.Content)
	})
}

func TestPhaseOneReturnsRecordThatItsOriginRejected(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.blockOutput(s.a, s.b, s.c)
		reply := s.startPrepare(s.a, secondWriter)
		s.requireThat("the promise", func() bool { return s.getState(s.a).Promise > next.Generation })
		s.blockOutput(s.c, s.a)
		s.saveWrite(s.b, firstWriter, history.Put, next)
		s.Heal()
		s.requireThat("phase 1", func() bool { return reply.RequestID != 0 })
		require.Equal(s.t, wire.StatusOK, reply.Status)
		require.Equal(s.t, next, reply.Newest.Version)
	})
}

func TestRemovalPullsWriteThatOnlyRemovedVoterAccepted(t *testing.T) {
	runDirectedWithStaging(t, 5, func(s *scenario) {
		_, next := s.createKey()
		// Only replication is held, so that the controller keeps its leader.
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			return from == s.a.address && to == s.b.address && isReplicationMessage(message)
		})
		s.blockOutput(s.c, s.b)
		saved := s.saveWrite(s.a, firstWriter, history.Put, next)
		s.destroyMachine(s.c)
		s.requireThat("the demotion", func() bool { return !s.getRange().HasVoter(s.getID(s.c)) })
		s.Heal()
		s.awaitRemoval(s.c)
		s.replaceDisk(s.a, vfs.NewMemory())
		s.startNode(s.a)
		s.requireFinalContent(saved.Content)
	})
}

func TestPromiseSurvivesReplacementOfEveryVoter(t *testing.T) {
	runDirectedWithStaging(t, 6, func(s *scenario) {
		_, next := s.createKey()
		s.acquireVersion(s.a, secondWriter)
		for _, leaving := range []*machine{s.a, s.b, s.c} {
			hasLeft := false
			s.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: leaving.address}, func(*wire.CommandReply) { hasLeft = true })
			s.requireThat("leave", func() bool { return hasLeft })
			s.destroyMachine(leaving)
		}
		s.waitUntilHealthy()
		for _, origin := range s.listVoters(s.key) {
			require.NotEqual(s.t, history.Saved, s.awaitOutcome(s.startWrite(origin, firstWriter, history.Put, next).Write))
		}
	})
}

func TestPromotionRevivesNoKey(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.c.process.Pause()
		s.awaitRemoval(s.c)
		s.advanceTime(100 * millisecond)
		s.saveWrite(s.a, firstWriter, history.Delete, next)
		s.awaitPurge(s.a, s.b)
		s.c.process.Resume()
		s.requireFinalContent(history.Content{})
	})
}

func TestReplayAfterPurgeRevivesNoKey(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		created, next := s.createKey()
		s.saveWrite(s.a, firstWriter, history.Delete, next)
		s.awaitPurge(s.a, s.b, s.c)
		for _, origin := range s.listVoters(s.key) {
			var reply wire.Message
			s.operator.sendRequest(origin.address, created.request, func(message wire.Message) { reply = message })
			s.requireThat("the reply", func() bool { return reply != nil })
			require.Equal(s.t, wire.StatusPreempted, reply.(*wire.WriteReply).Status)
		}
		s.requireFinalContent(history.Content{})
		require.Greater(s.t, s.acquireVersion(s.b, secondWriter).Generation, next.Generation)
	})
}

func TestRetriedCreateRevivesNoKey(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		creator, deleter := s.startWriter("creator"), s.startWriter("deleter")
		s.holdReplies(creator)
		create := creator.submitWrite(history.Put, s.key, 0)
		s.requireThat("the create", func() bool { return s.getState(s.a).Saved.IsLive() })
		creator.process.Pause()
		s.saveThroughClient(deleter, history.Force, s.key)
		s.saveThroughClient(deleter, history.Delete, s.key)
		s.awaitRetention()
		creator.process.Resume()
		s.loseReplies(creator)
		require.Equal(s.t, history.Unknown, s.awaitOutcome(create))
		s.requireFinalContent(history.Content{})
	})
}

func TestSavedReleaseIsNeverReportedAsRefused(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		owner, successor := s.startWriter("owner"), s.startWriter("successor")
		s.saveThroughClient(owner, history.Put, s.key)
		s.holdReplies(owner)
		release := owner.submitWrite(history.Release, s.key, 0)
		s.requireThat("the release", func() bool { return s.getContent(s.getState(s.a).Saved) == release.Content })
		require.Equal(s.t, release.Content, s.saveThroughClient(successor, history.Acquire, s.key).Content)
		s.loseReplies(owner)
		require.Equal(s.t, history.Unknown, s.awaitOutcome(release))
	})
}

func TestFailoverToStaleReplicaDoesNotGoBack(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		reader := s.startWriter("reader")
		reader.toggleKeyWatch(s.key)
		s.isolateMachine(s.b)
		s.saveWrite(s.a, firstWriter, history.Put, next)
		s.Partition([]string{reader.address}, []string{s.b.address})
		s.advanceTime(200 * millisecond)
		reader.getKey(s.key)
		s.requireThat("a read", func() bool { return reader.readCount == 0 })
		s.Heal()
		s.isolateMachine(s.b)
		s.Partition([]string{reader.address}, []string{s.a.address, s.c.address})
		reader.getKey(s.key)
		s.advanceTime(400 * millisecond)
		isNewest := func(read history.Read) bool { return read.Observer == reader.address+"/get" && read.Version == next }
		require.True(s.t, slices.ContainsFunc(s.history.Reads, isNewest), "the client never read version %v", next)
	})
}

func TestLagCoversOldWriteThatArrivesAsPending(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.isolateMachine(s.c)
		// B accepts, and never learns that the record is durable at A.
		s.a.process.ExtraBlockingDelay = 2 * millisecond
		s.HoldMessages(func(from, to string, _ wire.Message) bool {
			return from == s.a.address && to == s.b.address && len(s.getState(s.b).Pending) > 0
		})
		s.saveWrite(s.a, firstWriter, history.Put, next)
		savedAt := s.Now()
		require.NotEmpty(s.t, s.getState(s.b).Pending)
		s.stopNode(s.a, losePower)
		s.advanceTime(50 * millisecond)
		s.Unblock(s.b.address, s.c.address)
		s.Unblock(s.c.address, s.b.address)
		s.requireThat("a barrier", func() bool {
			start, _ := s.c.node.GetReplica().GetBarrierStart(ring.HashKey(s.key))
			return s.c.process.Now()-start < s.Now()-savedAt
		})
		require.GreaterOrEqual(s.t, s.getState(s.c).Saved.Version.Compare(next), 0)
	})
}

func TestScanMissesNoAcknowledgedKey(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		predecessor := s.startWriter("zone").writer.GetIdentity()
		version := s.acquireVersion(s.c, predecessor)
		s.isolateMachine(s.c)
		create := s.startWrite(s.c, predecessor, history.Put, version)
		s.requireThat("the append", func() bool { return len(s.getState(s.c).Pending) > 0 })
		// The epoch comes from the test, since the controller's leader may be C.
		fence := &wire.ListOwned{Writer: record.Writer{Name: "zone", Epoch: predecessor.Epoch + 1}, RangeEpoch: s.getRange().Epoch}
		for _, voter := range []*machine{s.a, s.b} {
			var reply wire.Message
			s.operator.sendRequest(voter.address, fence, func(message wire.Message) { reply = message })
			s.requireThat("the listing", func() bool { return reply != nil })
			require.Equal(s.t, &wire.ExtendedListOwnedReply{}, reply)
		}
		s.Heal()
		require.NotEqual(s.t, history.Saved, s.awaitOutcome(create.Write))
	})
}

func TestRollbackIsDetectedByItsWitness(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		backup, diskID := s.a.disk.Clone(), s.ring.FindNodeByAddress(s.a.address).DiskID
		s.isolateMachine(s.c)
		saved := s.saveWrite(s.b, firstWriter, history.Put, next)
		s.replaceDisk(s.a, backup)
		// A meets C, which knows nothing of the write, before it meets B.
		s.Heal()
		s.Partition([]string{s.b.address}, []string{s.a.address, s.c.address})
		s.startNode(s.a)
		s.advanceTime(100 * millisecond)
		s.requireFinalContent(saved.Content)
		require.NotEqual(s.t, diskID, s.ring.FindNodeByAddress(s.a.address).DiskID)
	})
}

func TestAbortedAdditionLosesNoWrite(t *testing.T) {
	runDirectedWithStaging(t, 5, func(s *scenario) {
		_, next := s.createKey()
		s.stopNode(s.c, killProcess)
		s.awaitRemoval(s.c)
		s.startNode(s.c)
		s.requireThat("the addition", func() bool { return s.getRange().Joining != 0 })
		s.Partition([]string{s.b.address}, []string{s.a.address, s.c.address})
		s.HoldMessages(func(from, _ string, message wire.Message) bool {
			return from == s.c.address && !isReplicationMessage(message)
		})
		write := s.startWrite(s.a, firstWriter, history.Put, next)
		// Only A and the joining node can hold the write, which is no quorum.
		require.NotEqual(s.t, history.Saved, s.awaitOutcome(write.Write))
		s.stopNode(s.c, losePower)
		s.Heal()
		s.requireThat("the abort", func() bool { return !s.getRange().IsChanging() && len(s.getRange().Voters) == 2 })
		s.replaceDisk(s.a, vfs.NewMemory())
		s.startNodesExcept(nil)
		s.overrideWaits(s.a)
	})
}

func TestTwoVoterRangeRecoversFromLossOfOne(t *testing.T) {
	runDirectedWithStaging(t, 6, func(s *scenario) {
		_, next := s.createKey()
		s.destroyMachine(s.c)
		s.awaitRemoval(s.c)
		s.advanceTime(100 * millisecond)
		saved := s.saveWrite(s.a, firstWriter, history.Put, next)
		s.destroyMachine(s.a)
		s.requireFinalContent(saved.Content)
	})
}

func TestPendingRecordOfFencedWriterIsSettled(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.isolateMachine(s.a)
		orphan := s.startWrite(s.a, firstWriter, history.Put, next)
		s.requireThat("the append", func() bool { return len(s.getState(s.a).Pending) > 0 })
		for _, voter := range s.listVoters(s.key) {
			s.operator.sendRequest(voter.address, &wire.Fence{Writer: record.Writer{Name: firstWriter.Name, Epoch: 2}}, func(wire.Message) {})
		}
		s.advanceTime(10 * millisecond)
		s.requireFinalContent(orphan.Content)
	})
}

func TestViewWithoutCreditReportsItsLag(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		owner, reader := s.startWriter("owner"), s.startWriter("reader")
		reader.views[0].prefixes[""] = true
		reader.views[0].WatchPrefix("", reader.newWatchCallback(""))
		s.requireThat("the watch", func() bool { return reader.openCount == 0 })
		s.HoldMessages(func(_, _ string, message wire.Message) bool {
			_, returnsCredit := message.(*wire.FeedPull)
			return returnsCredit
		})
		var last *history.Write
		for range 5 {
			for _, key := range slices.Backward(s.settings.keys) {
				last = s.saveThroughClient(owner, history.Put, key)
			}
		}
		s.advanceTime(100 * millisecond)
		item, _ := reader.views[0].Get(s.key)
		require.NotEqual(s.t, last.Version, item.Version, "the view was not short of credit")
		require.GreaterOrEqual(s.t, item.Lag, s.Now()-last.End)
	})
}

func TestDelayedResyncBatchRevivesNoKey(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		// A compares itself with B while it lacks a value, and B's answer is delayed.
		isHeld := false
		s.Partition([]string{s.a.address}, []string{s.b.address, s.c.address})
		s.saveWrite(s.b, firstWriter, history.Put, next)
		s.a.process.ResetConnections("")
		s.a.node.GetReplica().StartRepair(s.getRange().Span)
		s.Heal()
		// Otherwise A could get the value from C first, and never ask B for it.
		s.Block(s.c.address, s.a.address)
		s.HoldMessages(func(from, to string, message wire.Message) bool {
			var states []wire.KeyState
			switch reply := message.(type) {
			case *wire.PullReply:
				states = reply.States
			case *wire.FetchReply:
				states = reply.States
			case *wire.CompareRecentReply:
				states = reply.States
			case *wire.ComparePagesReply:
				states = reply.States
			case *wire.TransferReply:
				states = make([]wire.KeyState, len(reply.Records))
			}
			transfer, isTransfer := message.(*wire.TransferReply)
			hasValue := from == s.b.address && to == s.a.address && (len(states) > 0 || isTransfer && len(transfer.Records) > 0)
			isHeld = isHeld || hasValue
			return hasValue
		})
		s.requireThat("the batch", func() bool { return isHeld })
		s.Unblock(s.c.address, s.a.address)
		next.Counter++
		s.saveWrite(s.c, firstWriter, history.Delete, next)
		s.advanceTime(time.Second / 2)
		s.requireFinalContent(history.Content{})
	})
}

func TestVotersWithSlowDisksStopPreemptingEachOther(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		_, next := s.createKey()
		// The record stays pending everywhere, since the other voters refuse its writer.
		s.isolateMachine(s.a)
		s.startWrite(s.a, firstWriter, history.Put, next)
		s.operator.sendRequest(s.b.address, &wire.Fence{Writer: record.Writer{Name: firstWriter.Name, Epoch: 2}}, func(wire.Message) {})
		s.advanceTime(10 * millisecond)
		for _, m := range s.machines {
			m.process.ExtraBlockingDelay = s.settings.node.Replica.RecoveryDelay
		}
		s.Heal()
		s.requireThat("a recovery", func() bool { return s.getState(s.a).Saved.Version.Generation > next.Generation })
		for _, m := range s.machines {
			m.process.ExtraBlockingDelay = 0
		}
	})
}

func TestControllerElectsLeaderAfterReplicaMissedShrinking(t *testing.T) {
	runDirectedWithStaging(t, 5, func(s *scenario) {
		isLeader := func(m *machine) bool { return m.node.GetController().GetStats().IsLeader }
		leader := s.listMachines(isLeader)[0]
		followers := s.listMachines(func(m *machine) bool { return m != leader })
		leaving, lagging := followers[0], followers[len(followers)-1]
		s.HoldMessages(func(_, to string, message wire.Message) bool {
			_, isRaft := message.(*wire.RaftEnvelope)
			return isRaft && to == lagging.address
		})
		hasLeft := false
		s.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: leaving.address}, func(*wire.CommandReply) { hasLeft = true })
		s.requireThat("a group of three", func() bool { return hasLeft && len(s.ring.Controllers) == 3 })
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		s.destroyMachine(leaving)
		s.stopNode(lagging, losePower)
		s.replaceDisk(leader, vfs.NewMemory())
		s.Heal()
		s.startNodesExcept(nil)
		s.requireThat("a leader", func() bool {
			return len(s.listMachines(func(m *machine) bool { return m.isRunning() && isLeader(m) })) > 0
		})
		s.overrideWaits(leader)
	})
}

func TestLearnerCopiesAgainBeforeItJoins(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.stopNode(s.c, killProcess)
		s.awaitRemoval(s.c)
		s.startNode(s.c)
		// C's report that it has caught up is delayed until the key is deleted and purged.
		hasReported, holdsReport := false, true
		filter := func(from, to string, message wire.Message) bool {
			heartbeat, isHeartbeat := message.(*wire.Heartbeat)
			if isHeartbeat && from == s.c.address && slices.ContainsFunc(heartbeat.Report.Ranges, func(report wire.RangeReport) bool { return report.IsCaughtUp }) {
				hasReported = true
				return holdsReport
			}
			return hasReported && to == s.c.address && isReplicationMessage(message)
		}
		s.HoldMessages(filter)
		s.requireThat("the report", func() bool { return hasReported })
		s.saveWrite(s.a, firstWriter, history.Delete, next)
		s.awaitPurge(s.a, s.b)
		holdsReport = false
		s.HoldMessages(filter)
		s.advanceTime(100 * millisecond)
		require.False(s.t, s.getRange().HasVoter(s.getID(s.c)))
		s.requireFinalContent(history.Content{})
	})
}

// C has taken its last look at a live key, which is then deleted. After a purge, C would revive it as a voter.
func TestTombstoneOutlastsAnAddition(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		s.stopNode(s.c, killProcess)
		s.awaitRemoval(s.c)
		s.startNode(s.c)
		hasReported, holdsReport := false, true
		filter := func(from, to string, message wire.Message) bool {
			if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == s.c.address {
				report, _ := placement.FindRangeReport(&heartbeat.Report, s.getRange().Epoch)
				hasReported = hasReported || report.IsCaughtUp && s.getRange().Joining != 0
				return hasReported && holdsReport
			}
			return hasReported && to == s.c.address && isReplicationMessage(message)
		}
		s.HoldMessages(filter)
		s.requireThat("the report", func() bool { return hasReported })
		s.saveWrite(s.a, firstWriter, history.Delete, next)
		s.advanceTime(300 * millisecond)
		require.True(s.t, s.getState(s.a).Saved.Deleted && s.getState(s.b).Saved.Deleted)
		holdsReport = false
		s.HoldMessages(filter)
		s.requireThat("the promotion", func() bool { return s.getRange().HasVoter(s.getID(s.c)) })
		s.requireFinalContent(history.Content{})
	})
}

func TestWipedVoterFormsNoQuorumWithStaleOne(t *testing.T) {
	runDirectedWithStaging(t, 3, func(s *scenario) {
		_, next := s.createKey()
		isHeld := func(from, to string, message wire.Message) bool {
			return isReplicationMessage(message) && (from == s.b.address || to == s.b.address)
		}
		s.HoldMessages(func(_, to string, message wire.Message) bool {
			return to == s.c.address && isReplicationMessage(message)
		})
		saved := s.saveWrite(s.a, firstWriter, history.Put, next)
		s.replaceDisk(s.a, vfs.NewMemory())
		s.c.process.ResetConnections("")
		s.advanceTime(millisecond)
		// Only B has the write, and the others cannot pull from it.
		s.HoldMessages(isHeld)
		s.startNode(s.a)
		s.advanceTime(3 * time.Second)
		require.NotEqual(s.t, next, s.getState(s.c).Saved.Version, "C was not stale")
		reply := s.startPrepare(s.a, secondWriter)
		s.requireThat("phase 1", func() bool { return reply.RequestID != 0 })
		require.NotEqual(s.t, wire.StatusOK, reply.Status)
		s.requireFinalContent(saved.Content)
	})
}

// The controller still hears such a voter.
func TestVoterCutOffFromItsNeighborsBreaksNoPromiseAndIsReported(t *testing.T) {
	runDirectedWithStaging(t, 7, func(s *scenario) {
		isLeader := func(m *machine) bool { return m.node.GetController().GetStats().IsLeader }
		for slices.ContainsFunc(s.listVoters(s.key), isLeader) {
			leader := s.listMachines(isLeader)[0]
			s.stopNode(leader, killProcess)
			s.requireThat("another leader", func() bool { return slices.ContainsFunc(s.listMachines((*machine).isRunning), isLeader) })
			s.startNode(leader)
			s.waitUntilHealthy()
		}
		cl := s.startWriter("zone")
		cl.views[0].keys[s.key] = true
		cl.views[0].Watch([]string{s.key}, func(error) {})
		s.saveThroughClient(cl, history.Put, s.key)
		s.Partition([]string{s.a.address}, []string{s.b.address, s.c.address})
		requireFreshView := func() {
			saved := s.saveThroughClient(cl, history.Put, s.key)
			item, _ := cl.views[0].Get(s.key)
			require.Equal(s.t, saved.Content, getItemContent(item))
			require.Less(s.t, item.Lag, history.MaxHealthyLag)
		}
		s.advanceTime(s.settings.node.Controller.DemoteAfter / 2)
		requireFreshView()
		require.True(s.t, s.getRange().HasVoter(s.getID(s.a)), "clients must not depend on the demotion")

		s.advanceTime(5 * s.settings.node.Controller.DemoteAfter / 2)
		require.ElementsMatch(s.t, []*machine{s.b, s.c}, s.listVoters(s.key))
		requireFreshView()
		s.operator.awaitHealth(func() {})
		s.requireThat("a status that names the voter", func() bool {
			return strings.Contains(s.operator.lastProblem, "node "+s.a.address+" counts as down, because it is cut off")
		})
		s.stopNode(s.a, killProcess)
		s.awaitRemoval(s.a)
	})
}
