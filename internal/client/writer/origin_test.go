package writer

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestNewRingPrunesIdleOriginsOfRemovedNodes(t *testing.T) {
	d, outstanding := &Dispatcher{origins: map[ring.NodeID]*origin{}, nameless: &Writer{}}, &request{}
	d.getOrigin(1)
	d.getOrigin(2)
	d.getOrigin(3).requests.pushBack(&outstanding.link, outstanding)
	current := &ring.Ring{Nodes: []ring.Node{{ID: 1}}}
	d.HandleRing(nil, current)
	require.Equal(t, []ring.NodeID{1, 3}, slices.Sorted(maps.Keys(d.origins)))
	outstanding.link.unlink()
	d.HandleRing(current, current)
	require.Equal(t, []ring.NodeID{1}, slices.Sorted(maps.Keys(d.origins)))
}
