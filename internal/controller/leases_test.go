package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestNoLeaseLapsesAtTheStartOfAPartitionFromMostNodes(t *testing.T) {
	const lease = time.Second
	c := startHealthyCluster(t, 1, 9)
	c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: lease})
	leader := c.getLeader()
	getState := func() wire.WriterState { return leader.controller.member.GetState().Writers.Get("zone").State }
	minority := append(c.listFollowers()[:2], leader)
	c.world.Partition(listAddresses(minority), listAddresses(c.listNodes(func(node *testNode) bool { return !slices.Contains(minority, node) })))
	c.world.RunFor(6 * time.Second)
	require.Equal(t, wire.WriterAlive, getState(), "state of the writer")

	c.world.Heal()
	require.True(t, c.world.RunUntil(10*time.Second, func() bool {
		return len(c.listNodes(func(node *testNode) bool { return node.controller.client.GetLeaderAddress() == leader.address })) > len(c.nodes)/2
	}))
	c.world.RunFor(lease * 3 / 4)
	require.Equal(t, wire.WriterAlive, getState(), "the start of the partition has counted against the lease")
	require.True(t, c.world.RunUntil(3*lease, func() bool { return getState() == wire.WriterLeaseLapsed }), "the lease does not run again")
}

func TestConcurrentOpensAndClosesShareEntriesAndGetTheirOwnReplies(t *testing.T) {
	const nameCount = 1500
	c := startHealthyCluster(t, 1, 5)
	leader := c.getLeader()
	runCommands := func(newCommand func(index int) wire.Command) []wire.CommandReply {
		replies, replyCount, firstIndex := make([]wire.CommandReply, nameCount), 0, leader.controller.member.GetAppliedIndex()
		for index := range nameCount {
			c.startCommand(c.nodes[index%len(c.nodes)], newCommand(index), func(reply wire.CommandReply) { replies[index], replyCount = reply, replyCount+1 })
		}
		require.True(t, c.world.RunUntil(time.Second, func() bool { return replyCount == nameCount }))
		require.Less(t, leader.controller.member.GetAppliedIndex()-firstIndex, uint64(nameCount/10), "entries")
		return replies
	}
	getName := func(index int) string { return fmt.Sprint("zone-", index) }
	opens := runCommands(func(index int) wire.Command {
		// Every third open has a condition that fails.
		return wire.Command{Action: wire.ActionOpenWriter, Name: getName(index), ExpectedEpoch: new(uint64(index % 3 / 2))}
	})
	for index, reply := range opens {
		require.Equal(t, index%3 == 2, reply.Status == wire.StatusFenced, "open %d: %s", index, reply.Message)
		require.Equal(t, leader.controller.member.GetState().Writers.Get(getName(index)).Epoch, reply.Epoch)
	}
	runCommands(func(index int) wire.Command {
		return wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: getName(index), Epoch: opens[index].Epoch}, IsStopped: true}
	})
	c.world.RunFor(time.Second)
	for _, node := range c.nodes {
		for name, entry := range node.controller.member.GetState().Writers.All() {
			require.Equal(t, wire.WriterEvent{Name: name, Epoch: entry.Epoch, State: wire.WriterClosed}, entry.Describe(name))
		}
	}
	oversized := wire.Command{Action: wire.ActionCloseWriter, Writer: record.Writer{Name: strings.Repeat("x", record.MaxWriterNameBytes+1), Epoch: 1}}
	require.Equal(t, wire.StatusInvalid, c.sendAttempt(leader, oversized).Status)
}

func TestRefusedOpensKeepNoLease(t *testing.T) {
	const lease = time.Second
	c := startHealthyCluster(t, 1, 3)
	epoch := c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: lease}).Epoch
	for range 5 {
		require.Equal(t, wire.StatusFenced, c.sendAttempt(c.nodes[0], wire.Command{Action: wire.ActionOpenWriter, Name: "zone", ExpectedEpoch: new(epoch + 7)}).Status)
		c.world.RunFor(lease / 4)
	}
	require.Equal(t, wire.WriterLeaseLapsed, c.getLeader().controller.member.GetState().Writers.Get("zone").State)
}

// The nodes still answer the leader's poll. It may already be deposed, and another leader would then get the renewals.
func TestLeaderThatCannotCommitLogsNoLapse(t *testing.T) {
	const lease = time.Second
	c := startHealthyCluster(t, 1, 5)
	c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: lease})
	leader := c.getLeader()
	opened := leader.controller.member.GetState().Writers.Get("zone")
	renewal := wire.Command{Action: wire.ActionRenewLease, Writer: record.Writer{Name: "zone", Epoch: opened.Epoch}, Lease: lease}
	c.runCommand(renewal)
	c.world.RunFor(lease - 100*time.Millisecond)
	c.world.HoldMessages(func(from, _ string, message wire.Message) bool {
		_, isRaft := message.(*wire.RaftEnvelope)
		_, isExtended := message.(*wire.ExtendedRaftEnvelope)
		return from == leader.address && (isRaft || isExtended)
	})
	c.world.RunFor(300 * time.Millisecond)
	c.startCommand(leader, renewal, func(wire.CommandReply) {})
	c.world.RunFor(10 * time.Millisecond)
	c.world.HoldMessages(nil)
	c.world.RunFor(lease / 2)
	require.Same(t, leader, c.getLeader())
	require.Equal(t, wire.WriterAlive, leader.controller.member.GetState().Writers.Get("zone").State)
}

func TestDeposedLeaderConfirmsNoRenewal(t *testing.T) {
	for _, nodeCount := range []int{3, 4, 6} {
		c := startHealthyCluster(t, 1, nodeCount)
		writer := record.Writer{Name: "zone", Epoch: c.runCommand(wire.Command{Action: wire.ActionOpenWriter, Name: "zone", Lease: time.Minute}).Epoch}
		deposed, followers := c.getLeader(), c.listFollowers()
		renewBothWays := func(node *testNode) []wire.Status {
			return []wire.Status{
				node.controller.getLeader().GetWriters().RenewLeases(&wire.RenewLeases{Writers: []record.Writer{writer}}).Status,
				c.sendAttempt(node, wire.Command{Action: wire.ActionRenewLease, Writer: writer, Lease: time.Minute}).Status,
			}
		}
		for range 30 {
			c.world.RunFor(100 * time.Millisecond)
			require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, renewBothWays(deposed))
		}

		// The deposed leader keeps half of the nodes, but a minority of the replicas.
		majority := followers[:len(followers)/2+1]
		others := c.listNodes(func(node *testNode) bool { return !slices.Contains(majority, node) })
		c.world.Partition(listAddresses(majority), listAddresses(others))
		var successors []*testNode
		require.True(t, c.world.RunUntil(5*time.Second, func() bool {
			successors = c.listNodes(func(node *testNode) bool { return node != deposed && node.controller.getLeader() != nil })
			return len(successors) > 0
		}))
		require.NotNil(t, deposed.controller.getLeader(), "the term has ended, with %d nodes", nodeCount)
		require.Equal(t, []wire.Status{wire.StatusUnavailable, wire.StatusUnavailable}, renewBothWays(deposed), "%d nodes", nodeCount)
		require.Equal(t, []wire.Status{wire.StatusOK, wire.StatusOK}, renewBothWays(successors[0]), "%d nodes", nodeCount)
	}
}
