package sim

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/writer"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/eventloop"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// awaitReply returns the reply that start passes to its callback.
func (s *scenario) awaitReply(start func(done func(*wire.CommandReply))) (result *wire.CommandReply) {
	s.t.Helper()
	start(func(reply *wire.CommandReply) { result = reply })
	s.requireThat("the reply to a command", func() bool { return result != nil })
	return result
}

// recoverWithout runs recover for the disks of lost, and returns its request.
func (s *scenario) recoverWithout(acceptsDataLoss bool, lost ...*machine) *wire.RecoveryRequest {
	s.t.Helper()
	var addresses []string
	for _, m := range lost {
		addresses = append(addresses, m.advertisedAddress)
	}
	request := s.planRecovery(addresses, acceptsDataLoss)
	reply := s.awaitReply(func(done func(*wire.CommandReply)) { s.operator.runRecovery(request, done) })
	if reply.RecoveryRefusal == wire.RecoveryPlanOutdated {
		return s.recoverWithout(acceptsDataLoss, lost...)
	}
	require.True(s.t, reply.IsDone, reply.Message)
	return request
}

func (s *scenario) resumeAfter(request *wire.RecoveryRequest, acceptsAnyEpoch bool) {
	s.t.Helper()
	reply := s.awaitReply(func(done func(*wire.CommandReply)) { s.operator.resumeCluster(request, acceptsAnyEpoch, done) })
	require.True(s.t, reply.IsDone, reply.Message)
}

// isServed reports whether m answers hello with its ring.
func (s *scenario) isServed(m *machine, hello *wire.Hello) bool {
	s.t.Helper()
	var reply wire.Message
	isDone := false
	s.operator.sendRequest(m.address, hello, func(message wire.Message) { reply, isDone = message, true })
	s.requireThat("the answer to a Hello", func() bool { return isDone })
	return eventloop.IsType[*wire.RingUpdate](reply)
}

// openIfEpoch reports whether a new client can open the name "zone" at epoch.
func (s *scenario) openIfEpoch(epoch uint64) bool {
	cl := s.startClient()
	s.requireThat("a ring", func() bool { return cl.session.GetRing() != nil })
	return s.openWith(cl, "zone", writer.Options{IsConditional: true, ExpectedEpoch: epoch}) != nil
}

// Few seeds of Run end in this way.
func TestRecoveryAfterRandomFaults(t *testing.T) {
	testutil.SkipIfShort(t, "many seeds for its coverage")
	t.Parallel()
	recoveryCount := uint64(0)
	for seed := uint64(1); recoveryCount < 40; seed++ {
		if drawn := drawSettings(seed); drawn.allowsVoterChanges() {
			result := runScenario(drawn, Options{}, func(c *cluster) {
				load := startWorkload(c)
				faults := startFaults(c, load)
				c.advanceTime(c.settings.duration / 4)
				load.isStopped = true
				faults.stop()
				faults.loseQuorum()
				c.checkConvergence(faults.hasEnded)
			})
			require.NoError(t, result.Err, "seed %d", seed)
			recoveryCount += result.Counts[AcceptedLosses]
		}
	}
}

func TestRecoveryEndsEveryWriterAndServesOnlyToolsUntilResume(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		zone := s.startLeasedWriter("zone")
		ended, last := zone.writer, s.followWriter("zone")
		saved := s.saveThroughClient(zone, history.Put, s.key)
		s.destroyMachine(s.c)
		request := s.recoverWithout(true, s.c)
		require.Empty(s.t, request.Sources)
		require.False(s.t, s.isServed(s.a, &wire.Hello{ClientID: 1}))
		require.True(s.t, s.isServed(s.a, &wire.Hello{ClientID: 1, IsTool: true}))
		require.True(s.t, s.isFencedAt(s.a, ended.GetIdentity()))
		queued := zone.submitWrite(history.Put, s.key, 0)
		s.advanceTime(4 * testLease)

		s.resumeAfter(request, false)
		require.NotEqual(s.t, history.Saved, s.awaitOutcome(queued))
		require.ErrorIs(s.t, ended.Err(), writer.ErrRecovered)
		require.ErrorIs(s.t, ended.Err(), writer.ErrFenced)
		s.advanceTime(4 * testLease)
		require.Equal(s.t, wire.WriterEvent{Name: "zone", Epoch: ended.GetIdentity().Epoch, State: wire.WriterRecovered}, *last)
		require.NotNil(s.t, s.openWith(zone, "zone", writer.Options{IsConditional: true, ExpectedEpoch: ended.GetIdentity().Epoch}))
		require.Equal(s.t, saved.Content, s.saveThroughClient(zone, history.Resume, s.key).Content)
	})
}

func TestLosslessRecoveryEndsNoWriter(t *testing.T) {
	runDirected(t, 6, func(s *scenario) {
		zone := s.startWriter("zone")
		s.saveThroughClient(zone, history.Put, s.key)
		// Two ranges keep one of two voters.
		s.stopNode(s.c, losePower)
		s.awaitRemoval(s.c)
		s.saveThroughClient(zone, history.Put, s.key)
		for _, m := range s.machines {
			s.stopNode(m, losePower)
		}
		s.destroyMachine(s.b)
		s.startNodesExcept(s.b)
		s.advanceTime(2 * s.settings.node.Controller.DemoteAfter)
		s.recoverWithout(false, s.b)
		saved := s.saveThroughClient(zone, history.Put, s.key)
		require.EqualValues(s.t, 1, s.ring.Incarnation)
		s.requireFinalContent(saved.Content)
	})
}

// The operator is cut off together with a node that holds no copy of the key, recovers there, and then undoes that.
// A survivor stays sealed until it gets a ring of the new incarnation, which the leader withholds from a disk that was rolled back.
func TestLosslessRecoveryFollowsOneWhoseRingASurvivorLacks(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		sealed, lost := s.machines[4], s.machines[2]
		isSealed := func() bool { return sealed.node.GetController().DescribeStop() != "" }
		s.HoldMessages(func(_, to string, message wire.Message) bool {
			switch message.(type) {
			case *wire.Inspect, *wire.InspectReply, *wire.Command, *wire.CommandReply:
				return false
			}
			return to == sealed.address && isSealed()
		})
		s.resumeAfter(s.recoverWithout(true), false)
		s.advanceTime(3 * s.settings.node.Controller.DemoteAfter)
		require.True(s.t, isSealed())
		s.destroyMachine(lost)
		s.recoverWithout(false, lost)
	})
}

func TestLostNodesStopAndKeepTheirData(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		owner := s.startWriter("owner")
		s.saveThroughClient(owner, history.Put, s.key)
		isolated := s.listMachines(func(m *machine) bool { return m != s.a && m != s.b && m != s.c })[0]
		others := s.listMachines(func(m *machine) bool { return m != isolated })
		s.isolateMachine(isolated)
		for _, cl := range s.listClients() {
			s.Partition([]string{cl.address}, []string{isolated.address})
		}
		// The checks follow the ring of the side that has kept its leader.
		s.ignoredMachine, s.operator.receiver = isolated, isolated
		request := &wire.RecoveryRequest{ID: 1, Incarnation: 1, AcceptsDataLoss: true}
		for _, m := range others {
			request.Lost = append(request.Lost, wire.LostDisk{Node: s.getID(m), DiskID: m.node.GetReport().DiskID})
		}
		for _, current := range isolated.node.GetRing().Ranges {
			request.Sources = append(request.Sources, wire.RangeSource{Epoch: current.Epoch})
		}
		require.True(s.t, s.awaitReply(func(done func(*wire.CommandReply)) { s.operator.runRecovery(request, done) }).IsDone)
		s.resumeAfter(request, false)
		s.operator.receiver = nil
		saved := s.saveThroughClient(owner, history.Put, s.key)

		for _, m := range others {
			s.Unblock(m.address, isolated.address)
			s.Unblock(isolated.address, m.address)
		}
		s.requireThat("the stop of the other side", func() bool { return len(s.listMachines((*machine).isStopped)) == len(others) })
		// The stop is durable after one sync.
		s.advanceTime(1000 * millisecond)
		for _, m := range others {
			require.False(s.t, s.isServed(m, &wire.Hello{ClientID: 1, IsTool: true}))
			require.True(s.t, s.isServed(m, &wire.Hello{}))
			require.False(s.t, m.node.IsReady())
			s.stopNode(m, killProcess)
			s.startNode(m)
			require.False(s.t, s.isServed(m, &wire.Hello{ClientID: 1}))
		}

		s.stopNode(isolated, killProcess)
		s.resumeAfter(s.recoverWithout(true, isolated), false)
		s.startNode(isolated)
		s.requireThat("the stop of the first recovery's node", isolated.isStopped)
		s.replaceRetiredDisks()
		s.ignoredMachine = nil
		s.requireFinalContent(saved.Content)
	})
}

// A client that connected before the node learned of the recovery must not go on reading its outdated data.
func TestLostNodeRefusesItsOpenConnectionsWhenItStops(t *testing.T) {
	runDirected(t, 3, func(s *scenario) {
		for _, m := range []*machine{s.a, s.b} {
			s.stopNode(m, losePower)
		}
		s.resumeAfter(s.recoverWithout(true, s.a, s.b), false)
		s.Partition([]string{s.a.address}, []string{s.c.address})
		s.startNode(s.a)
		var replies []wire.Message
		s.operator.process.Dial(s.a.address, &eventloop.HandlerFuncs{
			OnMessage: func(message wire.Message) { replies = append(replies, message) }, OnClose: func(error) {},
		}).Send(&wire.Hello{ClientID: 1})
		s.requireThat("the ring of the lost node", func() bool { return slices.ContainsFunc(replies, eventloop.IsType[*wire.RingUpdate]) })
		s.Heal()
		s.requireThat("the stop of the lost node", s.a.isStopped)
		s.advanceTime(100 * millisecond)
		require.IsType(s.t, &wire.Refusal{}, replies[len(replies)-1])
		s.replaceRetiredDisks()
		s.replaceDisk(s.b, vfs.NewMemory())
		s.startNode(s.b)
	})
}

// recoverWithoutRaftEntries runs change while one follower receives no Raft message, and then recovers from that node alone.
func (s *scenario) recoverWithoutRaftEntries(change func()) *wire.RecoveryRequest {
	s.advanceTime(s.settings.node.Controller.DemoteAfter)
	survivor := s.listMachines(func(m *machine) bool { return m != s.findLeader() })[0]
	lost := s.listMachines(func(m *machine) bool { return m != survivor })
	s.HoldMessages(func(_, to string, message wire.Message) bool {
		return to == survivor.address && message.Kind().IsRaft()
	})
	change()
	for _, m := range s.machines {
		s.stopNode(m, losePower)
	}
	s.HoldMessages(nil)
	for _, m := range lost {
		s.replaceDisk(m, vfs.NewMemory())
	}
	s.startNodesExcept(nil)
	request := s.recoverWithout(true, lost...)
	s.resumeAfter(request, false)
	s.waitUntilHealthy()
	return request
}

func TestNoEarlierEpochWritesOrReopensWhicheverEntriesWereLost(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		t.Run(fmt.Sprint("closed=", isClosed), func(t *testing.T) {
			runDirected(t, 3, func(s *scenario) {
				s.startWriter("zone")
				last := s.followWriter("zone")
				var lostEpoch uint64
				request := s.recoverWithoutRaftEntries(func() {
					successor := s.startWriter("zone")
					if lostEpoch = successor.writer.GetIdentity().Epoch; isClosed {
						closeWriter(successor, "")
					}
					s.requireThat("the event", func() bool { return last.Epoch == lostEpoch && last.IsAlive != isClosed })
				})
				s.checkEarlierEpochs(slices.Clone(s.opens))
				s.requireThat("the end of the lost epoch", func() bool { return !last.IsAlive })
				require.NotEqual(s.t, wire.WriterLeaseLapsed, last.State)
				require.False(s.t, s.openIfEpoch(lostEpoch))
				s.resumeAfter(request, true)
				require.True(s.t, s.openIfEpoch(lostEpoch))
			})
		})
	}
}

// A is a learner with every write, B returns on a snapshot from before the delete, and C is lost.
func TestRecoveryFromACompleteLearnerRevivesNoKey(t *testing.T) {
	runDirected(t, 5, func(s *scenario) {
		_, next := s.createKey()
		s.advanceTime(s.settings.node.Controller.DemoteAfter)
		backup := snapshot{contents: s.b.disk.Clone()}
		s.saveWrite(s.b, firstWriter, history.Delete, next)
		s.awaitPurge(s.a, s.b, s.c)
		runCommand := func(action wire.Action) {
			s.awaitReply(func(done func(*wire.CommandReply)) {
				s.operator.runCommand(wire.Command{Action: action, Address: s.a.address}, done)
			})
		}
		runCommand(wire.ActionStartMaintenance)
		require.Zero(s.t, s.countLiveCopies())
		s.replaceDisk(s.c, vfs.NewMemory())
		s.replaceDisk(s.b, backup.restoreContents())
		s.startNode(s.b)
		s.advanceTime(6 * s.settings.node.Controller.DemoteAfter)
		request := s.recoverWithout(true, s.b, s.c)
		require.NotEmpty(s.t, request.Sources)
		s.resumeAfter(request, false)
		s.startNode(s.c)
		runCommand(wire.ActionStopMaintenance)
		s.waitUntilHealthy()
		require.Zero(s.t, s.countLiveCopies(), "copies of the deleted key")
	})
}
