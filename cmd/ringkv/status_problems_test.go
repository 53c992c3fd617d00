package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestStatusPrintsAProblemOfManyNodesOnce(t *testing.T) {
	t.Parallel()
	status := &wire.ClusterStatus{Problems: []string{"2 of 5 ranges are being moved", "node a:1 has a full disk"}}
	for _, address := range []string{"a:1", "a:10", "b:1", "c:1"} {
		status.Nodes = append(status.Nodes, wire.NodeStatus{Address: address})
		status.Problems = append(status.Problems, "node "+address+" is down")
	}
	require.Equal(t, []string{"2 of 5 ranges are being moved", "node a:1 has a full disk", "node a:1 is down (also a:10, b:1, c:1)"}, groupProblems(status))
	status.Problems = status.Problems[:5]
	require.Equal(t, status.Problems, groupProblems(status))
}
