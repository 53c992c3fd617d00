package main

const (
	captureFile   = "node/cut/capture.go"
	changeSetFile = "node/cut/change_set.go"
	markerFile    = "node/cut/marker.go"
	networkFile   = "testing/sim/simnet/connection.go"
	sentMarker    = "marker: e.process.cutClock.GetMarker()"
)

// omitMarkers makes the processes whose addresses start with initial send no cut number.
func omitMarkers(name, initial string) mutation {
	return newMutation(name, networkFile, sentMarker, "marker: map[bool]*wire.Marker{true: e.process.cutClock.GetMarker()}[e.localAddress[0] != '"+initial+"']")
}

// archiveMutations each omit one rule of the archive's cuts. Those that backups share are in mutations.
var archiveMutations = []mutation{
	// Markers.
	omitMarkers("archive-node-sends-no-marker", "n"),
	omitMarkers("archive-client-sends-no-marker", "c"),
	omitMarkers("archive-relay-sends-no-marker", "r"),
	newMutation("archive-restart-forgets-the-number", "node/cut.go", "clock.Raise(marker)", "_ = marker"),
	newMutation("archive-retry-reuses-the-number", "node/cut/archive.go",
		"Counter: max(last.Counter, clock.GetNumber().Counter) + 1, Nonce: c.config.Loop.Random().Uint64()", "Counter: last.Counter + 1, Nonce: last.Counter + 1"),
	disableCondition("archive-cuts-a-held-cluster", markerFile, "current.Recovery.IsHeld"),

	// Validity.
	newMutation("archive-reads-one-voter", "node/cut/pair.go", "askVoter(voters[1], request.Selection", "askVoter(voters[map[bool]int{true: 1}[request.Selection == wire.SelectAll]], request.Selection"),
	skipStatement("archive-lists-no-pending-key", "node/cut/series.go", "s.pendingKeys.addKey(ring.HashKey(key), key)"),
	skipStatement("archive-waits-for-no-pending-record", captureFile, "reply.InvalidSlots = append(reply.InvalidSlots, ring.HashKey(key))"),
	disableCondition("archive-any-generation-settles", captureFile, "saved.Generation != pending.Generation"),
	disableCondition("archive-ignores-a-broken-cycle", captureFile, "isIntent && c.snapshot.FindRecord(slot, pending.Chain.NextKey).Version.Compare(pending.Chain.NextVersion) < 0"),
	newMutation("archive-reads-an-invalid-slot", "node/cut/quorum.go", "!isInvalid &&", "(!isInvalid || true) &&"),

	// Change sets.
	disableCondition("archive-skips-the-second-lookup", "node/cut/pair.go", "request.Selection == wire.SelectChanged && len(added) > 0"),
	newMutation("archive-ignores-a-saved-mark", "node/storage/mutation.go",
		"s.observer != nil && change", "s.observer != nil && (change.Kind != wal.OperationSaved || len(s.snapshots) > 0) && change"),
	newMutation("archive-omits-a-purged-key", "node/cut/page_lookup.go", "!next.isKnown || header", "!next.isKnown && !header.Version.IsZero() || header"),
	newMutation("archive-trusts-a-new-change-set", changeSetFile, "start.Compare(since) <= 0 && ", "(start.Compare(since) <= 0 || true) && "),
	skipStatement("archive-trusts-a-returning-voter", "node/node.go", "n.cut.HandleRing(n.ring.IsAdmitted(n.id, diskID))"),
	newMutation("archive-drops-unpublished-changes", markerFile, "a.changes.dropPublished(command.Since)", "a.changes.dropPublished(a.number); a.changes.published = command.Since"),
	newMutation("export-drops-changes-of-a-missed-cut", "node/cut/exports.go", "case command.Since == export.number:", "default:"),
	newMutation("export-continues-after-unread-changes", "node/cut/plan.go", "len(changed) == 0 {", "len(changed) >= 0 {"),
	disableCondition("archive-resync-keeps-a-wrong-ttl", "node/cut/difference.go", "current.IsLive() && current.Expiry.TTL > 0"),
	newMutation("archive-resync-misses-a-delete", "node/cut/difference.go",
		"differing, archived = append(differing, record.Record{Key: archived[0].Key}), archived[1:]", "archived = archived[1:]"),
}
