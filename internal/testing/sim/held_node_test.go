package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
)

// holdAfterTwoPauses makes r.slow a held node that is current, 3 s after its second pause. The spares' links are too slow to finish their copies by then.
func (r *slowNodeRun) holdAfterTwoPauses() {
	r.loud.writesPerSecond = 10
	for _, m := range r.machines {
		m.process.Hardware = simnet.Hardware{LinkBytesPerSecond: 400_000}
	}
	r.advanceTime(time.Second)
	for range 2 {
		r.slow.process.Pause()
		r.advanceTime(4 * time.Second)
		r.slow.process.Resume()
		r.advanceTime(3 * time.Second)
	}
	require.Equal(r.t, r.slow.address, (&scenario{cluster: r.cluster}).findLeader().node.GetController().GetLaggingAddress())
	require.True(r.t, r.hasSpareLearner(), "the spares have finished their copies")
}

func (r *slowNodeRun) hasSpareLearner() bool {
	return slices.ContainsFunc(r.getRing().Ranges[0].Learners, func(id ring.NodeID) bool { return !slices.Contains(r.getRing().Ranges[0].Target, id) })
}

func TestNeighborOfACurrentHeldNodeCanFailBeforeTheSparesVote(t *testing.T) {
	for name, fail := range map[string]func(r *slowNodeRun){
		"kill":  func(r *slowNodeRun) { r.stopNode(r.neighbor, killProcess) },
		"pause": func(r *slowNodeRun) { r.neighbor.process.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
				r.holdAfterTwoPauses()
				fail(r)
				r.requireFastWrites(6*time.Second, time.Second)
			})
		})
	}
}

func TestHeldNodeVotesUntilSwapsReplaceIt(t *testing.T) {
	runSlowNodeScenario(t, 6, 3, func(r *slowNodeRun) {
		r.holdAfterTwoPauses()
		for _, m := range r.machines {
			m.process.Hardware = simnet.Hardware{}
		}
		r.waitFor("the spares' votes", 10*time.Second, func() bool {
			for _, current := range r.getRing().Ranges {
				require.Len(t, current.Voters, ring.ReplicaCount)
			}
			return !r.isVoting(r.slow) && r.hasAllVoters()
		})
		require.Equal(t, []ring.NodeID{r.slow.node.GetID()}, r.getRing().Ranges[0].Learners)
		r.requireStableRing(3 * time.Second)
	})
}

func TestHeldNodeThatLagsAsAVoterStaysALearner(t *testing.T) {
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.holdAfterTwoPauses()
		require.True(t, r.isVoting(r.slow))
		r.slow.process.Hardware.SyncTime = slowHardware["flush"].SyncTime
		r.waitFor("a demotion", 8*time.Second, func() bool { return !r.isVoting(r.slow) })
		r.slow.process.Hardware.SyncTime = 0
		r.advanceTime(3 * time.Second)
		require.False(t, r.isVoting(r.slow))
		require.True(t, r.hasSpareLearner(), "the spares have finished their copies")
	})
}

// The held node has lost its votes in a third pause, and regains them only 1 s after it.
func TestNeighborOfAHeldNodeCanDieJustAfterItsOutage(t *testing.T) {
	var maxLag time.Duration
	runSlowNodeScenario(t, 6, 0, func(r *slowNodeRun) {
		r.holdAfterTwoPauses()
		r.slow.process.Pause()
		r.advanceTime(4 * time.Second)
		r.slow.process.Resume()
		r.advanceTime(300 * millisecond)
		r.stopNode(r.neighbor, killProcess)
		for end := r.Now() + 3*time.Second; r.Now() < end && r.err == nil; r.advanceTime(50 * millisecond) {
			maxLag = max(maxLag, r.watching.GetLag())
		}
	})
	knownissue.Expect(t, "lag after the neighbor's death", func(t require.TestingT) {
		require.Less(t, maxLag, time.Second, "lag after the neighbor's death")
	})
}
