package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/view"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// The load of a slowNodeRun brings each of 6 nodes 3 MB/s.
const slowNodeWritesPerSecond, slowNodeValueBytes = 1500, 4000

// slowHardware has machines that cannot carry that load.
var slowHardware = map[string]simnet.Hardware{
	"link":  {LinkBytesPerSecond: 10_000_000 / 8},
	"disk":  {DiskBytesPerSecond: 1 << 20},
	"flush": {SyncTime: 1200 * millisecond},
	"cpu":   {MessageTime: 300 * microsecond, KibibyteTime: 600 * microsecond},
	// This one carries nearly all of it, and so logs as many entries as an equal node that has fallen behind.
	"nearly sufficient link": {LinkBytesPerSecond: 2_800_000},
	// This one catches up between its pauses, and so rarely lags by a second.
	"pauses": {
		MessageTime: microsecond, StallTime: simnet.Delay{Minimum: 450 * millisecond, Maximum: 450 * millisecond},
		StallInterval: simnet.Delay{Minimum: 20 * millisecond, Maximum: 20 * millisecond},
	},
}

// slowNodeRun is a cluster with the production timeouts under a steady load, with a view of one writer's keys.
type slowNodeRun struct {
	*overloadRun
	t *testing.T
	// slow and neighbor vote in one range, and neither leads the controller.
	slow, neighbor *machine
}

func runSlowNodeScenario(t *testing.T, nodeCount, rackCount int, run func(r *slowNodeRun), adjustments ...func(*settings)) {
	testutil.SkipIfShort(t, "a long simulation under load")
	t.Parallel()
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: nodeCount, rackCount: rackCount}
	drawn.node.Controller.DemoteAfter, drawn.node.Controller.ReplaceAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 20*time.Second, 4<<20
	for _, adjust := range adjustments {
		adjust(&drawn)
	}
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		r := &slowNodeRun{t: t, overloadRun: &overloadRun{cluster: c, loud: openLoop{cluster: c, random: c.random, writesPerSecond: slowNodeWritesPerSecond}}}
		for index := range 4 {
			r.loud.writers = append(r.loud.writers, c.startLoadWriter(fmt.Sprint("zone", index), 2500, slowNodeValueBytes))
		}
		r.watching = c.connectClient("reader").Reader.NewView(view.Options{})
		r.watchPrefix("zone0/1")
		r.loud.runTick()
		c.advanceTime(4 * time.Second)
		leader := (&scenario{cluster: c}).findLeader()
		followers := c.listMachines(func(m *machine) bool { return m != leader && r.getRing().Ranges[0].HasVoter(m.node.GetID()) })
		r.slow, r.neighbor = followers[0], followers[1]
		run(r)
	}).Err)
}

func (r *slowNodeRun) getRing() *ring.Ring {
	return (&scenario{cluster: r.cluster}).findLeader().node.GetRing()
}

func (r *slowNodeRun) isVoting(m *machine) bool {
	return slices.ContainsFunc(r.getRing().Ranges, func(current ring.Range) bool { return current.HasVoter(m.node.GetID()) })
}

func (r *slowNodeRun) hasAllVoters() bool {
	return !slices.ContainsFunc(r.getRing().Ranges, func(current ring.Range) bool { return len(current.Voters) < ring.ReplicaCount || current.IsChanging() })
}

// waitFor returns the time until isDone, which it tests ten times a second.
func (r *slowNodeRun) waitFor(description string, timeout time.Duration, isDone func() bool) time.Duration {
	start := r.Now()
	for ; !isDone(); r.advanceTime(100 * millisecond) {
		require.NoError(r.t, r.err)
		require.Less(r.t, r.Now()-start, timeout, "simulated time without %s", description)
	}
	r.t.Logf("%s after %v", description, r.Now()-start)
	return r.Now() - start
}

// requireFastWrites runs for duration. Neither a write that ends in that time nor the view's lag may reach limit, and no backlog may remain.
func (r *slowNodeRun) requireFastWrites(duration, limit time.Duration) {
	for _, w := range r.loud.writers {
		w.maxLatency = 0
	}
	var maxLag, maxLatency time.Duration
	for end := r.Now() + duration; r.Now() < end && r.err == nil; r.advanceTime(50 * millisecond) {
		maxLag = max(maxLag, r.watching.GetLag())
	}
	require.NoError(r.t, r.err)
	for _, w := range r.loud.writers {
		maxLatency = max(maxLatency, w.maxLatency)
		require.Less(r.t, w.pendingCount, uint64(slowNodeWritesPerSecond/10), "pending writes of %s", w.name)
	}
	r.t.Logf("slowest write %v, lag %v", maxLatency, maxLag)
	require.Less(r.t, max(maxLatency, maxLag), limit, "simulated time")
}

// requireStableRing runs for duration, in which the ring may not change.
func (r *slowNodeRun) requireStableRing(duration time.Duration) {
	version := r.getRing().Version
	r.advanceTime(duration)
	require.Equal(r.t, version, r.getRing().Version, "ring version")
}

func TestNeighborOfASlowNodeCanDie(t *testing.T) {
	for name, hardware := range slowHardware {
		for _, rackCount := range []int{0, 3} {
			t.Run(fmt.Sprint(name, " racks=", rackCount), func(t *testing.T) {
				runSlowNodeScenario(t, 6, rackCount, func(r *slowNodeRun) {
					r.slow.process.Hardware = hardware
					r.advanceTime(10 * time.Second)
					require.False(t, r.isVoting(r.slow))
					r.stopNode(r.neighbor, losePower)
					r.requireFastWrites(8*time.Second, time.Second)
				})
			})
		}
	}
}

// The other voters' writes take a round trip of 20 ms, or often wait for a CPU. Neither is a queue.
func TestNeighborOfANearlySufficientLinkCanDieAlthoughAllWritesAreSlow(t *testing.T) {
	run := func(r *slowNodeRun) {
		r.slow.process.Hardware.LinkBytesPerSecond = slowHardware["nearly sufficient link"].LinkBytesPerSecond
		r.advanceTime(10 * time.Second)
		r.stopNode(r.neighbor, losePower)
		r.requireFastWrites(10*time.Second, time.Second)
	}
	t.Run("slow network", func(t *testing.T) {
		runSlowNodeScenario(t, 6, 0, run, func(drawn *settings) {
			drawn.world.NetworkDelay = simnet.Delay{Minimum: 10 * millisecond, Maximum: 10 * millisecond}
		})
	})
	t.Run("busy CPUs", func(t *testing.T) {
		runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
			for _, m := range r.machines {
				m.process.Hardware = simnet.Hardware{
					MessageTime: microsecond, StallTime: simnet.Delay{Minimum: 10 * millisecond, Maximum: 60 * millisecond},
					StallInterval: simnet.Delay{Minimum: 20 * millisecond, Maximum: 150 * millisecond},
				}
			}
			run(r)
		})
	})
}

// The range has two voters until a spare has its copy, so it then waits for that copy, or for the slow node's return.
func TestNeighborOfASlowNodeCanDieBeforeTheSparesVote(t *testing.T) {
	var maxLag time.Duration
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: 8 << 20}
		}
		r.slow.process.Hardware = slowHardware["flush"]
		r.waitFor("a demotion", 8*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.stopNode(r.neighbor, killProcess)
		for end := r.Now() + 2*time.Second; r.Now() < end && r.err == nil; r.advanceTime(50 * millisecond) {
			maxLag = max(maxLag, r.watching.GetLag())
		}
	})
	knownissue.Expect(t, "lag after the neighbor's death", func(t require.TestingT) {
		require.Less(t, maxLag, time.Second, "lag after the neighbor's death")
	})
}

// It has lost its votes for silence, and is then a learner that never catches up.
func TestNeighborOfASlowNodeThatWasSilentCanDie(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.slow.process.Pause()
		r.advanceTime(5 * time.Second)
		r.slow.process.Hardware = slowHardware["link"]
		r.slow.process.Resume()
		r.advanceTime(5 * time.Second)
		r.stopNode(r.neighbor, losePower)
		r.requireFastWrites(8*time.Second, time.Second)
	})
}

// Its heartbeats wait behind its data, so only its neighbors know that it runs.
func TestNeighborOfASlowNodeThatStaysSilentCanDie(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.slow.process.Hardware = slowHardware["link"]
		r.HoldMessages(func(from, _ string, message wire.Message) bool {
			_, isHeartbeat := message.(*wire.Heartbeat)
			return isHeartbeat && from == r.slow.address
		})
		r.advanceTime(10 * time.Second)
		r.stopNode(r.neighbor, losePower)
		r.requireFastWrites(8*time.Second, time.Second)
	})
}

// The range then has two voters, which both lag, so neither can be demoted before a spare votes.
func TestNodeThatSlowsDownBesideADeadOneGetsASpare(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.stopNode(r.neighbor, killProcess)
		r.advanceTime(4 * time.Second)
		r.slow.process.Hardware = simnet.Hardware{SyncTime: 1200 * millisecond}
		r.waitFor("a demotion", 15*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.advanceTime(3 * time.Second)
		r.requireFastWrites(2*time.Second, time.Second)
	})
}

func TestSlowLeaderGivesUpItsVotesAndItsRole(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		leader := (&scenario{cluster: r.cluster}).findLeader()
		leader.process.Hardware = slowHardware["link"]
		r.advanceTime(10 * time.Second)
		require.False(t, r.isVoting(leader))
		require.Equal(t, leader.address, (&scenario{cluster: r.cluster}).findLeader().node.GetController().GetLaggingAddress())
	})
}

func TestSlowNodeKeepsItsArcAndReturnsOnceItKeepsUp(t *testing.T) {
	runSlowNodeScenario(t, 5, 0, func(r *slowNodeRun) {
		r.loud.writesPerSecond = 100
		r.slow.process.Hardware = slowHardware["flush"]
		r.waitFor("a demotion", 8*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.waitFor("the spares' votes", 8*time.Second, r.hasAllVoters)
		r.requireStableRing(40 * time.Second)
		require.Equal(t, ring.NodeUp, r.getRing().FindNodeByAddress(r.slow.address).State)
		r.slow.process.Hardware = simnet.Hardware{}
		r.waitFor("a return", 10*time.Second, func() bool { return r.isVoting(r.slow) })

		// A node that lags only as a voter is tried again after twice the time.
		r.slow.process.Hardware = slowHardware["flush"]
		r.waitFor("a second demotion", 15*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.slow.process.Hardware = simnet.Hardware{}
		require.Greater(t, r.waitFor("a second return", 49*time.Second, func() bool { return r.isVoting(r.slow) }), 39*time.Second)
		r.waitFor("the planned voters", 10*time.Second, func() bool {
			return !slices.ContainsFunc(r.getRing().Ranges, func(current ring.Range) bool { return !slices.Equal(current.Voters, current.Target) })
		})
	})
}

func TestOneLongSyncDemotesNoNode(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.slow.process.Hardware.SyncTime = 1800 * millisecond
		r.advanceTime(10 * millisecond)
		r.slow.process.Hardware.SyncTime = 0
		r.requireStableRing(7 * time.Second)
	})
}

func TestSlowRackKeepsItsVotes(t *testing.T) {
	runSlowNodeScenario(t, 6, 3, func(r *slowNodeRun) {
		for _, m := range r.listMachines(func(m *machine) bool { return m.rack == r.slow.rack }) {
			m.process.Hardware = slowHardware["link"]
		}
		r.requireStableRing(15 * time.Second)
	})
}

func TestSlowNodeWithoutASpareKeepsItsVotes(t *testing.T) {
	runSlowNodeScenario(t, 3, 0, func(r *slowNodeRun) {
		r.slow.process.Hardware = slowHardware["link"]
		r.requireStableRing(10 * time.Second)
	})
}

// One node is slower than the others, so it alone falls behind. They could not take its clients.
func TestOverloadDemotesNoNode(t *testing.T) {
	for name, hardware := range map[string][2]simnet.Hardware{
		"link": {{LinkBytesPerSecond: 8 << 20}, {LinkBytesPerSecond: 3 << 20}},
		"cpu":  {{MessageTime: 30 * microsecond, KibibyteTime: 40 * microsecond}, {MessageTime: 60 * microsecond, KibibyteTime: 100 * microsecond}},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
				for _, m := range r.machines {
					m.process.Hardware = hardware[0]
				}
				r.slow.process.Hardware, r.loud.writesPerSecond = hardware[1], 0
				for _, w := range r.loud.writers {
					w.setClosedLoop(500)
				}
				r.requireStableRing(15 * time.Second)
				require.Greater(t, r.slow.node.GetReplica().GetRangeStatuses()[0].Lag+r.slow.node.GetReplica().GetSyncTime(), time.Second, "the node does not lag")
			})
		})
	}
}

// Its syncs take seconds, so it saves no write in time. Without a spare, its neighbor's death would leave the range at its speed.
func TestNeighborOfASlowDiskCanDieInAnOverload(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{DiskBytesPerSecond: 12 << 20}
		}
		r.slow.process.Hardware, r.loud.writesPerSecond = simnet.Hardware{DiskBytesPerSecond: 4 << 20}, 0
		for _, w := range r.loud.writers {
			w.setClosedLoop(500)
		}
		countSavedInOneSecond := func() float64 {
			firstCount := r.countRecords()
			r.advanceTime(time.Second)
			return float64(r.countRecords() - firstCount)
		}
		r.advanceTime(2 * time.Second)
		rate := countSavedInOneSecond()
		r.waitFor("a demotion", 7*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.waitFor("the spares' votes", 15*time.Second, r.hasAllVoters)
		require.Greater(t, countSavedInOneSecond(), 0.6*rate)
		r.stopNode(r.neighbor, losePower)
		for range 5 {
			require.Greater(t, countSavedInOneSecond(), 0.4*rate)
			require.Less(t, r.watching.GetLag(), time.Second)
		}
	})
}

// Probes pass, so only the pulls show these faults.
func TestVoterWhoseConnectionsStallLateLosesItsVotes(t *testing.T) {
	for name, stall := range map[string]func(r *slowNodeRun){
		"at each reply to a pull": func(r *slowNodeRun) {
			r.HoldMessages(func(from, to string, message wire.Message) bool {
				_, isPullReply := message.(*wire.PullReply)
				return isPullReply && (from == r.slow.address || to == r.slow.address)
			})
		},
		"after 2 MB": func(r *slowNodeRun) {
			r.ShouldStall = func(from, to string, byteCount uint64) bool {
				isFromNode := slices.Contains(r.listAddresses(), from)
				return isFromNode && to == r.slow.address && byteCount > 2<<20
			}
		},
		"on one link, after 100 KB": func(r *slowNodeRun) {
			r.ShouldStall = func(from, to string, byteCount uint64) bool {
				return from == r.neighbor.address && to == r.slow.address && byteCount > 100_000
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, 7, 0, func(r *slowNodeRun) {
				stall(r)
				r.waitFor("a demotion", 20*time.Second, func() bool { return !r.isVoting(r.slow) || !r.isVoting(r.neighbor) })
				r.waitFor("the spares' votes", 10*time.Second, r.hasAllVoters)
				r.requireStableRing(10 * time.Second)
				for _, id := range r.getRing().Ranges[0].Voters {
					if m := r.listMachines(func(m *machine) bool { return m.node.GetID() == id })[0]; m != (&scenario{cluster: r.cluster}).findLeader() {
						r.stopNode(m, killProcess)
						break
					}
				}
				r.requireFastWrites(5*time.Second, time.Second)
			})
		})
	}
}
