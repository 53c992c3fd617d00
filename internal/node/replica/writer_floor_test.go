package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/node/replica/paxos/fence"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// firstEndedEpoch is the lowest fence of fillWriterTable.
const firstEndedEpoch = 100

// fillWriterTable gives node 1 enough fences for ForgetWriters to act, each with another epoch.
func (c *testCluster) fillWriterTable() (fences []record.Writer) {
	for index := range fence.ForgettingTableBytes / record.MaxWriterNameBytes {
		fences = append(fences, record.Writer{Name: fmt.Sprintf("%0*d", record.MaxWriterNameBytes, index), Epoch: firstEndedEpoch + uint64(index)})
	}
	c.nodes[1].replica.FenceWriters(fences)
	return fences
}

// forgetWriters has node 1 forget all names but testWriter.Name, and waits for its neighbors.
func (c *testCluster) forgetWriters() {
	c.nodes[1].replica.ForgetWriters(math.MaxUint64, func(fence record.Writer) bool { return fence.Name != testWriter.Name },
		func(_, _ uint64) []record.Writer { return []record.Writer{testWriter} })
	c.world.RunFor(time.Second)
}

func (c *testCluster) getWriterFence(id ring.NodeID, name string) uint64 {
	fence, _ := c.nodes[id].replica.GetWriterFence(name)
	return fence
}

// Every node drops the entries in one task of its loop, and all do so at about the same time.
func TestNodesForgetABoundedNumberOfTheOldestNamesAtOnce(t *testing.T) {
	c := startCluster(t, Config{})
	fences := c.fillWriterTable()
	c.forgetWriters()
	for id := ring.NodeID(1); id <= ring.ReplicaCount; id++ {
		for index, ended := range fences {
			require.Equal(t, index < fence.MaxForgottenNames, c.getWriterFence(id, ended.Name) == 0, "node %d, fence %d", id, index)
		}
	}
}

// Node 3 has missed the end of a writer, and loses power after it has stored the floor and before it has removed the entry.
func TestEntryThatOutlastsItsFloorIsRemovedByANeighbor(t *testing.T) {
	c := startCluster(t, Config{})
	paused := record.Writer{Name: "paused", Epoch: firstEndedEpoch / 2}
	c.fillWriterTable()
	c.forgetWriters()
	c.nodes[3].store.PutMetadata("replica/writer/"+paused.Name, binary.BigEndian.AppendUint64(nil, paused.Epoch))
	c.nodes[3].store.Sync(func() {})
	c.world.RunFor(time.Second)
	c.startNode(3, c.cutPower(3))
	c.waitUntilCaughtUp(3)
	require.Equal(t, wire.StatusFenced, c.prepare(3, "key", paused, record.AcquireForce).Status)
	require.Equal(t, wire.StatusOK, c.prepare(3, "key", testWriter, record.AcquireForce).Status)
}

func TestForgettingSendsNoOpenName(t *testing.T) {
	c := startCluster(t, Config{})
	c.fillWriterTable()
	droppedCount := 0
	c.world.OnSend = func(_, _ string, message wire.Message) {
		if floor, isFloor := message.(*wire.WriterFloor); isFloor {
			require.Empty(t, floor.Kept)
			droppedCount += len(floor.Dropped)
		}
	}
	c.forgetWriters()
	require.Positive(t, droppedCount)
	for id := ring.NodeID(1); id <= ring.ReplicaCount; id++ {
		require.Equal(t, testWriter.Epoch, c.getWriterFence(id, testWriter.Name), "node %d", id)
	}
}
