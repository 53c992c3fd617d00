package main

const (
	extentsFile    = "node/storage/index/extents.go"
	viewDeltasFile = "client/view/table/delta.go"
)

// deltaMutations each break one rule of delta records. Their seeds run with -deltas.
var deltaMutations = []mutation{
	// Storage.
	newMutation("delta-store-takes-any-anchor", extentsFile, "held.GetOfferedAnchor() == header.Anchor && held.Compressed == header.Compressed", "held != nil"),
	newMutation("delta-store-frees-a-shared-anchor", extentsFile, "value.AnchorLocation == target.Location && header.Anchor.Length == target.Length", "false"),
	disableCondition("delta-cleaner-leaves-references-to-an-anchor", extentsFile, "value.GetAnchor(header).Extent == source"),
	newMutation("delta-log-omits-the-anchor", "node/storage/wal/operation.go", "uint64(value.AnchorLocation))", "uint64(value.Location))"),
	newMutation("delta-snapshot-pins-no-anchor", "node/storage/pinned_values.go", "reference.Location, reference.AnchorLocation", "reference.Location"),
	newMutation("delta-read-omits-the-anchor", "node/storage/read.go", "if !held.header.IsDelta() ||", "if true ||"),
	// Voters and writers.
	disableCondition("delta-origin-assumes-the-anchor", "node/replica/paxos/origin/write.go", "!o.registers.CanAppend(state.Range, &lookup, written)"),
	newMutation("delta-voter-accepts-without-the-anchor", "node/replica/paxos/acceptor/vote.go", "if !a.registers.CanAppend(state, &lookup, proposed) {",
		"if !a.registers.CanAppend(state, &lookup, proposed) {\na.acceptRecord(vote, state, received, originLogEpoch, register.Appended{})"),
	disableCondition("delta-origin-assumes-a-commits-anchors", "node/replica/paxos/origin/commit.go", "!o.registers.CanAppendIntents(state.Range, &proposed)"),
	newMutation("delta-voter-assumes-a-commits-anchors", "node/replica/paxos/acceptor/vote.go", " && a.registers.CanAppendIntents(state, received)", ""),
	disableCondition("delta-anchor-checked-before-the-predecessor", "node/replica/paxos/register/register.go", "proposed.Chain != nil"),
	newMutation("delta-retry-omits-the-anchor", batchFile, "status == wire.StatusAnchorMissing || status == wire.StatusUnknown", "false"),
	newMutation("delta-acquisition-drops-the-anchor", batchFile, "b.record.Anchor = newest.Anchor", "b.record.Anchor = (record.Anchor{})"),
	{name: "writer-opens-during-an-upgrade", testPattern: "TestOpenWaitsUntilTheUpgradeIsInEffect", replacements: []replacement{
		{"client/writer/epoch/open.go", "case r.isUpgradeUnfinished():", "case r == nil:"},
	}},
	// Views.
	newMutation("delta-view-ignores-a-missing-anchor", "client/view/apply.go", "return a.receiveRecord(saved, wire.ValueOmitted, keyTag)", "return nil"),
	{name: "delta-view-applies-a-delta-to-any-value", replacements: []replacement{
		{viewDeltasFile, "held.getAnchorVersion() != saved.Anchor.Version", "!held.IsFound()"},
		{"protocol/delta/delta.go", "checksum != p.checksum {", "checksum != p.checksum && false {"},
	}},
	newMutation("delta-mirror-drops-the-anchor", "client/view/table/stored.go", "anchor.Version, anchor.Length = e.getTrailerHeader()", "anchor.Version, _ = e.getTrailerHeader()"),
}
