package controller

import (
	"flag"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/controller/writers"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/sim/simnet"
	"github.com/helmsgate/ringkv/internal/testing/testutil"
)

var slowNodeCount = flag.Int("slow-nodes", 1000, "cluster size in the tests on slow machines")

// newSlowCluster has machines that need 5 s to accept a connection from each of 1,000 nodes, and 6 s to send each the ring.
func newSlowCluster(t *testing.T) *testCluster {
	testutil.SkipIfShort(t, "a simulation of 1,000 nodes")
	t.Parallel()
	c := newTestCluster(t, 1, 0)
	c.hardware = simnet.Hardware{MessageTime: 150 * time.Microsecond, ConnectionTime: 5 * time.Millisecond, KibibyteTime: 150 * time.Microsecond}
	c.world.Config.FirstDialDelay = simnet.Delay{Maximum: 200 * time.Millisecond, TailProbability: 0.03, Tail: 3 * time.Second}
	return c
}

func (c *testCluster) startNodes(count int) {
	var joinAddresses []string
	for index := range 5 {
		joinAddresses = append(joinAddresses, formatAddress(index))
	}
	for range count {
		node := c.addNode()
		node.joinAddresses = joinAddresses
		node.start()
	}
}

// initCluster sends the command to the first node only, as ringkv init does.
func (c *testCluster) initCluster(timeout time.Duration) {
	c.t.Helper()
	command := c.newInitCommand()
	for deadline := c.world.Now() + timeout; ; c.world.RunFor(100 * time.Millisecond) {
		reply := c.sendAttempt(c.nodes[0], command)
		if reply.IsDone {
			return
		}
		if reply.Token != (wire.CommandToken{}) {
			command.Token = reply.Token
		}
		require.Less(c.t, c.world.Now(), deadline, reply.Message)
	}
}

// waitUntilConnected does not ask for the status, which is work for the leader.
func (c *testCluster) waitUntilConnected(timeout time.Duration, runningCount int) {
	c.t.Helper()
	start := c.world.Now()
	for {
		current := c.listNodes(func(node *testNode) bool {
			return node.isRunning() && node.isConfirmed && node.controller.client.GetLeaderAddress() != "" && c.getState(node) == ring.NodeUp
		})
		if len(current) == runningCount {
			break
		}
		require.Less(c.t, c.world.Now()-start, timeout, "%d of %d nodes are up and have the leader, in term %d", len(current), runningCount, c.getHighestTerm())
		c.world.RunFor(250 * time.Millisecond)
	}
	c.t.Logf("connected after %v, in term %d and ring version %d", c.world.Now()-start, c.getHighestTerm(), c.newest.Version)
}

func (c *testCluster) getHighestTerm() (term uint64) {
	for _, node := range c.nodes {
		if node.hasReplica() {
			term = max(term, node.getProbe().GetAppliedTerm())
		}
	}
	return term
}

func TestInitOnSlowMachines(t *testing.T) {
	c := newSlowCluster(t)
	c.startNodes(*slowNodeCount)
	c.world.RunFor(10 * time.Second)
	c.initCluster(2 * time.Minute)
	t.Logf("formed after %v", c.world.Now()-10*time.Second)
	c.waitUntilConnected(time.Minute, *slowNodeCount)
	require.EqualValues(t, 2, c.getHighestTerm(), "expected only the first election")
}

func TestMassJoinOnSlowMachinesCausesNoSeriesOfElections(t *testing.T) {
	c := newSlowCluster(t)
	c.startNodes(*slowNodeCount / 10)
	c.initCluster(time.Minute)
	term := c.getHighestTerm()
	c.startNodes(*slowNodeCount - len(c.nodes))
	c.waitUntilConnected(2*time.Minute, *slowNodeCount)
	// The leader is a join address, and a fifth of the nodes dial it in the same instant.
	require.LessOrEqual(t, c.getHighestTerm(), term+1)
}

func TestNewLeaderOnSlowMachinesDemotesOnlyTheOldOne(t *testing.T) {
	c := newSlowCluster(t)
	checkChangeOfLeader(t, c, c.hardware, c.world.Config.FirstDialDelay)
}

// A leader with a busy CPU extends the leases anyway, because its checks are late.
func TestNewLeaderOnSlowLinksEndsNoLease(t *testing.T) {
	checkChangeOfLeader(t, newSlowCluster(t), simnet.Hardware{}, simnet.Delay{Minimum: 200 * time.Millisecond})
}

// checkChangeOfLeader forms c without limits, and then powers off its leader under hardware and firstDialDelay.
func checkChangeOfLeader(t *testing.T, c *testCluster, hardware simnet.Hardware, firstDialDelay simnet.Delay) {
	c.hardware, c.world.Config.FirstDialDelay = simnet.Hardware{}, simnet.Delay{}
	c.startNodes(*slowNodeCount)
	c.initCluster(time.Minute)
	c.waitUntilHealthy(time.Minute)
	c.world.Config.FirstDialDelay = firstDialDelay
	for _, node := range c.nodes {
		node.process.Hardware = hardware
	}
	leader, term, firstVersion := c.getLeader(), c.getHighestTerm(), c.newest.Version
	const lease = 3 * time.Second
	writer := writers.Identity{Name: "zone", Epoch: c.repeatUntilDone(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: lease}).Epoch}
	// The last node is the last to learn of the new leader.
	var renewLease func()
	renewLease = func() {
		c.startCommand(c.nodes[len(c.nodes)-1], wire.Command{Action: wire.ActionRenewLease, Writer: record.Writer(writer), Lease: lease}, func(wire.CommandReply) {})
		c.world.After(lease/3, renewLease)
	}
	renewLease()
	leader.process.PowerOff()
	c.world.RunFor(10 * time.Second)
	c.waitUntilConnected(time.Minute, *slowNodeCount-1)
	require.Equal(t, term+1, c.getHighestTerm())
	require.False(t, c.getLeader().controller.member.GetState().HasEnded(writer), "a renewed lease has lapsed")
	for version, current := range c.rings {
		for _, node := range current.Nodes {
			require.False(t, version > firstVersion && node.State != ring.NodeUp && node.Address != leader.address, "ring %d demotes %s", version, node.Address)
		}
	}
}

func TestInitNamesTheNodesBehindBrokenLinks(t *testing.T) {
	c := newTestCluster(t, 1, 0)
	c.startNodes(3 * rpc.MaxOpenRequests)
	cutAddresses := listAddresses(c.nodes[1:4])
	c.world.Partition([]string{c.nodes[0].address}, cutAddresses)
	message := c.sendAttempt(c.nodes[0], c.newInitCommand()).Message
	for _, address := range cutAddresses {
		require.Contains(t, message, address)
	}
	require.Contains(t, message, "2 more")

	// This answer is already collected, and the cluster must not be formed with it.
	wiped := c.nodes[10]
	wiped.crash()
	wiped.wipeDisk()
	wiped.start()
	c.world.Heal()
	c.initCluster(time.Minute)
	require.NotNil(t, c.rings[slices.Min(slices.Collect(maps.Keys(c.rings)))].FindNodeByDisk(wiped.disk.id))
}
