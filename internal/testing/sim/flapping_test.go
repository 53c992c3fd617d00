package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

// A node's fault lasts for the start of each flapPeriod. The backoff allows maxDemotionCount in flapDuration.
const flapPeriod, flapDuration, maxDemotionCount = 10 * time.Second, time.Minute, 2

// countDemotions calls setFault for a voter that is not the leader, at the start of each flapPeriod and faultDuration later.
// It returns how often that node has lost all its votes, and how often the ring had it as down at that time.
func countDemotions(t *testing.T, faultDuration time.Duration, setFault func(s *scenario, isActive bool)) (demotionCount, downCount int) {
	testutil.SkipIfShort(t, "a simulated minute under load")
	drawn := settings{world: simnet.Config{Seed: 1}, nodeCount: 6}
	drawn.node.Controller.DemoteAfter, drawn.node.Storage.SegmentBytes = 3*time.Second, 1<<20
	require.NoError(t, runScenario(drawn, Options{}, func(c *cluster) {
		c.OnSend, c.OnDeliver = nil, nil
		load := openLoop{cluster: c, random: c.random, writesPerSecond: 50, writers: []*loadWriter{c.startLoadWriter("zone", 100, 100)}}
		load.runTick()
		c.advanceTime(4 * time.Second)
		s := &scenario{cluster: c, t: t}
		leader := s.findLeader()
		s.a = c.listMachines(func(m *machine) bool { return m != leader })[0]
		id, firstVersion, wasVoting := s.a.node.GetID(), leader.node.GetRing().Version, true
		const step = 100 * millisecond
		for elapsed := time.Duration(0); elapsed < flapDuration; elapsed += step {
			if offset := elapsed % flapPeriod; offset == 0 || offset == faultDuration {
				setFault(s, offset == 0)
			}
			c.advanceTime(step)
			current := leader.node.GetRing()
			isVoting := slices.ContainsFunc(current.Ranges, func(shared ring.Range) bool { return shared.HasVoter(id) })
			if wasVoting && !isVoting {
				if demotionCount++; current.FindNode(id).State == ring.NodeDown {
					downCount++
				}
			}
			wasVoting = isVoting
		}
		require.Same(t, leader, s.findLeader())
		t.Logf("%d demotions, %d of them as down, and %d ring versions", demotionCount, downCount, leader.node.GetRing().Version-firstVersion)
	}).Err)
	return demotionCount, downCount
}

func TestNodeThatIsRepeatedlyStarvedOfCPUIsPromotedWithBackoff(t *testing.T) {
	t.Parallel()
	starveCPU := func(stallTime time.Duration) func(*scenario, bool) {
		return func(s *scenario, isActive bool) {
			if s.a.process.Hardware = (simnet.Hardware{MessageTime: microsecond}); isActive {
				s.a.process.Hardware.StallTime = simnet.Delay{Minimum: stallTime, Maximum: stallTime}
				s.a.process.Hardware.StallInterval = simnet.Delay{Minimum: 100 * millisecond, Maximum: 100 * millisecond}
			}
		}
	}
	// Stalls that are shorter than DemoteAfter count as lag.
	demotionCount, downCount := countDemotions(t, 6*time.Second, starveCPU(1400*millisecond))
	require.Zero(t, downCount)
	require.Positive(t, demotionCount)
	require.LessOrEqual(t, demotionCount, maxDemotionCount)

	demotionCount, downCount = countDemotions(t, 6*time.Second, starveCPU(6*time.Second))
	require.Equal(t, demotionCount, downCount)
	require.LessOrEqual(t, demotionCount, maxDemotionCount, "demotions in a minute")
}

// The node keeps reaching the leader, so it is down as impaired.
func TestNodeThatRepeatedlyAnswersItsNeighborsLateIsPromotedWithBackoff(t *testing.T) {
	t.Parallel()
	delayAnswers := func(s *scenario, isActive bool) {
		if s.HoldMessages(nil); isActive {
			s.cutFromPeers(s.a, s.listAddresses()...)
		}
	}
	demotionCount, _ := countDemotions(t, time.Second, delayAnswers)
	require.Zero(t, demotionCount)

	demotionCount, downCount := countDemotions(t, 6*time.Second, delayAnswers)
	require.Equal(t, demotionCount, downCount)
	require.LessOrEqual(t, demotionCount, maxDemotionCount, "demotions in a minute")
}
