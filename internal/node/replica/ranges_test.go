package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestNewEpochOfTheSameVotersDelaysNoWrite(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "k", testValue)
	measureWrite := func(counter uint64) time.Duration {
		startTime := c.world.Now()
		require.Equal(t, wire.StatusOK, c.write(1, "k", generation, counter, testValue))
		return c.world.Now() - startTime
	}
	var slowest time.Duration
	for counter := range uint64(10) {
		slowest = max(slowest, measureWrite(counter+2))
	}
	// Only the origin has the new ring.
	next := *c.ring
	next.Version, next.Ranges = next.Version+1, slices.Clone(next.Ranges)
	next.Ranges[0].Epoch++
	c.ring = &next
	c.nodes[1].AdoptRing(&next)
	require.Less(t, measureWrite(12), slowest*3/2)
}

func TestFormerLearnerFreesItsCopyOnlyInRackOfRunningVoter(t *testing.T) {
	const keyCount = 50
	for name, test := range map[string]struct {
		racks            [testNodeCount]string
		voterState       ring.NodeState
		expectedKeyCount int
	}{
		"same rack":  {[...]string{"a", "b", "c", "b"}, ring.NodeUp, 0},
		"voter down": {[...]string{"a", "b", "c", "b"}, ring.NodeDown, keyCount},
		"other rack": {[...]string{"a", "b", "c", "c"}, ring.NodeUp, keyCount},
		"no racks":   {[testNodeCount]string{}, ring.NodeUp, keyCount},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, Config{})
			for index := range keyCount {
				c.put(1, fmt.Sprint(index), testValue)
			}
			c.demoteThirdVoter()
			c.nodes[4].replica.ConfirmDisk()
			c.waitUntilCaughtUp(4)
			next := *c.ring
			next.Nodes = slices.Clone(next.Nodes)
			for index, rack := range test.racks {
				next.Nodes[index].Rack = rack
			}
			next.Nodes[1].State, c.ring = test.voterState, &next
			c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}})
			require.Equal(t, test.expectedKeyCount, len(c.listSaved(4)))

			// No cursor of the same epoch may outlive the keys.
			c.changeRange(ring.Range{Epoch: 2, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{4}})
			c.promote(4)
			require.Equal(t, c.listSaved(1), c.listSaved(4))
		})
	}
}

func TestFormerLearnerKeepsItsCopyUnlessTheRangeHasTwoSettledVoters(t *testing.T) {
	for _, descriptor := range []ring.Range{
		{Epoch: 3, Voters: []ring.NodeID{2}},
		{Epoch: 3, Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}, Joining: 3},
	} {
		c := startCluster(t, Config{})
		c.put(1, "k", testValue)
		c.demoteThirdVoter()
		c.nodes[4].replica.ConfirmDisk()
		c.waitUntilCaughtUp(4)
		next := *c.ring
		next.Nodes = slices.Clone(next.Nodes)
		next.Nodes[1].Rack, next.Nodes[3].Rack, c.ring = "b", "b", &next
		c.changeRange(descriptor)
		require.Len(t, c.listSaved(4), 1, "%+v", descriptor)
	}
}

func TestLagOfAVoterWithoutABarrierCountsFromItsFirstVote(t *testing.T) {
	c := startCluster(t, Config{})
	c.demoteThirdVoter()
	c.nodes[4].replica.ConfirmDisk()
	c.waitUntilCaughtUp(4)
	advanceTime := func(duration time.Duration) {
		for end := c.world.Now() + duration; c.world.Now() < end; {
			step := min(end, c.world.Now()+time.Second)
			c.waitUntil("the next second", func() bool { return c.world.Now() >= step })
		}
	}
	advanceTime(time.Minute)
	c.cutPower(1)
	c.cutPower(2)
	gainTime := c.world.Now()
	for epoch := uint64(10); epoch < 13; epoch++ {
		next := *c.ring
		next.Version, next.Ranges = next.Version+1, slices.Clone(next.Ranges)
		next.Ranges[0].Epoch, next.Ranges[0].Voters, next.Ranges[0].Learners = epoch, []ring.NodeID{1, 2, 4}, nil
		c.ring = &next
		c.nodes[4].AdoptRing(&next)
		status := c.nodes[4].replica.GetRangeStatuses()[0]
		require.False(t, status.IsServing)
		require.InDelta(t, c.world.Now()-gainTime+initialVoterLag, status.Lag, float64(10*time.Millisecond))
		advanceTime(5 * time.Second)
	}
}
