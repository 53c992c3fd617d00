package sim

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/runtime/vfs"
	"github.com/helmsgate/ringkv/internal/testing/history"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

func TestPlannedMoveKeepsQuorumThroughAnyOneFailure(t *testing.T) {
	testutil.SkipIfShort(t, "many seeds for its coverage")
	t.Parallel()
	var failureCount uint64
	for seed := uint64(9); seed < 600; seed += 10 {
		result := runScenario(drawSettings(seed), Options{}, func(c *cluster) {
			(&injector{cluster: c}).checkPlannedMove()
			c.checkConvergence(func() bool { return true })
		})
		require.NoError(t, result.Err, "seed %d", seed)
		failureCount += result.Counts[FailuresDuringMoves]
	}
	require.Greater(t, failureCount, uint64(40))
}

// swapScenario is a planned move in which incoming replaces c.
type swapScenario struct {
	*scenario
	incoming *machine
	// cutLinks holds the pairs of machines between which replication stops.
	cutLinks [][2]*machine
	// holdsReport keeps the controller from learning that incoming has caught up in a changing epoch.
	holdsReport  func(*ring.Range) bool
	isReportHeld bool
}

// startSwap makes c leave, and waits until the report for the first epoch that holdsReport accepts is held.
func startSwap(s *scenario, holdsReport func(*ring.Range) bool) *swapScenario {
	spares := s.listMachines(func(m *machine) bool { return !slices.Contains(s.listVoters(s.key), m) })
	swap := &swapScenario{scenario: s, incoming: spares[0], holdsReport: holdsReport}
	// A leader's heartbeats to itself cannot be held, and a leaving leader may hand over to any replica.
	isLeader := func(m *machine) bool { return m.node.GetController().GetStats().IsLeader }
	for !isLeader(s.a) && !isLeader(s.b) {
		leader := s.listMachines(isLeader)[0]
		s.stopNode(leader, killProcess)
		s.advanceTime(s.settings.node.Controller.DemoteAfter / 2)
		s.startNode(leader)
		s.waitUntilHealthy()
	}
	s.HoldMessages(swap.isHeld)
	s.operator.runCommand(wire.Command{Action: wire.ActionLeave, Address: s.c.address}, func(*wire.CommandReply) {})
	s.requireThat("the report of the incoming voter", func() bool { return swap.isReportHeld })
	// The other voters full pull each other in this epoch too, which the next step requires.
	s.advanceTime(100 * millisecond)
	return swap
}

func (s *swapScenario) isHeld(from, to string, message wire.Message) bool {
	if heartbeat, isHeartbeat := message.(*wire.Heartbeat); isHeartbeat && from == s.incoming.address && s.holdsReport != nil {
		report, _ := placement.FindRangeReport(&heartbeat.Report, s.getRange().Epoch)
		s.isReportHeld = s.isReportHeld || report.IsCaughtUp && s.holdsReport(s.getRange())
		return s.isReportHeld
	}
	sender, receiver := s.findMachine(from), s.findMachine(to)
	return message.Kind().IsReplication() &&
		(slices.Contains(s.cutLinks, [2]*machine{sender, receiver}) || slices.Contains(s.cutLinks, [2]*machine{receiver, sender}))
}

func (s *swapScenario) setCutLinks(links ...[2]*machine) {
	s.cutLinks = links
	s.HoldMessages(s.isHeld)
}

// The old quorum of a and c has no node in common with the new one of b and the incoming voter.
func TestIncomingVoterWaitsForWritesOfDisjointQuorum(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		_, version := s.createKey()
		swap := startSwap(s, func(current *ring.Range) bool { return current.Joining != 0 })
		lastingCuts := [][2]*machine{{s.a, s.b}, {s.a, swap.incoming}, {s.c, s.b}}
		swap.setCutLinks(append(lastingCuts, [2]*machine{s.c, swap.incoming})...)
		saved := s.saveWrite(s.a, firstWriter, history.Put, version)
		swap.holdsReport = nil
		s.HoldMessages(swap.isHeld)
		s.requireThat("the swap", func() bool { return s.getRange().IsSwapping() })
		s.advanceTime(100 * millisecond)
		early := s.startPrepare(s.b, secondWriter)
		s.advanceTime(100 * millisecond)
		require.False(s.t, early.RequestID != 0 && early.Status == wire.StatusOK, "phase 1 succeeded with %+v", early.Newest)
		require.True(s.t, s.getRange().IsSwapping())

		swap.setCutLinks(lastingCuts...)
		s.requireThat("the end of the swap without a", func() bool { return !s.getRange().IsChanging() })
		require.Equal(s.t, version, s.getState(swap.incoming).GetNewest().Version)
		s.requireFinalContent(saved.Content)
	})
}

// The outgoing voter and the incoming one are no quorum, so a full pull of it is no barrier.
func TestIncomingVoterTakesNoBarrierFromOutgoingVoter(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		_, version := s.createKey()
		swap := startSwap(s, (*ring.Range).IsSwapping)
		swap.setCutLinks([2]*machine{s.a, swap.incoming}, [2]*machine{s.b, swap.incoming})
		s.saveWrite(s.a, firstWriter, history.Put, version)
		s.advanceTime(200 * millisecond)
	})
}

// Only b and the outgoing voter c hold a write when the incoming voter fails, so c must keep its role until a has that write.
func TestDiskLossAfterFailureOfIncomingVoterNeedsNoOperator(t *testing.T) {
	testDiskLossAfterFailureOfIncomingVoter(t, false)
}

func TestDiskLossAfterRestartOfIncomingVoterLosesNoWrite(t *testing.T) {
	testDiskLossAfterFailureOfIncomingVoter(t, true)
}

// With isRestarted, the incoming voter is killed instead of paused, and must then wait for the lost disk.
func testDiskLossAfterFailureOfIncomingVoter(t *testing.T, isRestarted bool) {
	runDirected(t, 4, func(s *scenario) {
		_, version := s.createKey()
		swap := startSwap(s, func(current *ring.Range) bool { return current.Joining != 0 })
		swap.setCutLinks([2]*machine{s.a, s.b}, [2]*machine{s.a, s.c},
			[2]*machine{swap.incoming, s.a}, [2]*machine{swap.incoming, s.b}, [2]*machine{swap.incoming, s.c})
		saved := s.saveWrite(s.b, firstWriter, history.Put, version)
		swap.holdsReport = nil
		s.HoldMessages(swap.isHeld)
		s.requireThat("the swap", func() bool { return s.getRange().IsSwapping() })
		if isRestarted {
			s.stopNode(swap.incoming, killProcess)
		} else {
			swap.incoming.process.Pause()
		}
		s.requireThat("the failure of the incoming voter", func() bool { return !s.ring.FindNodeByAddress(swap.incoming.address).State.IsRunning() })
		s.startNode(swap.incoming)
		swap.incoming.process.Resume()
		s.advanceTime(100 * millisecond)
		s.replaceDisk(s.b, vfs.NewMemory())
		s.startNode(s.b)
		if isRestarted {
			s.Heal()
			require.Contains(s.t, s.listWaitingNodes(s.b), swap.incoming)
			s.overrideWaits(s.b)
		}
		s.requireFinalContent(saved.Content)
	})
}

func TestRangeRegainsThreeVotersAfterIncomingVoterFails(t *testing.T) {
	runDirected(t, 4, func(s *scenario) {
		created, _ := s.createKey()
		swap := startSwap(s, (*ring.Range).IsSwapping)
		s.stopNode(swap.incoming, killProcess)
		s.requireThat("the return of c", func() bool { return s.getRange().HasVoter(s.getID(s.c)) && !s.getRange().IsChanging() })
		s.HoldMessages(nil)
		s.startNode(swap.incoming)
		s.requireFinalContent(created.Content)
	})
}
