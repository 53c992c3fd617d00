package runner

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/bench/internal/check"
	"github.com/helmsgate/ringkv/bench/internal/server"
	"github.com/helmsgate/ringkv/bench/internal/target"
	"github.com/helmsgate/ringkv/bench/internal/workload"
)

// Nodes 0 and 1 are stopped from 2 s to 20 s. Spare node 3 is a learner at 5 s and 6 s, and a voter at 7 s.
func TestQuorumRuleCountsASpareOnlyOnceItMayBeAVoter(t *testing.T) {
	newSample := func(second time.Duration, shard target.Shard) placementSample {
		placement := &target.Placement{FindShard: func(string) int { return 0 }, Shards: []target.Shard{shard}}
		return placementSample{placement, interval{second * time.Second, (second + 1) * time.Second}}
	}
	copying := target.Shard{Voters: []int{1, 2}, Learners: []int{3}}
	samples := []placementSample{newSample(0, target.Shard{Voters: []int{0, 1, 2}}), newSample(5, copying), newSample(6, copying), newSample(7, target.Shard{Voters: []int{1, 2, 3}})}
	stopped := interval{2 * time.Second, 20 * time.Second}
	for savedAt, expectedCount := range map[time.Duration]int{
		time.Second: 0, 3 * time.Second: 1, 5900 * time.Millisecond: 1, 6500 * time.Millisecond: 0, 10 * time.Second: 0,
	} {
		r := &runner{Config: newTestConfig(t), clock: newClock()}
		require.NoError(t, r.prepare())
		r.classes[0].RecordIssue(1, savedAt-time.Millisecond)
		r.classes[0].RecordCompletion(1, savedAt, nil)
		f := &faultRunner{runner: r, placementSamples: samples}
		for nodeIndex := range 2 {
			f.list = append(f.list, &fault{Fault: workload.Fault{Action: workload.ActionKill}, nodeIndexes: []int{nodeIndex}, inner: stopped})
		}
		f.checkQuorumRule()
		counts, _ := r.violations.GetSummary()
		require.Equal(t, expectedCount, counts[check.SavedWithoutQuorum], "write saved at %v", savedAt)
	}
}

// promotingCluster has the voters 1 and 2 until node 3 is promoted.
type promotingCluster struct {
	voters []int
	asked  chan []int
}

func (c *promotingCluster) getPlacement(context.Context) (*target.Placement, error) {
	return &target.Placement{FindShard: func(string) int { return 0 }, Shards: []target.Shard{{Voters: c.voters}}}, nil
}

func (c *promotingCluster) ReadPlacement(ctx context.Context, nodeIndexes []int) (*target.Placement, error) {
	defer func() { c.asked <- nodeIndexes }()
	return c.getPlacement(ctx)
}

// Nodes 0 and 1 are stopped. A slow sample begins before write 1 and shows the promotion that follows it. Write 2 follows the promotion.
func TestQuorumRuleReportsAWriteJustBeforeAPromotion(t *testing.T) {
	r := &runner{Config: newTestConfig(t), clock: newClock(), servers: server.NewRemoteGroup(make([][]string, 4))}
	require.NoError(t, r.prepare())
	r.clock.scheduleStart(0)
	f, err := newFaultRunner(r)
	require.NoError(t, err)
	f.list = []*fault{{Fault: workload.Fault{Action: workload.ActionKill}, nodeIndexes: []int{0, 1}, inner: interval{0, check.Never}}}
	f.setActive(f.list[0], true)
	cluster := &promotingCluster{voters: []int{1, 2}, asked: make(chan []int, 1)}
	saveWrite := func(number int) {
		r.classes[0].RecordIssue(number, r.clock.getTime())
		r.classes[0].RecordCompletion(number, r.clock.getTime(), nil)
		f.recordSave("key")
		var sampler sync.WaitGroup
		ended := make(chan struct{})
		sampler.Go(func() { f.sampleAfterSaves(t.Context(), cluster, ended) })
		require.Equal(t, []int{2, 3}, <-cluster.asked)
		close(ended)
		sampler.Wait()
	}
	f.addSample(t.Context(), cluster.getPlacement)
	f.addSample(t.Context(), func(ctx context.Context) (*target.Placement, error) {
		saveWrite(1)
		cluster.voters = []int{1, 2, 3}
		saveWrite(2)
		return cluster.getPlacement(ctx)
	})
	f.checkQuorumRule()
	counts, examples := r.violations.GetSummary()
	require.Equal(t, 1, counts[check.SavedWithoutQuorum])
	require.Contains(t, examples[0], "write 1 ")
}
