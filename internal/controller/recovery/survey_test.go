package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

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
