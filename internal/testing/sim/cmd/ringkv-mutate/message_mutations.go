package main

const (
	updaterFile = "client/conditional/updater.go"
	callLogFile = "client/conditional/call_log.go"
	listerFile  = "node/replica/paxos/listing/listing.go"
	outboxFile  = "client/inbox/outbox.go"
)

// messageMutations each break one rule of conditional writes, or of messages.
var messageMutations = []mutation{
	disableCondition("update-ignores-the-log", "client/conditional/attempt.go", "log.hasEntry(logEntry{clientID, a.generation})"),
	disableCondition("update-is-always-repeated", updaterFile, "found == verdictApplied"),
	newMutation("update-is-repeated-after-a-delete", callLogFile, "getLastWriteGeneration(&newest.Header) + 1", "0"),
	newMutation("update-is-repeated-after-a-purge", callLogFile, "callLog{completeSince: floor}", "callLog{}"),
	newMutation("update-trusts-a-pending-record", updaterFile, "!hasPromise || reply.IsSaved ||", "true ||"),
	newMutation("update-leaves-an-attempt-alive", updaterFile, "decided.writeCount > 0 || !isSettled", "decided.writeCount > 0"),
	newMutation("update-forgets-a-cancelled-attempt", "client/writer/proposal.go", "p.mayBeAppended = p.mayBeAppended || q.batch.isUncertain()\n", "\n"),
	disableCondition("update-replaces-an-owned-record", "client/conditional/attempt.go", `a.item.Owner != ""`),

	newMutation("ack-leaves-no-receipt", "client/inbox/format.go", "message.kind == kindTransfer {", "true {"),
	newMutation("failed-commit-blocks-no-key", "client/writer/commit.go", "if c.blocksKeys {", "if false {"),
	skipStatement("refused-commit-blocks-no-key", "client/inbox/commit.go", "m.config.Writer.BlockKeys(refused.Writes)"),
	skipStatement("queued-write-is-not-blocked", "client/writer/blocked_keys.go", "w.markBlocked(key, sequence)"),
	newMutation("transfer-ignores-its-marker", outboxFile, ", Condition: writer.IfAbsent}", "}"),
	newMutation("outbox-drops-an-uncertain-entry", outboxFile, "case errors.Is(err, writer.ErrOutcomeUnknown):", "case false:"),
	disableCondition("fence-ignores-a-promise-of-the-outbox", listerFile, "l.store.HasOpenOutboxPromise(state.Span)").caughtBy("TestOutboxOmitsNoLateEntry"),
	newMutation("fence-ignores-a-key-of-the-outbox", listerFile, "state.canVote() && !hasKey", "state.canVote() && (hasKey || true)").caughtBy("TestOutboxHasTheEntries"),
	newMutation("fence-answers-for-an-adopted-outbox", "client/writer/listing/listing.go", "len(l.owners) == 1 &&", "true &&").caughtBy("TestOutboxHasTheEntries"),
	disableCondition("round-ignores-a-saved-outbox-key", "node/replica/paxos/listing/open_fences.go", "l.hasSavedOutboxKey(writer.Name)").caughtBy("TestLeaderFencesOmitNoSaved"),
	newMutation("round-ignores-a-pending-outbox-key", "node/replica/paxos/listing/open_fences.go", "hasPendingEntry[writer.Name]", "hasPendingEntry == nil").caughtBy("TestLeaderFencesOmitNoPending"),
	newMutation("round-ignores-a-promise-of-the-outbox", "node/replica/paxos/listing/open_fences.go", "!l.mayAwaitPromise(state, record.OutboxPrefix)", "true").caughtBy("TestLeaderFencesOmitNoLate"),
	newMutation("round-needs-no-quorum", "controller/writers/open_fences.go", "return round.isFenced[id]", "return true").caughtBy("TestLeaderFencesNeedAQuorum"),
	newMutation("marker-is-deleted-first", outboxFile, "func (t *transfer) deleteEntry() {\n", "func (t *transfer) deleteEntry() {\nt.entryKey, t.markerKey = max(t.entryKey, t.markerKey), min(t.entryKey, t.markerKey)\n"),
	disableCondition("adoption-ends-a-loss", ownershipRuleFile, "!newest.IsVacant() && c.Condition != IfAbsent && c.HasLostKey(&reply.Newest)"),
}
