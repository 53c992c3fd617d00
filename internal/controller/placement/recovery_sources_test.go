package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/helmsgate/ringkv/internal/protocol/record"
	"github.com/helmsgate/ringkv/internal/protocol/ring"
	"github.com/helmsgate/ringkv/internal/protocol/wire"
	"github.com/helmsgate/ringkv/internal/testing/knownissue"
)

// testCopy describes a node's report for recoverOneRange.
type testCopy struct {
	// entries has the entry held of the logs of nodes 1 to 3, or zero. That of the node itself is the end of its log.
	entries                                    [3]uint64
	byteCount                                  int64
	hasOtherDisk, hasGaps, isFull, isRestarted bool
	changeLog                                  func(*wire.PulledLog)
	// logEpoch is that of the node's process. Zero stands for 1, which is that of every cursor.
	logEpoch       uint64
	startPositions []record.Position
	// bounds is reported as it is.
	bounds []wire.PulledLog
}

func recoverFromCopies(t *testing.T, learners []ring.NodeID, first, second testCopy) *Placement {
	reports := map[ring.NodeID]wire.NodeReport{}
	for id, source := range map[ring.NodeID]testCopy{1: first, 2: second} {
		report := wire.NodeReport{StoredBytes: source.byteCount, IsDiskFull: source.isFull, Usage: wire.NodeUsage{StartPositions: source.startPositions}}
		report.Usage.CopyBounds = source.bounds
		if source.hasOtherDisk {
			report.DiskID = 1000
		}
		if source.isRestarted {
			report.DiskWaits = []wire.DiskWait{{Epoch: 1}}
		}
		for index, entry := range source.entries {
			if node := ring.NodeID(index + 1); entry != 0 && node == id {
				report.Position = record.Position{LogEpoch: max(1, source.logEpoch), Entry: entry}
			} else if entry != 0 {
				pulled := wire.PulledLog{Last: ring.SlotCount - 1, Node: node, DiskID: 10*uint64(node) + 1, Entry: entry, LogEpochs: []uint64{1}, HasGaps: source.hasGaps}
				if source.changeLog != nil {
					source.changeLog(&pulled)
				}
				report.Usage.PulledLogs = append(report.Usage.PulledLogs, pulled)
			}
		}
		reports[id] = report
	}
	lost := ring.Range{Voters: []ring.NodeID{1, 2, 3}, Learners: learners, Target: []ring.NodeID{1, 2, 3}}
	for _, id := range learners {
		lost.Voters = removeID(lost.Voters, id)
	}
	return recoverOneRange(t, lost, reports)
}

var (
	earlierEntries, laterEntries = [3]uint64{10, 9, 9}, [3]uint64{50, 50, 50}
	largeSnapshot                = testCopy{entries: earlierEntries, byteCount: 99, hasOtherDisk: true}
	laterDamagedDisk             = testCopy{entries: laterEntries, byteCount: 60, hasOtherDisk: true, hasGaps: true}
)

func TestRecoveryComparesCopiesByTheirPulledLogs(t *testing.T) {
	first, second, both := []ring.NodeID{1}, []ring.NodeID{2}, []ring.NodeID{1, 2}
	for name, test := range map[string]struct {
		learners      []ring.NodeID
		first, second testCopy
		expected      []ring.NodeID
	}{
		"a learner contains a snapshot":     {second, largeSnapshot, testCopy{entries: laterEntries, byteCount: 9}, second},
		"a learner has deleted every key":   {second, largeSnapshot, testCopy{entries: laterEntries}, second},
		"a snapshot contains another":       {nil, largeSnapshot, testCopy{entries: laterEntries, hasOtherDisk: true}, second},
		"a learner has gaps":                {second, largeSnapshot, testCopy{entries: laterEntries, hasGaps: true}, both},
		"a learner lacks the last entry":    {second, largeSnapshot, testCopy{entries: [3]uint64{9, 50, 50}}, both},
		"a learner never followed that log": {second, largeSnapshot, testCopy{entries: [3]uint64{0, 50, 50}}, both},
		"a rolled-back disk has followed a third log further": {
			second, testCopy{entries: [3]uint64{10, 9, 70}, byteCount: 1, hasOtherDisk: true}, testCopy{entries: laterEntries, byteCount: 9}, both,
		},
		"a snapshot reports no position": {second, testCopy{byteCount: 1, hasOtherDisk: true}, testCopy{entries: laterEntries, byteCount: 9}, both},
		"the cursors are those of earlier disks": {
			second, largeSnapshot, testCopy{entries: laterEntries, byteCount: 9, changeLog: func(pulled *wire.PulledLog) { pulled.DiskID += 2 }}, both,
		},
		"the cursors cover part of the range": {
			second, largeSnapshot, testCopy{entries: laterEntries, byteCount: 9, changeLog: func(pulled *wire.PulledLog) { pulled.Last-- }}, both,
		},
		"the later of two learners": {both, testCopy{entries: earlierEntries, byteCount: 99}, testCopy{entries: [3]uint64{0, 50, 50}}, second},
		"two learners that are ahead only in their own logs": {
			both, testCopy{entries: [3]uint64{10, 9, 0}, byteCount: 99}, testCopy{entries: [3]uint64{0, 50, 0}, byteCount: 9}, both,
		},
		"the later of two learners has gaps":      {both, testCopy{entries: earlierEntries}, testCopy{entries: [3]uint64{0, 50, 50}, hasGaps: true}, both},
		"a learner is in its first copy":          {both, testCopy{entries: earlierEntries}, testCopy{entries: [3]uint64{0, 50, 0}, byteCount: 9}, both},
		"a learner contains a full snapshot":      {second, testCopy{entries: earlierEntries, hasOtherDisk: true, isFull: true}, testCopy{entries: laterEntries}, second},
		"a damaged disk exposes a restored voter": {nil, testCopy{entries: earlierEntries, isRestarted: true}, laterDamagedDisk, both},
		"a restarted voter has every entry":       {nil, testCopy{entries: laterEntries, isRestarted: true}, laterDamagedDisk, first},
		"a restarted voter reports no position":   {nil, testCopy{isRestarted: true}, laterDamagedDisk, first},
		"the report of a verified voter is older": {nil, testCopy{entries: earlierEntries}, laterDamagedDisk, first},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, recoverFromCopies(t, test.learners, test.first, test.second).Ring.Ranges[0].Voters)
		})
	}
}

func TestRecoveryNamesTheLossOfAnUnverifiedVoter(t *testing.T) {
	getLoss := func(first, second testCopy) string {
		return recoverFromCopies(t, nil, first, second).LastRecovery.Ranges[0].Loss
	}
	restarted, empty := testCopy{entries: earlierEntries, isRestarted: true}, testCopy{hasOtherDisk: true}
	require.Contains(t, getLoss(restarted, laterDamagedDisk), "every write that this incomplete or outdated copy lacks")
	require.Contains(t, getLoss(restarted, empty), "if it was restored from a copy")
	require.Equal(t, "the last writes, if only the lost voters had saved them", getLoss(testCopy{entries: earlierEntries}, empty))
}

func TestCopiesThatAreEachAheadHaveNoOrder(t *testing.T) {
	first := survivingCopy{node: 1, heldEntries: map[ring.NodeID]uint64{3: 1, 4: 2}}
	require.False(t, first.precedes(survivingCopy{node: 2, heldEntries: map[ring.NodeID]uint64{3: 2, 4: 1}}))
}

func TestDiskWaitOfAnotherEpochCountsOnlyUnderAnOutdatedRing(t *testing.T) {
	report := wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1}, {Epoch: 2}}, DiskWaits: []wire.DiskWait{{Epoch: 1}}}
	d := &draft{inputs: &Inputs{Nodes: map[ring.NodeID]Observation{1: {Report: report}}}}
	for epoch, expected := range map[uint64]bool{1: true, 2: false, 3: true} {
		require.Equal(t, expected, d.isDiskUnverified(1, &ring.Range{Epoch: epoch}), "epoch %d", epoch)
	}
}

func TestRecoveryKeepsWhatOnlyAFullNodeHas(t *testing.T) {
	full := testCopy{entries: earlierEntries, byteCount: 99, isFull: true}
	require.Equal(t, []ring.NodeID{1, 2}, recoverFromCopies(t, []ring.NodeID{1}, full, laterDamagedDisk).Ring.Ranges[0].Voters)
}

// Node 1 has since fetched later keys in a comparison, which its cursors do not show.
func TestRecoveryKeepsWhatAnEarlierLearnerHasFetchedSince(t *testing.T) {
	comparing, later := testCopy{entries: earlierEntries, hasGaps: true}, testCopy{entries: [3]uint64{0, 50, 50}}
	sources := recoverFromCopies(t, []ring.NodeID{1, 2}, comparing, later).Ring.Ranges[0].Voters
	knownissue.Expect(t, "one copy is no source", func(t require.TestingT) { require.Len(t, sources, 2, "one copy is no source") })
}

func TestRecoveryNamesEachCopyThatItOmits(t *testing.T) {
	getLoss := func(recovered *Placement) string { return recovered.LastRecovery.Ranges[0].Loss }
	comparing, later := testCopy{entries: earlierEntries, hasGaps: true}, testCopy{entries: [3]uint64{0, 50, 50}}
	require.Contains(t, getLoss(recoverFromCopies(t, []ring.NodeID{1, 2}, comparing, later)), "the copy on 1 is discarded")
	require.NotContains(t, getLoss(recoverFromCopies(t, []ring.NodeID{2}, largeSnapshot, testCopy{entries: laterEntries})), "discarded", "a contained copy")
	require.NotContains(t, getLoss(recoverFromCopies(t, nil, largeSnapshot, laterDamagedDisk)), "discarded", "a merged copy")

	damaged := map[ring.NodeID]wire.NodeReport{1: {DiskID: 1000, StoredBytes: 9}, 2: {DiskID: 1000, StoredBytes: 7}, 3: {DiskID: 1000, StoredBytes: 8}}
	require.Contains(t, getLoss(recoverOneRange(t, ring.Range{Voters: []ring.NodeID{1, 2, 3}}, damaged)), "the copy on 2 is discarded")
}

func TestRecoveryReplacesTheDownTargetBesideAFullSource(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		next := recoverOneRange(t, ring.Range{Voters: []ring.NodeID{2, 3}, Learners: []ring.NodeID{1}, Target: []ring.NodeID{1, 2, 3}},
			map[ring.NodeID]wire.NodeReport{1: {StoredBytes: 9, IsDiskFull: isFull}, 2: {DiskID: 1000, StoredBytes: 9}, 4: {}, 5: {}})
		require.Equal(t, isFull, next.Members[3].IsReplaced)
	}
}

func TestMergeEndsAlthoughOneVoterFills(t *testing.T) {
	merging, waits := []ring.NodeID{1, 2}, []wire.DiskWait{{Epoch: 1, NeedsSpace: true}}
	for name, test := range map[string]struct {
		waits                       []wire.DiskWait
		isPulled, isLearnerCaughtUp bool
		expected                    []ring.NodeID
	}{
		"the other voter has yet to pull the full one": {waits, false, true, merging},
		"the full voter waits for space":               {waits, true, false, merging[1:]},
		"the full voter still serves":                  {nil, true, false, merging},
		"a learner can take its vote":                  {nil, true, true, merging[1:]},
	} {
		next := advanceMerge(t, wire.NodeReport{IsDiskFull: true, Ranges: []wire.RangeReport{{Epoch: 1}}, DiskWaits: test.waits},
			wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, IsCaughtUp: test.isPulled}}},
			wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, IsCaughtUp: test.isLearnerCaughtUp}}})
		require.Equal(t, test.expected, next.Voters, name)
		require.Contains(t, ListHolders(next), ring.NodeID(1), name)
	}
}

// advanceMerge returns the next step of a merge of nodes 1 and 2, beside the learner 3. reports has those of the three.
func advanceMerge(t *testing.T, reports ...wire.NodeReport) *ring.Range {
	merging, inputs := []ring.NodeID{1, 2}, &Inputs{Nodes: map[ring.NodeID]Observation{}}
	current := &Placement{LastRangeEpoch: 1, Ring: &ring.Ring{
		Ranges: []ring.Range{{Epoch: 1, Voters: merging, Previous: merging, Learners: []ring.NodeID{3}, Target: []ring.NodeID{1, 2, 3}}},
	}}
	for index, report := range reports {
		id := ring.NodeID(index + 1)
		current.Ring.Nodes, inputs.Nodes[id] = append(current.Ring.Nodes, ring.Node{ID: id}), Observation{IsReporting: true, Report: report}
	}
	d := newDraft(current, inputs)
	d.advanceRange(&d.Ring.Ranges[0])
	require.NoError(t, CheckTransition(current.Ring, d.Ring))
	return &d.Ring.Ranges[0]
}

func TestMergeEndsAlthoughBothVotersFill(t *testing.T) {
	full := wire.NodeReport{IsDiskFull: true, Ranges: []wire.RangeReport{{Epoch: 1}}, DiskWaits: []wire.DiskWait{{Epoch: 1, NeedsSpace: true}}}
	next := advanceMerge(t, full, full, wire.NodeReport{Ranges: []wire.RangeReport{{Epoch: 1, IsCaughtUp: true}}})
	knownissue.Expect(t, "the merge waits for space", func(t require.TestingT) { require.Greater(t, next.Epoch, uint64(1), "the merge waits for space") })
}

func TestRecoveryChecksTheLastOfTwoVoters(t *testing.T) {
	restarted, learner := testCopy{entries: earlierEntries, isRestarted: true}, []ring.NodeID{2}
	require.Equal(t, []ring.NodeID{1, 2}, recoverFromCopies(t, learner, restarted, laterDamagedDisk).Ring.Ranges[0].Voters)
	require.Equal(t, learner, recoverFromCopies(t, learner, restarted, testCopy{entries: laterEntries}).Ring.Ranges[0].Voters)
	require.Empty(t, recoverFromCopies(t, learner, restarted, testCopy{entries: earlierEntries}).LastRecovery.Ranges)
}

func TestRecoveryNamesAnUnverifiedVoterWhosePartnerItGivesUp(t *testing.T) {
	unverified := wire.NodeReport{DiskWaits: []wire.DiskWait{{Epoch: 1}}}
	twoVoters := ring.Range{Voters: []ring.NodeID{1, 2}, Target: []ring.NodeID{1, 2, 3}}
	require.Empty(t, recoverOneRange(t, twoVoters, map[ring.NodeID]wire.NodeReport{1: {}, 2: {DiskID: 1000}}).LastRecovery.Ranges)
	require.Len(t, recoverOneRange(t, twoVoters, map[ring.NodeID]wire.NodeReport{1: unverified, 2: {DiskID: 1000}}).LastRecovery.Ranges, 1)

	waiting := recoverOneRange(t, twoVoters, map[ring.NodeID]wire.NodeReport{1: unverified})
	unverified.DiskID = waiting.Ring.FindNode(1).DiskID
	_, reply := DecideRestart(waiting, waiting.Ring, 1, map[ring.NodeID]Observation{1: {IsReporting: true, Address: "1", Report: unverified}}, &wire.Command{IsDryRun: true})
	require.NotEmpty(t, reply.Recovered)
	require.Contains(t, reply.Recovered[0].Loss, "if it was restored from a copy")
}

func TestRecoveryOmitsASnapshotThatPrecedesAGapInTheLog(t *testing.T) {
	for intactEntry, expected := range map[uint64][]ring.NodeID{9: {1, 2}, 10: {2}} {
		damaged := laterDamagedDisk
		damaged.changeLog = func(pulled *wire.PulledLog) { pulled.IntactEntry = intactEntry }
		require.Equal(t, expected, recoverFromCopies(t, nil, largeSnapshot, damaged).Ring.Ranges[0].Voters, "IntactEntry %d", intactEntry)
	}
}

// The damage is in the checkpoint, so no cursor is intact.
func TestRecoveryBesideALaterDamagedDiskRevivesNoKey(t *testing.T) {
	sources := recoverFromCopies(t, nil, largeSnapshot, laterDamagedDisk).Ring.Ranges[0].Voters
	knownissue.Expect(t, "the snapshot's deleted keys are merged", func(t require.TestingT) {
		require.NotContains(t, sources, ring.NodeID(1), "the snapshot's deleted keys are merged")
	})
}

// Node 1 restarted after its snapshot, and the learner got its first cursor only then.
func TestRecoveryBesideANewLearnerRevivesNoKey(t *testing.T) {
	learner := testCopy{entries: laterEntries, changeLog: func(pulled *wire.PulledLog) { pulled.LogEpochs = []uint64{2} }}
	sources := recoverFromCopies(t, []ring.NodeID{2}, largeSnapshot, learner).Ring.Ranges[0].Voters
	knownissue.Expect(t, "the snapshot's deleted keys are merged", func(t require.TestingT) {
		require.NotContains(t, sources, ring.NodeID(1), "the snapshot's deleted keys are merged")
	})
}

func TestCopyEstimateIsTheRangesShareOfTheStore(t *testing.T) {
	const quarter = ring.SlotCount / 4
	holder, other := []ring.NodeID{1}, []ring.NodeID{2}
	before := &ring.Ring{Ranges: []ring.Range{
		{Span: ring.Span{Last: quarter - 1}, Epoch: 1, Voters: holder, Target: holder},
		{Span: ring.Span{First: quarter, Last: 3*quarter - 1}, Epoch: 2, Voters: other, Learners: holder},
		{Span: ring.Span{First: 3 * quarter, Last: ring.SlotCount - 1}, Epoch: 3, Voters: other},
	}}
	estimateBytes := func(index int, ranges ...wire.RangeReport) float64 {
		d := &draft{inputs: &Inputs{Nodes: map[ring.NodeID]Observation{1: {Report: wire.NodeReport{StoredBytes: 900, Ranges: ranges}}}}}
		return d.estimateCopyBytes(1, &before.Ranges[index], before)
	}
	require.EqualValues(t, 300, estimateBytes(0))
	require.EqualValues(t, 600, estimateBytes(1, wire.RangeReport{Epoch: 1, StoredBytes: 7}))
	require.EqualValues(t, 7, estimateBytes(0, wire.RangeReport{Epoch: 1, StoredBytes: 7}))
}

// Node 1 was restored to entry 10 of log epoch 1, and then started in epoch 3. The learner has followed it through epoch 2 of the lost history.
func TestRecoveryKeepsWritesThatFollowedAnUndetectedRollback(t *testing.T) {
	learner := testCopy{entries: laterEntries, byteCount: 999, changeLog: func(pulled *wire.PulledLog) { pulled.LogEpochs = []uint64{1, 2} }}
	snapshotEnd, both := record.Position{LogEpoch: 1, Entry: 10}, []ring.NodeID{1, 2}
	for name, test := range map[string]struct {
		end            record.Position
		startPositions []record.Position
		expected       []ring.NodeID
	}{
		"writes":                 {record.Position{LogEpoch: 3, Entry: 20}, []record.Position{snapshotEnd}, both},
		"writes and a restart":   {record.Position{LogEpoch: 4, Entry: 20}, []record.Position{{LogEpoch: 3, Entry: 20}}, both},
		"no write":               {record.Position{LogEpoch: 3, Entry: 10}, []record.Position{snapshotEnd}, both[1:]},
		"no write and a restart": {record.Position{LogEpoch: 4, Entry: 10}, []record.Position{snapshotEnd, {LogEpoch: 3, Entry: 10}}, both[1:]},
		"a snapshot of epoch 2":  {record.Position{LogEpoch: 3, Entry: 20}, []record.Position{{LogEpoch: 2, Entry: 20}}, both[1:]},
	} {
		restored := testCopy{entries: [3]uint64{test.end.Entry, 9, 20}, byteCount: 99, hasOtherDisk: true, logEpoch: test.end.LogEpoch, startPositions: test.startPositions}
		require.Equal(t, test.expected, recoverFromCopies(t, both[1:], restored, learner).Ring.Ranges[0].Voters, name)
	}
}

// buildBounds returns those of a learner that has stored no change since entry of the log of source.
func buildBounds(source ring.NodeID, entry uint64) []wire.PulledLog {
	return []wire.PulledLog{{Last: ring.SlotCount - 1, Node: source, DiskID: 10*uint64(source) + 1, Entry: entry, LogEpochs: []uint64{1}}}
}

func TestRecoveryOmitsALearnerWhoseBoundAnotherCopyHasPassed(t *testing.T) {
	first, second, both := []ring.NodeID{1}, []ring.NodeID{2}, []ring.NodeID{1, 2}
	learner, damaged := testCopy{entries: [3]uint64{0, 50, 50}, byteCount: 9}, laterDamagedDisk
	damaged.changeLog = func(pulled *wire.PulledLog) { pulled.IntactEntry = 30 }
	for name, test := range map[string]struct {
		other       testCopy
		source      ring.NodeID
		entry       uint64
		changeBound func(*wire.PulledLog)
		expected    []ring.NodeID
	}{
		"a learner has passed it":             {learner, 3, 49, nil, second},
		"a learner has only reached it":       {learner, 3, 50, nil, both},
		"a learner never followed that log":   {testCopy{entries: [3]uint64{50, 50, 0}}, 3, 9, nil, both},
		"it is in another log epoch":          {learner, 3, 49, func(bound *wire.PulledLog) { bound.LogEpochs[0] = 7 }, both},
		"it is in the log of an earlier disk": {learner, 3, 49, func(bound *wire.PulledLog) { bound.DiskID += 2 }, both},
		"it covers part of the range":         {learner, 3, 49, func(bound *wire.PulledLog) { bound.Last-- }, both},
		"a cursor had passed it before a gap": {damaged, 3, 29, nil, second},
		"a cursor passed it only after a gap": {damaged, 3, 31, nil, both},
		"its source is the damaged copy":      {damaged, 2, 9, nil, both},
	} {
		stale, learners := testCopy{entries: [3]uint64{70, 0, 0}, byteCount: 99, bounds: buildBounds(test.source, test.entry)}, both
		if test.changeBound != nil {
			test.changeBound(&stale.bounds[0])
		}
		if test.other.hasOtherDisk {
			learners = first
		}
		require.Equal(t, test.expected, recoverFromCopies(t, learners, stale, test.other).Ring.Ranges[0].Voters, name)
	}
}

// Node 1 stopped while it stored changes, so it has no bound.
func TestRecoveryBesideACopyThatStoppedUnderLoadRevivesNoKey(t *testing.T) {
	damaged := laterDamagedDisk
	damaged.entries[0], damaged.changeLog = 8, func(pulled *wire.PulledLog) { pulled.IntactEntry = min(pulled.Entry, 40) }
	besideDamage := recoverFromCopies(t, []ring.NodeID{1}, testCopy{entries: earlierEntries}, damaged)
	besideLearner := recoverFromCopies(t, []ring.NodeID{1, 2}, testCopy{entries: [3]uint64{10, 0, 0}, byteCount: 9}, testCopy{entries: [3]uint64{0, 50, 50}})
	sources := slices.Concat(besideDamage.Ring.Ranges[0].Voters, besideLearner.Ring.Ranges[0].Voters)
	knownissue.Expect(t, "the stale copy's deleted keys are merged", func(t require.TestingT) {
		require.NotContains(t, sources, ring.NodeID(1), "the stale copy's deleted keys are merged")
	})
}
