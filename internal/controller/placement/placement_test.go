package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestRestartOfTheGroupEmptiesTheMaintenanceQueue(t *testing.T) {
	current := NewInitial(1, []ring.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}})
	current.Ring.Nodes[1].State = ring.NodeMaintenance
	current.Members = map[ring.NodeID]Member{2: {IsInMaintenance: true, IsQueued: true, MayBeRequeued: true}}
	require.Equal(t, Member{IsInMaintenance: true}, deriveMembers(current.Ring, current.Members, false)[2])
	require.True(t, deriveMembers(current.Ring, current.Members, true)[2].MayBeRequeued)
}
