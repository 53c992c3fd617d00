package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/client/session"
	"github.com/helmsgate/ringkv/internal/node/feed"
	"github.com/helmsgate/ringkv/internal/node/feed/feedtest"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

// startRouter returns a Router that is connected to 3 nodes, and its first range.
func startRouter(t *testing.T, config Config) (*feedtest.Cluster, *Router, *Range) {
	cluster := feedtest.NewCluster(1, 3, feed.Config{})
	process := cluster.World.StartProcess("client")
	connections := session.New(session.Config{Loop: process, Network: process, Addresses: cluster.GetAddresses()})
	r := New(process, connections, config)
	require.True(t, cluster.World.RunUntil(time.Minute, func() bool { return connections.GetRing() != nil }))
	for _, member := range cluster.Nodes {
		connections.Connect(member.ID)
	}
	cluster.World.RunFor(100 * time.Millisecond)
	return cluster, r, r.ranges[0]
}

func TestChooseVoter(t *testing.T) {
	const ms, now, usualLatency = time.Millisecond, time.Hour, 2 * time.Millisecond
	for name, test := range map[string]struct {
		candidates    []candidate
		expectedIndex int
	}{
		"a usual voter stays beside a faster one":  {[]candidate{{latency: 4 * ms}, {latency: ms}}, 0},
		"a clearly slower voter loses":             {[]candidate{{latency: 5 * ms}, {latency: ms}}, 1},
		"equally overloaded voters keep the order": {[]candidate{{latency: 120 * ms}, {latency: 100 * ms}}, 0},
		"a penalty outweighs latency":              {[]candidate{{penalty: 1}, {latency: 100 * ms}}, 1},
		"a full window loses to an equal voter":    {[]candidate{{isFull: true}, {}}, 1},
		"a full window beats a slow voter":         {[]candidate{{isFull: true}, {latency: 100 * ms}}, 0},
		"a backoff outweighs a penalty":            {[]candidate{{retryAt: now + 1}, {penalty: 9}}, 1},
		"the earliest backoff comes last":          {[]candidate{{retryAt: now + 2}, {retryAt: now + 1}, {retryAt: now + 3}}, 1},
	} {
		var order []*voter
		for index := range test.candidates {
			test.candidates[index].voter = &voter{node: &node{id: ring.NodeID(index)}}
			order = append(order, test.candidates[index].voter)
		}
		best := chooseVoter(order, now, usualLatency, func(next *voter) candidate { return test.candidates[next.id] })
		require.EqualValues(t, test.expectedIndex, best.id, name)
	}
}

func TestFailingReadsVisitTheVotersInTurnAndBackOff(t *testing.T) {
	cluster, r, target := startRouter(t, Config{})
	attemptCounts := map[ring.NodeID]int{}
	for end := r.loop.Now() + 10*time.Second; r.loop.Now() < end; {
		id, retryAt := r.ChooseReader(target, nil)
		cluster.World.RunFor(max(retryAt-r.loop.Now(), time.Millisecond))
		attemptCounts[id]++
		r.RecordReadFailure(target, id)
	}
	require.Len(t, attemptCounts, 3)
	for _, count := range attemptCounts {
		require.InDelta(t, 32, count, 8)
	}
}

func TestBytesCountAsAHeartbeatForOneMonitorInterval(t *testing.T) {
	_, r, target := startRouter(t, Config{})
	serving := target.voters[0]
	now := r.session.GetProgress(serving.id).ReceivedAt
	serving.deadline = now
	require.False(t, r.isReceiving(target, serving, now), "the range has had no backlog")
	serving.backlogTime = now
	require.True(t, r.isReceiving(target, serving, now))
	require.True(t, r.isReceiving(target, serving, now+monitorInterval-1))
	require.False(t, r.isReceiving(target, serving, now+monitorInterval), "no byte has arrived for monitorInterval")
}

func TestALocalVoterLosesOnlyPastTheRackMargin(t *testing.T) {
	local, remote := &voter{node: &node{id: 1}, isLocal: true}, &voter{node: &node{id: 2}}
	for localLatency, expected := range map[time.Duration]*voter{33 * time.Millisecond: local, 35 * time.Millisecond: remote} {
		latencies := map[*voter]time.Duration{local: localLatency, remote: 2 * time.Millisecond}
		best := chooseVoter([]*voter{local, remote}, time.Hour, 2*time.Millisecond, func(next *voter) candidate { return candidate{voter: next, latency: latencies[next]} })
		require.Same(t, expected, best.voter, "the local voter takes %v", localLatency)
	}
}

func TestAReadGoesToTheVoterWhoseFailureIsOldest(t *testing.T) {
	cluster, r, target := startRouter(t, Config{})
	for _, failed := range slices.Backward(target.readOrder) {
		r.RecordReadFailure(target, failed.id)
		cluster.World.RunFor(100 * time.Millisecond)
	}
	id, _ := r.ChooseReader(target, nil)
	require.Equal(t, target.readOrder[2].id, id)
}

// fixedOrigins implements Origins.
type fixedOrigins map[ring.NodeID]Outstanding

func (o fixedOrigins) GetOutstanding(id ring.NodeID, _ Lane) Outstanding { return o[id] }

func TestAWriteIsHedgedOnlyToAClearlyFasterVoter(t *testing.T) {
	_, r, target := startRouter(t, Config{})
	origin, other, now := target.voters[0].id, target.voters[1].id, r.loop.Now()
	waiting := Outstanding{OldestSentAt: now - 50*time.Millisecond}
	hedge := &Hedge{Write: Write{Lane: LaneSmallValue, Attempts: []ring.NodeID{origin}}, Target: other, SentAt: waiting.OldestSentAt}
	r.SetOrigins(fixedOrigins{origin: waiting})
	require.True(t, r.ShouldHedge(hedge, now))
	r.SetOrigins(fixedOrigins{origin: waiting, other: waiting})
	require.False(t, r.ShouldHedge(hedge, now))
}
