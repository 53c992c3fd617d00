package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/controller/placement"
	"github.com/helmsgate/ringkv/internal/controller/rpc"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

func TestLogOfAnEarlierIncarnationIsNeitherPreferredNorExact(t *testing.T) {
	answers := &survey{ring: &ring.Ring{Version: ring.GetNextGroupVersion(1, 1)}, survivors: map[ring.NodeID]rpc.Inspection{}}
	addSurvivor := func(replica wire.ReplicaReport) {
		answers.survivors[ring.NodeID(replica.ID)] = rpc.Inspection{Reply: &wire.InspectReply{Recovery: &wire.RecoveryReport{Replica: &replica}}}
	}
	addSurvivor(wire.ReplicaReport{ID: 1, LastTerm: 9, LastIndex: 900, VoterSets: [][]uint64{{1}}})
	require.False(t, answers.getResult().IsWriterTableExact)
	addSurvivor(wire.ReplicaReport{ID: 2, Group: 1, LastTerm: 1, LastIndex: 1, VoterSets: [][]uint64{{2}}})
	_, longest := answers.collectReplicas()
	require.EqualValues(t, 2, longest.ID)
	require.True(t, answers.getResult().IsWriterTableExact)
}

func TestRecoveryAdoptsOnlyAFormatThatEverySurvivorSupports(t *testing.T) {
	const older, newer = wire.FormatVersion5, wire.FormatVersion6
	for _, test := range []struct {
		ringVersion      uint8
		survivorVersions []uint8
		expected         uint8
	}{
		{older, []uint8{newer, older}, older},
		{older, []uint8{older, newer}, older},
		{older, []uint8{newer, newer}, newer},
		{newer, []uint8{newer, older}, newer},
	} {
		var nodes []ring.Node
		for index := range uint64(3) {
			nodes = append(nodes, ring.Node{Address: fmt.Sprintf("node%d:1", index), DiskID: 2*index + 3})
		}
		current := placement.NewInitial(1, nodes).Ring
		current.FormatVersion = test.ringVersion
		lost := wire.LostDisk{Node: current.Nodes[2].ID, DiskID: current.Nodes[2].DiskID}
		answers := &survey{
			request: &wire.RecoveryRequest{ID: 1, AcceptsDataLoss: true, Lost: []wire.LostDisk{lost}}, ring: current, survivors: map[ring.NodeID]rpc.Inspection{},
		}
		for index, version := range test.survivorVersions {
			node := current.Nodes[index]
			answers.survivors[node.ID] = rpc.Inspection{Reply: &wire.InspectReply{Address: node.Address, DiskID: node.DiskID, FormatVersion: version, Recovery: &wire.RecoveryReport{}}}
		}
		recovered, err := answers.buildState(ring.GetNextGroupVersion(current.Version, 1))
		require.NoError(t, err)
		require.Equal(t, test.expected, recovered.FormatVersion, "%+v", test)
		require.Equal(t, test.expected, recovered.Placement.Ring.FormatVersion, "%+v", test)
	}
}
