package controller

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestWriterTableOfFormatVersion2IsBounded(t *testing.T) {
	applied := newState(nil)
	applied.applyWriterOpen(&writerChange{Name: "retired", IsRetirement: true})
	for index := range 40000 {
		reply := applied.applyWriterOpen(&writerChange{Name: fmt.Sprintf("%0200d", index)})
		require.EqualValues(t, index+2, reply.Epoch)
	}
	require.LessOrEqual(t, len(encodeJSON(applied.Writers)), maxFormat4WriterBytes)
	require.Equal(t, wire.StatusFenced, applied.applyWriterOpen(&writerChange{Name: "retired"}).Status)
}

func TestSnapshotBytesGrowLinearlyWithWriterNames(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	leader, snapshotBytes, lastIndex := c.getLeader(), 0, uint64(0)
	for index := range 2000 {
		c.sendAttempt(leader, wire.Command{Action: wire.ActionOpenWriter, Name: fmt.Sprintf("%0100d", index)})
		if snapshotIndex := leader.controller.replica.storage.snapshotIndex; snapshotIndex != lastIndex {
			lastIndex, snapshotBytes = snapshotIndex, snapshotBytes+len(leader.GetMetadata(raftSnapshotName))
		}
	}
	tableBytes := leader.controller.replica.state.WriterBytes
	require.Greater(t, snapshotBytes, tableBytes)
	require.Less(t, snapshotBytes, 2*maxSnapshotAmplification*tableBytes)
}
