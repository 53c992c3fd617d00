package controller

import (
	"fmt"
	"testing"

	"github.com/helmsgate/ringkv/internal/controller/raft"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestSnapshotBytesGrowLinearlyWithWriterNames(t *testing.T) {
	c := startHealthyCluster(t, 1, 3)
	leader, snapshotBytes, lastIndex := c.getLeader(), 0, uint64(0)
	for index := range 2000 {
		c.sendAttempt(leader, wire.Command{Action: wire.ActionOpenWriter, Name: fmt.Sprintf("%0100d", index)})
		if snapshotIndex := leader.getProbe().GetSnapshotIndex(); snapshotIndex != lastIndex {
			lastIndex, snapshotBytes = snapshotIndex, snapshotBytes+len(leader.GetMetadata(raft.SnapshotName))
		}
	}
	tableBytes := leader.controller.member.GetState().WriterBytes
	require.Greater(t, snapshotBytes, tableBytes)
	require.Less(t, snapshotBytes, 2*raft.MaxSnapshotAmplification*tableBytes)
}
