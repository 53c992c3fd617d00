package backup

import (
	"context"
	"crypto/rand"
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
	destination := clusterDestination{slotGrowths: make([]growth, ring.SlotCount), hasOtherWrites: true}
	added := destination.estimateGrowth(Entry{Key: strings.Repeat("k", 53), Value: []byte("8 bytes."), Owner: "zone-1"}, ringkv.Item{}, record.Header{})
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
	entry, destination := Entry{Key: "key", Value: []byte("value"), Owner: "zone-1"}, clusterDestination{}
	require.Positive(t, destination.estimateGrowth(entry, ringkv.Item{}, record.Header{}).indexBytes)
	added := destination.estimateGrowth(entry, ringkv.Item{}, record.Header{Deleted: true})
	require.Zero(t, added.indexBytes)
	require.Positive(t, added.diskBytes)
}

// checkChangesOfHeldKeys checks entry for keyCount keys of zone-1, on two nodes like member.
func checkChangesOfHeldKeys(config DestinationConfig, entry Entry, keyCount int, member wire.NodeStatus) error {
	destination := newClusterDestination(config)
	destination.hasOtherWrites = !entry.isDelete()
	held := record.Header{Version: record.Version{Generation: 1, Counter: 1}, Owner: record.Writer{Name: "zone-1"}}
	added := destination.estimateGrowth(entry, ringkv.Item{Found: true, Value: []byte(rand.Text() + rand.Text() + rand.Text())}, held)
	for number := range keyCount {
		destination.slotGrowths[number%ring.SlotCount].add(added)
	}
	member.HasAnswered = true
	status := &wire.ClusterStatus{
		Leader: "a", Nodes: []wire.NodeStatus{member, member},
		Ranges: []wire.RangeStatus{{LastSlot: ring.SlotCount - 1, IsWritable: !member.IsDiskFull, Voters: []string{"a", "b", "c"}}},
	}
	status.Nodes[0].Address, status.Nodes[1].Address = "a", "b"
	return destination.checkCapacity(status)
}

func TestCapacityCheckCountsTheLineagesAndTombstonesOfHeldKeys(t *testing.T) {
	member := wire.NodeStatus{FreeBytes: 1 << 40, IndexBytes: 8 << 20, IndexLimitBytes: 10 << 20}
	deleted, released := Entry{Key: "key", IsAbsent: true}, Entry{Key: "key", Value: []byte("value")}
	require.ErrorContains(t, checkChangesOfHeldKeys(DestinationConfig{}, deleted, 50_000, member), "--forget-owners")
	require.ErrorContains(t, checkChangesOfHeldKeys(DestinationConfig{}, released, 50_000, member), "index memory")
	require.NoError(t, checkChangesOfHeldKeys(DestinationConfig{}, deleted, 20_000, member))
	member.IndexBytes = 11 << 20
	require.NoError(t, checkChangesOfHeldKeys(DestinationConfig{}, deleted, 100, member))
	require.NoError(t, checkChangesOfHeldKeys(DestinationConfig{ForgetsOwners: true}, deleted, 50_000, member))
	require.NoError(t, checkChangesOfHeldKeys(DestinationConfig{ReleasingName: "zone-1"}, deleted, 50_000, member))
}

func TestCapacityCheckAdmitsOnlyDeletesOnFullDisks(t *testing.T) {
	member := wire.NodeStatus{IsDiskFull: true}
	require.NoError(t, checkChangesOfHeldKeys(DestinationConfig{ForgetsOwners: true}, Entry{Key: "key", IsAbsent: true}, 50_000, member))
	require.ErrorContains(t, checkChangesOfHeldKeys(DestinationConfig{}, Entry{Key: "key", Value: []byte("value")}, 1, member), "cannot save a write")
}

func TestCapacityCheckCountsTheLineagesOfNewKeys(t *testing.T) {
	estimateBytes := func(entry Entry) int64 {
		entry.Key = "key"
		return newClusterDestination(DestinationConfig{}).estimateGrowth(entry, ringkv.Item{}, record.Header{}).indexBytes
	}
	owned := Entry{Value: []byte("value"), Owner: "zone-1"}
	released := owned
	released.removeOwner()
	tombstone := Entry{IsAbsent: true, isTombstone: true, Lineage: record.Lineage{FormerOwners: record.FormerOwners{record.HashName("zone-1")}}}
	require.Greater(t, estimateBytes(released), estimateBytes(owned))
	require.Greater(t, estimateBytes(tombstone), estimateBytes(released))
}
