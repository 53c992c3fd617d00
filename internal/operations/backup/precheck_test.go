package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/ring"
	"github.com/helmsgate/ringkv/internal/wire"
)

// The values take 5 MiB, and the checkpoints of their keys over 130.
func TestCapacityCheckCountsKeysAndTheLog(t *testing.T) {
	destination := clusterDestination{slotGrowths: make([]growth, ring.SlotCount)}
	added := estimateGrowth(Entry{Key: strings.Repeat("k", 53), Value: []byte("8 bytes.")}, "zone-1", ringkv.Item{})
	for number := range 600_000 {
		destination.slotGrowths[number%ring.SlotCount].add(added)
	}
	status := &wire.ClusterStatus{
		Leader: "node", Nodes: []wire.NodeStatus{{Address: "node", HasAnswered: true, FreeBytes: 400 << 20}},
		Ranges: []wire.RangeStatus{{LastSlot: ring.SlotCount - 1, IsWritable: true, Voters: []string{"node"}}},
	}
	require.ErrorContains(t, destination.checkCapacity(status), "disk space")
	status.Nodes[0].FreeBytes = 600 << 20
	require.NoError(t, destination.checkCapacity(status))
}
