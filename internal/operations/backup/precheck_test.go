package backup

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv"
	"github.com/helmsgate/ringkv/internal/operations/admin"
	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// The values take 5 MiB, and the checkpoints of their keys over 130.
func TestCapacityCheckCountsKeysAndTheLog(t *testing.T) {
	destination := clusterDestination{slotGrowths: make([]growth, ring.SlotCount)}
	added := estimateGrowth(Entry{Key: strings.Repeat("k", 53), Value: []byte("8 bytes.")}, "zone-1", ringkv.Item{}, record.Header{})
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

// deadlineDestination records whether the context of CheckCluster had a deadline.
type deadlineDestination struct {
	memoryDestination
	hasDeadline bool
}

func (d *deadlineDestination) CheckCluster(ctx context.Context) error {
	_, d.hasDeadline = ctx.Deadline()
	return nil
}

func TestChecksOfAllNamesDoNotShareOnePageTimeout(t *testing.T) {
	path, _ := createBackup(t, generateEntries(3, 1), 3)
	destination := &deadlineDestination{memoryDestination: memoryDestination{remainingPageCount: unlimited}, hasDeadline: true}
	_, err := Import(t.Context(), ImportConfig{
		Path: path, Destination: destination, PageTimeout: time.Hour, Logger: slog.New(slog.DiscardHandler), OnProgress: func(int64, int64) {},
	})
	require.NoError(t, err)
	require.False(t, destination.hasDeadline)
}

func TestClusterCheckTimesOutAtASilentNode(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	adminClient := admin.NewClient([]string{listener.Addr().String()}, nil)
	defer adminClient.Close()
	destination := clusterDestination{DestinationConfig: DestinationConfig{Admin: adminClient, Timeout: time.Millisecond}, checkedNames: map[string]bool{"zone": true}}
	require.ErrorIs(t, destination.CheckCluster(t.Context()), context.DeadlineExceeded)
}

func TestCapacityCheckCountsNoIndexEntryForAKeyWithATombstone(t *testing.T) {
	entry := Entry{Key: "key", Value: []byte("value")}
	require.Positive(t, estimateGrowth(entry, "zone-1", ringkv.Item{}, record.Header{}).indexBytes)
	added := estimateGrowth(entry, "zone-1", ringkv.Item{}, record.Header{Deleted: true})
	require.Zero(t, added.indexBytes)
	require.Positive(t, added.diskBytes)
}
