package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachNodeGetsItsOwnCPUs(t *testing.T) {
	group := NewGroup(GroupConfig{Directory: t.TempDir(), CPUList: "0-2,2,8,9", CPUsPerNode: 2})
	for _, expected := range []string{"0,1", "2,8"} {
		node, err := group.AddNode(1)
		require.NoError(t, err)
		require.Equal(t, expected, node.cpuList)
	}
	_, err := group.AddNode(1)
	require.ErrorContains(t, err, "has 5 CPUs, expected 2 for each of 3 storage nodes")
	_, err = NewGroup(GroupConfig{CPUsPerNode: 1}).AddNode(1)
	require.ErrorContains(t, err, "expected numbers and ranges")
}
