package main

const (
	lineageFile       = "protocol/record/lineage.go"
	ownershipRuleFile = "client/writer/ownership/rule.go"
	unansweredFile    = "client/writer/ownership/unanswered.go"
	batchFile         = "client/writer/batch.go"
	prepareFile       = "client/writer/prepare.go"
	forceFile         = "node/replica/paxos/origin/forced_acquisition.go"
)

// ownershipMutations each break one clause of the ownership contract.
var ownershipMutations = []mutation{
	// The former owners in the record.
	newMutation("former-owner-is-never-refused", lineageFile, "return hash != 0 && (mayBeDropped", "return false && hash != 0 && (mayBeDropped"),
	newMutation("tombstone-has-no-retention", "node/storage/expiry.go", "s.getUptime() + s.config.TombstoneRetention", "s.getUptime() + 1"),
	newMutation("expiry-drops-former-owners", "protocol/record/expiry.go", "Ending{h.GetExpiryID(), h.Lineage.FormerOwners}", "Ending{ExpiryID: h.GetExpiryID()}"),
	newMutation("create-drops-former-owners", lineageFile, "former != 0 && former != taker", "!h.IsVacant() && former != 0 && former != taker"),
	newMutation("former-owner-replaces-the-others", lineageFile, "former != 0 && former != taker", "(holder == 0 || holder == taker || former == holder) && former != 0 && former != taker"),
	newMutation("overflow-refuses-no-dropped-name", lineageFile, "mayBeDropped := marker != 0", "mayBeDropped := false && marker != 0"),
	newMutation("overflow-refuses-the-last-holder", lineageFile, " && marker != newOverflowMarker(hash)", ""),
	newMutation("acquisition-keeps-its-name-listed", lineageFile, "former != 0 && former != taker", "former != 0"),
	disableCondition("import-is-a-former-owner", lineageFile, "strings.HasPrefix(name, ImportWriterPrefix)"),
	skipStatement("release-names-no-author", batchFile, "b.record.Lineage.Author = record.HashName(identity.Name)"),
	newMutation("adoption-is-no-loss", prepareFile, "call.GetFormerOwners(newest)", "call.GetFormerOwners(new(w.adoptions.ResolveOwner(*newest)))"),
	newMutation("aborted-commit-drops-former-owners", "node/replica/paxos/transaction/recovery.go", "isBehind || saved.Version.IsZero()", "isBehind || saved.IsVacant()"),
	// The writer's rule.
	disableCondition("old-call-creates-a-key", ownershipRuleFile, "c.Condition != IfAbsent && c.IsTooOld"),
	newMutation("write-is-repeated-after-its-ttl", unansweredFile, "c.Age < ComputeEarliestExpiry(0, sent.Expiry.TTL)", "true"),
	{name: "write-is-repeated-over-an-adopted-record", testPattern: "TestUnansweredPutIsNotRepeatedOverAnAdoptedRecordThatOmitsItsName", replacements: []replacement{
		{ownershipRuleFile, "reply.Newest.Owner.Name == c.Writer.Name ||", "true ||"},
	}},
	newMutation("cache-proves-no-loss", ownershipRuleFile, " && c.HasCachedLoss", " && false"),
	newMutation("provisional-resumption-ends-a-loss", ownershipRuleFile, "keepsLoss := c.IsProvisional ||", "keepsLoss :="),
	newMutation("test-of-absence-ends-a-loss", ownershipRuleFile, "c.IsProvisional || c.Condition == IfAbsent &&", "c.IsProvisional || false &&"),
	skipStatement("refusal-is-not-cached", "client/writer/refusal.go", "key.setUpdateOnlyUntil(ownership.Forever)"),
	newMutation("expired-key-is-refused", "client/writer/keys.go", "return ownership.ComputeEarliestExpiry(operation.submittedAt, operation.Timer.TTL)", "return ownership.Forever"),
	disableCondition("cached-generation-skips-a-condition", prepareFile, "!q.head.Condition.IsMet(q.key.isLive)"),
	skipStatement("handler-skips-a-condition", "client/writer/writer.go", "key.queue.startNextBatch(true)"),
	newMutation("unanswered-adoption-is-refused", "client/writer/operation.go", "o.Kind == KindResume && o.Effect < ownership.EffectNewOwner", "o.Kind == KindResume && o.Effect <= ownership.EffectEndsLoss"),
	newMutation("unanswered-acquisition-is-refused", "client/writer/operation.go", "o.Kind == KindResume && o.Effect < ownership.EffectNewOwner", "o.Kind == KindAcquire || o.Kind == KindResume && o.Effect < ownership.EffectNewOwner"),
	{name: "internal-read-ends-a-loss", testPattern: "TestInternalResumptionEndsNoLoss", replacements: []replacement{{ownershipRuleFile, "return !c.IsInternal", "return true"}}},
	// Listings.
	disableCondition("listing-ignores-open-promises", "node/replica/paxos/listing/listing.go", `request.StartKey == ""`),
	disableCondition("open-promise-is-purged", "node/storage/index/purge.go", "state.HasOpenPromise()"),
	newMutation("floor-hides-a-pulled-promise", "node/replica/antientropy/merge.go", "max(source.Promise, held.Promise+1)", "source.Promise"),
	// Forced acquisitions at an origin.
	{name: "origin-takes-a-key-in-any-generation", replacements: []replacement{
		{forceFile, "held.Saved.GetOriginalGeneration() > member.Generation", "false"},
		{forceFile, "newest.GetOriginalGeneration() != member.Generation", "false"},
	}},
	disableCondition("origin-checks-only-its-saved-generation", forceFile, "newest.GetOriginalGeneration() != member.Generation"),
	disableCondition("origin-ignores-the-lease", forceFile, "newest.IsEphemeral && !a.request.HasLease"),
	newMutation("origin-lists-no-former-owner", forceFile, "newest.GetNextFormerOwners(a.request.Writer.Name)", "newest.Lineage.FormerOwners"),
	newMutation("acquisition-at-origin-is-never-unknown", "client/writer/force.go", "q.batch.countSend()", "uint64(0)"),
}
