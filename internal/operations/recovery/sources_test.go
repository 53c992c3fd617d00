package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
)

func TestRangeGetsASourceUnlessItKeepsAQuorumOfCompleteVoters(t *testing.T) {
	type ids = []ring.NodeID
	for name, testCase := range map[string]struct {
		voters, previous, survivors ids
		// expectedSource is zero if the range needs none. A higher node has the newer record.
		expectedSource ring.NodeID
	}{
		"two of three":                   {voters: ids{1, 2, 3}, survivors: ids{1, 2, 4}},
		"one of three":                   {voters: ids{1, 2, 3}, survivors: ids{1, 4}, expectedSource: 1},
		"one of two":                     {voters: ids{1, 2}, survivors: ids{2, 3}, expectedSource: 2},
		"no voter":                       {voters: ids{1, 2}, survivors: ids{3, 4}, expectedSource: 4},
		"removal with the outgoing node": {voters: ids{1, 2}, previous: ids{1, 2, 3}, survivors: ids{1, 3}},
		"swap with both staying nodes":   {voters: ids{1, 2, 4}, previous: ids{1, 2, 3}, survivors: ids{1, 2}},
		"swap with the incoming node":    {voters: ids{1, 2, 4}, previous: ids{1, 2, 3}, survivors: ids{1, 4}, expectedSource: 1},
		"swap with the outgoing node":    {voters: ids{1, 2, 4}, previous: ids{1, 2, 3}, survivors: ids{1, 3}, expectedSource: 3},
	} {
		inputs := Inputs{Ring: &ring.Ring{Ranges: []ring.Range{{Span: wholeRing, Epoch: 9, Voters: testCase.voters, Previous: testCase.previous}}}}
		for id := ring.NodeID(1); id <= 4; id++ {
			inputs.Ring.Nodes = append(inputs.Ring.Nodes, ring.Node{ID: id, DiskID: uint64(id)})
		}
		for _, id := range testCase.survivors {
			disk := newModelDisk(1)
			disk.states["key"] = record.State{Saved: newValueHeader("key", record.Version{Generation: 1, Counter: uint64(id)})}
			inputs.Survivors = append(inputs.Survivors, Survivor{DiskReader: disk, Node: id, DiskID: uint64(id)})
		}
		plans, err := ChooseSources(t.Context(), inputs)
		require.NoError(t, err)
		if testCase.expectedSource == 0 {
			require.Empty(t, plans, name)
		} else {
			require.Equal(t, testCase.expectedSource, ListSources(plans)[0].Node, name)
		}
	}
}

// A learner in mid-copy lacks both keys. So does a former voter, whose floor shows that it has purged nothing as recent as the second.
func TestAbsenceWithholdsAKeyOnlyIfTheOtherCopyMayHavePurgedIt(t *testing.T) {
	source := newModelDisk(10)
	other := newModelDisk(10)
	for key, generation := range map[string]uint64{"old": 4, "new": 5} {
		source.states[key] = record.State{Saved: newValueHeader(key, record.Version{Generation: generation, Counter: 1})}
		other.floors[ring.HashKey(key)] = 5
	}
	for kinds, expectedCount := range map[[2]CopyKind]int{
		{UnverifiedVoter, Incomplete}: 2, {UnverifiedVoter, FormerVoter}: 1, {Incomplete, VerifiedVoter}: 1, {VerifiedVoter, Incomplete}: 0, {VerifiedVoter, FormerVoter}: 0,
	} {
		plans := []RangePlan{{LastSlot: wholeRing.Last, Copies: []Copy{{DiskReader: source, Kind: kinds[0]}, {DiskReader: other, Kind: kinds[1]}}, Counts: map[DifferenceKind]int{}}}
		require.NoError(t, CountDifferences(t.Context(), plans))
		require.Equal(t, expectedCount, plans[0].CountWithheldKeys(), "%v", kinds)
	}
}
