package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
