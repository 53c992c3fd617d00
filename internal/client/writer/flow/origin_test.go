package flow

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestNewRingPrunesIdleOriginsOfRemovedNodes(t *testing.T) {
	table, outstanding := NewTable(Config{}), &Request{}
	table.getOrigin(1)
	table.getOrigin(2)
	table.getOrigin(3).requests.PushBack(&outstanding.link, outstanding)
	current := &ring.Ring{Nodes: []ring.Node{{ID: 1}}}
	table.PruneOrigins(current)
	require.Equal(t, []ring.NodeID{1, 3}, slices.Sorted(maps.Keys(table.origins)))
	outstanding.link.Unlink()
	table.PruneOrigins(current)
	require.Equal(t, []ring.NodeID{1}, slices.Sorted(maps.Keys(table.origins)))
}
