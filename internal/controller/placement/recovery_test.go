package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
)

// recoverOneRange recovers a ring of five nodes whose only range is lost. A node without a report in reports is silent.
func recoverOneRange(t *testing.T, lost ring.Range, reports map[ring.NodeID]wire.NodeReport) *Placement {
	lost.Span, lost.Epoch = ring.Span{Last: ring.SlotCount - 1}, 1
	current := &Placement{Ring: &ring.Ring{ClusterID: 1, Version: 1, Incarnation: 1, Ranges: []ring.Range{lost}}, LastNodeID: 5, LastRangeEpoch: 1}
	inputs := &Inputs{Nodes: map[ring.NodeID]Observation{}, Commands: []wire.Command{{Action: wire.ActionRecover, Token: wire.CommandToken{RingVersion: 1}}}}
	for id := ring.NodeID(1); id <= 5; id++ {
		node := ring.Node{ID: id, Address: string(rune('0' + id)), State: ring.NodeUp, DiskID: 10*uint64(id) + 1}
		current.Ring.Nodes = append(current.Ring.Nodes, node)
		report, isReporting := reports[id]
		report.DiskID += node.DiskID
		inputs.Nodes[id] = Observation{IsReporting: isReporting, IsSilent: !isReporting, Address: node.Address, Report: report}
	}
	change, _, _ := Decide(current, inputs)
	next, err := current.ApplyChange(change)
	require.NoError(t, err)
	return next
}

func TestRecoveryChoosesTheBestCopies(t *testing.T) {
	const otherDisk = 1000
	firstThree := []ring.NodeID{1, 2, 3}
	copyOf := func(byteCount int64) wire.NodeReport {
		return wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, StoredBytes: byteCount}}}
	}
	for name, test := range map[string]struct {
		lost     ring.Range
		reports  map[ring.NodeID]wire.NodeReport
		expected []ring.NodeID
	}{
		"both remaining holders of a swap": {
			ring.Range{Voters: []ring.NodeID{1, 2, 4}, Previous: firstThree}, map[ring.NodeID]wire.NodeReport{1: {}, 3: {}, 5: {}}, []ring.NodeID{1, 3},
		},
		"a holder with a stalled disk": {
			ring.Range{Voters: firstThree}, map[ring.NodeID]wire.NodeReport{3: {IsDiskStalled: true}, 4: {}, 5: {}}, []ring.NodeID{3},
		},
		"a damaged disk beside an empty one": {
			ring.Range{Voters: firstThree}, map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk}, 2: {DiskID: otherDisk, StoredBytes: 9}}, []ring.NodeID{2},
		},
		"the larger copy of two learners": {
			ring.Range{Voters: []ring.NodeID{1}, Learners: []ring.NodeID{2, 3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk}, 2: copyOf(0), 3: copyOf(9)}, []ring.NodeID{3},
		},
		"a learner beside a target that holds only other ranges": {
			ring.Range{Voters: []ring.NodeID{4, 5}, Learners: []ring.NodeID{3}},
			map[ring.NodeID]wire.NodeReport{1: {StoredBytes: 27}, 2: {StoredBytes: 27}, 3: copyOf(9)}, []ring.NodeID{3},
		},
		"a learner merges with a smaller damaged disk": {
			ring.Range{Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk, StoredBytes: 1}, 3: copyOf(9)}, []ring.NodeID{1, 3},
		},
		"a learner merges with a larger restored disk": {
			ring.Range{Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk, StoredBytes: 99}, 3: copyOf(9)}, []ring.NodeID{1, 3},
		},
		"a full learner merges": {
			ring.Range{Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk, StoredBytes: 99}, 3: {IsDiskFull: true, Ranges: copyOf(9).Ranges}}, []ring.NodeID{1, 3},
		},
		"a full damaged disk merges": {
			ring.Range{Voters: []ring.NodeID{1, 2}, Learners: []ring.NodeID{3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk, IsIndexFull: true, StoredBytes: 1}, 3: copyOf(9)}, []ring.NodeID{1, 3},
		},
		"a damaged disk beside two larger learners": {
			ring.Range{Voters: []ring.NodeID{1, 5}, Learners: []ring.NodeID{2, 3}},
			map[ring.NodeID]wire.NodeReport{1: {DiskID: otherDisk, StoredBytes: 1}, 2: copyOf(8), 3: copyOf(9)}, []ring.NodeID{1, 3},
		},
		"a learner that has yet to report the epoch": {
			ring.Range{Voters: []ring.NodeID{4, 5}, Learners: []ring.NodeID{2, 3}},
			map[ring.NodeID]wire.NodeReport{2: copyOf(1), 3: {StoredBytes: 9}}, []ring.NodeID{2, 3},
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.lost.Target = firstThree
			for _, recovered := range recoverOneRange(t, test.lost, test.reports).Ring.Ranges {
				require.Equal(t, test.expected, recovered.Voters)
			}
		})
	}
}

func TestRecoveryKeepsADamagedDiskBesideALargerSnapshot(t *testing.T) {
	const snapshot, damaged = 1, 2
	firstThree := []ring.NodeID{1, 2, 3}
	next := recoverOneRange(t, ring.Range{Voters: firstThree, Target: firstThree},
		map[ring.NodeID]wire.NodeReport{snapshot: {DiskID: 1000, StoredBytes: 99}, damaged: {DiskID: 1000, StoredBytes: 9}})
	require.Contains(t, next.Ring.Ranges[0].Voters, ring.NodeID(damaged), "the damaged disk is no source")
}

func TestRecoveryAbandonsOnlyTheSilentHolders(t *testing.T) {
	firstThree := []ring.NodeID{1, 2, 3}
	next := recoverOneRange(t, ring.Range{Voters: firstThree, Target: firstThree}, map[ring.NodeID]wire.NodeReport{1: {}, 4: {}})
	require.Equal(t, []string{"2", "3"}, next.LastRecovery.AbandonedAddresses)
	for _, node := range next.Ring.Nodes {
		require.Equal(t, node.ID == 2 || node.ID == 3, node.DiskID == AbandonedDiskID, "node %d", node.ID)
	}
}

func TestRecoveryAbandonsTheDownVoterOfTwoOnlyForAnUnreadableKey(t *testing.T) {
	blocked := wire.NodeReport{Usage: wire.NodeUsage{UnreadableKeyCount: 1}}
	for name, test := range map[string]struct {
		reports           map[ring.NodeID]wire.NodeReport
		expectedVoters    []ring.NodeID
		expectedAddresses []string
	}{
		"unreadable key":      {map[ring.NodeID]wire.NodeReport{1: blocked, 3: {}, 4: {}}, []ring.NodeID{1}, []string{"2"}},
		"readable keys":       {map[ring.NodeID]wire.NodeReport{1: {}, 3: {}, 4: {}}, []ring.NodeID{1, 2}, nil},
		"both voters running": {map[ring.NodeID]wire.NodeReport{1: blocked, 2: {}, 3: {}, 4: {}}, []ring.NodeID{1, 2}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			next := recoverOneRange(t, ring.Range{Voters: []ring.NodeID{1, 2}, Target: []ring.NodeID{1, 2, 3}}, test.reports)
			require.Equal(t, test.expectedAddresses, next.LastRecovery.AbandonedAddresses)
			for _, recovered := range next.Ring.Ranges {
				require.Equal(t, test.expectedVoters, recovered.Voters)
			}
		})
	}
}

func TestRecoveryOfARangeListsReplacedDisks(t *testing.T) {
	firstThree := []ring.NodeID{1, 2, 3}
	next := recoverOneRange(t, ring.Range{Voters: firstThree, Target: firstThree}, map[ring.NodeID]wire.NodeReport{1: {}, 2: {DiskID: 999}, 4: {}})
	require.Equal(t, []string{"2"}, next.LastRecovery.BuildReply().ReplacedDiskAddresses)
}
