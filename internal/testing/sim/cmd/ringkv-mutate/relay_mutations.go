package main

const (
	relayCacheFile  = "relay/cache.go"
	relayGateFile   = "relay/gate.go"
	relayStreamFile = "relay/stream.go"
	mirrorFile      = "client/view/mirror.go"
)

// relayMutations each break one rule of relays. Their seeds run with -relays.
var relayMutations = []mutation{
	// Lag.
	newMutation("relay-reports-its-own-clock", relayCacheFile, "return c.mirror.GetWatermark(slot)", "return c.loop.Now(), true"),
	newMutation("relay-skips-barriers", relayStreamFile, "isBehind := watermark <= next.arrivalTime &&", "isBehind := false &&"),
	newMutation("relay-shares-the-newest-watermark", relayCacheFile, "barrier.Start = min(barrier.Start, watermark)", "barrier.Start = newest"),
	newMutation("relay-shares-a-watermark-with-a-lagging-range", relayCacheFile, "barrier.HasExceptions = true", "barrier.HasExceptions = false").
		caughtBy("TestAHeartbeatOfARelayListsOnlyTheRangesThatLag"),
	newMutation("relay-shares-a-watermark-with-a-backlog", "node/feed/shared_watermark.go", "s.getWatermark() >= f.sharedBarrier.Start", "s.barrierStart >= f.sharedBarrier.Start").
		caughtBy("TestTheSharedWatermarkOmitsAStreamWithABacklog"),
	newMutation("relay-client-shares-a-watermark-with-a-listed-stream", "client/view/source.go", "p.lastBatchNumber != s.batchCount && ", "").
		caughtBy("TestTheSharedWatermarkOmitsAStreamWithABacklog"),
	// Loads.
	newMutation("relay-serves-an-incomplete-prefix", mirrorFile, "return !m.findPartition(slot).listings", "return true || !m.findPartition(slot).listings"),
	newMutation("relay-takes-an-unloaded-key-for-absent", mirrorFile, "m.view.findPartition(found.Tag).listings.HasReached(key, prefix.PhaseComplete)", "m.view.findPartition(found.Tag).listings.HasReached(key, prefix.PhaseComplete) || true"),
	newMutation("relay-evicts-a-watched-key", relayCacheFile, "case watch.streamCount > 0:", "case false:"),
	// Cursors.
	skipStatement("relay-keeps-a-cursor-past-a-dropped-watch", relayCacheFile, "c.discardThrough(c.watches[target].releasedEntry)").
		caughtBy("TestARelayRefusesACursorFromBeforeAWatchThatItHasDropped"),
	disableCondition("relay-client-keeps-the-cursor-of-another-relay", "client/view/source.go", "lost.id == session.RelayID"),
	// Changes.
	newMutation("relay-replays-from-the-release-of-a-request", relayStreamFile, "message.ReplayAge+g.loop.Now()-next.arrivalTime", "message.ReplayAge").
		caughtBy("TestARelayReplaysMissedChanges"),
	newMutation("relay-splits-commits", relayGateFile, "g.feed.HandleTransactionalSaved(slot, key)", "g.feed.HandleSavedDelta(slot, key, 0, keptAnchor)"),
	newMutation("relay-drops-the-flag-of-a-commit", mirrorFile, "found.GetState().WasTransactional = isTransactional", "found.GetState().WasTransactional = false"),
	newMutation("relay-serves-an-earlier-incarnation", relayGateFile, "if isNewIncarnation {", "if previous == nil {"),
}
