package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestLeavingNodeStaysWhileReplicaChangeIsInFlight(t *testing.T) {
	current := NewInitial(1, []ring.Node{{Address: "a", DiskID: 1}, {Address: "b", DiskID: 2}, {Address: "c", DiskID: 3}})
	leaving := ring.Node{ID: 4, Address: "d", DiskID: 4, State: ring.NodeLeaving}
	current.Ring.Nodes = append(current.Ring.Nodes, leaving)
	current.Members = map[ring.NodeID]Member{leaving.ID: {IsLeaving: true}}

	change, _, _ := Decide(current, &Inputs{IsChangingMembership: true})
	require.Nil(t, change)
	change, _, _ = Decide(current, &Inputs{})
	require.Equal(t, []ring.NodeID{leaving.ID}, change.Delta.RemovedNodes)
}
