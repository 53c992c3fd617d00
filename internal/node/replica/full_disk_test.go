package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// fillDisk writes through origin until the disk of node id is full.
func (c *testCluster) fillDisk(id, origin ring.NodeID) {
	full := c.nodes[id]
	c.world.RunFor(time.Second)
	full.disk.SetCapacity(full.disk.GetUsedBytes())
	for number := 0; !full.store.IsDiskFull(); number++ {
		key := fmt.Sprint("fill/", id, "/", number)
		reply := c.prepare(origin, key, testWriter, record.AcquireImplicit)
		require.Equal(c.t, wire.StatusOK, reply.Status)
		// The promise may fill the origin's disk, which then refuses the value.
		if status := c.write(origin, key, reply.Generation, 1, make([]byte, 1000)); status != wire.StatusNoSpace || id != origin || !full.store.IsDiskFull() {
			require.Equal(c.t, wire.StatusOK, status)
		}
	}
}

// The full node cannot tell a record that it has missed from one that it had saved before a rollback.
func TestRestartedFullNodeVotesOnlyIfAnotherIsFullToo(t *testing.T) {
	c := startCluster(t, Config{})
	c.fillDisk(1, 2)
	disk := c.cutPower(1)
	c.put(2, "missed", testValue)
	c.startNode(1, disk)
	c.nodes[1].replica.ConfirmDisk()
	c.world.RunFor(time.Minute)
	canVote := c.nodes[1].replica.node.Ranges[0].CanVote
	require.False(t, canVote())
	c.fillDisk(3, 2)
	c.waitUntil("the full node votes", canVote)
}

// The missed records exceed the headroom of node 1, so it cannot finish a pull.
func TestRestartedNodeWithoutHeadroomVotesOnlyWithSpaceOrTheOverride(t *testing.T) {
	for _, hasOverride := range []bool{false, true} {
		c := startCluster(t, Config{})
		c.fillDisk(1, 2)
		disk := c.cutPower(1)
		for number := range 400 {
			c.put(2, fmt.Sprint("missed/", number), testValue)
		}
		c.fillDisk(3, 2)
		c.startNode(1, disk)
		c.nodes[1].replica.ConfirmDisk()
		c.world.RunFor(time.Minute)
		require.False(t, c.canVote(1))
		require.Equal(t, []wire.DiskWait{{Epoch: 1, NeedsSpace: true}}, c.nodes[1].replica.ListDiskWaits())
		if hasOverride {
			c.trustsDisks = true
			c.startNode(1, c.cutPower(1))
			c.nodes[1].replica.ConfirmDisk()
		} else {
			disk.SetCapacity(0)
		}
		c.waitUntil("the node votes", func() bool { return c.canVote(1) })
		require.True(t, hasOverride || c.getSaved(1, "missed/399").IsLive())
	}
}

func TestFullNodeTakesDeletesButNoNewKey(t *testing.T) {
	c := startCluster(t, Config{})
	generation := c.put(1, "held", testValue)
	full := c.nodes[1]
	c.fillDisk(1, 2)
	require.NotEqual(t, wire.StatusOK, c.prepare(1, "refused", testWriter, record.AcquireImplicit).Status)
	require.Equal(t, wire.StatusOK, c.write(1, "held", generation, 2, nil))

	// The other two voters still have space. Neither their proposal nor a pull adds the key to the full node.
	require.Equal(t, wire.StatusOK, c.prepare(2, "absent", testWriter, record.AcquireImplicit).Status)
	hasKey := func() bool {
		_, isPresent := full.store.Get("absent")
		return isPresent
	}
	c.world.RunFor(2 * time.Second)
	require.False(t, hasKey())
	full.disk.SetCapacity(0)
	c.waitUntil("the key arrives once there is space", hasKey)
}
