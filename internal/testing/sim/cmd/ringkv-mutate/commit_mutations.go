package main

// commitMutations break the rules of journal/decisions/atomic-commits.md.
var commitMutations = []mutation{
	disableCondition("commit-ignores-promise", "node/replica/paxos/register/intents.go", "intent.Version.Generation < held.Promise"),
	newMutation("commit-accepted-without-previous", "node/replica/paxos/register/intents.go", "if !hasPrevious ||", "if false && !hasPrevious ||"),
	newMutation("commit-members-saved-one-by-one", "node/replica/role/groups.go", "!pending.IsIntent() || chain.NextKey == key", "true"),
	disableCondition("commit-gap-keeps-slot-consistent", "node/replica/role/groups.go", "chain.Previous != previous"),
	newMutation("commit-copy-keeps-slot-consistent", "node/replica/role/groups.go", "r.markInconsistent(slot)\n\t\tr.publishTransactional(slot, saved.Key)", "r.publishTransactional(slot, saved.Key)"),
	newMutation("commit-intent-recovered-alone", "node/replica/paxos/transaction/recovery.go", "if !first.IsIntent() {", "if true {"),
	newMutation("commit-completed-without-a-member", "node/replica/paxos/transaction/recovery.go", "r.abortCommit(intents, chain.NextKey)", "r.rewriteAsSaved(intents)"),
	disableCondition("commit-proof-is-ignored", "node/replica/paxos/transaction/recovery.go", "next.Newest.ProvesCommit(chain.NextVersion)"),
	newMutation("commit-aborted-without-witness", "node/replica/paxos/transaction/recovery.go", "r.Proposer.ProposeOwnRecord(r.state, witness, done)", "done(wire.StatusOK)"),
	newMutation("commit-copy-forgets-original", "protocol/record/recovery.go", "return h.Version.GetCopyVersion(generation)", "return Version{Generation: generation, Counter: 1}"),
	newMutation("commit-phase-one-skips-confirmation", "node/replica/paxos/proposer/promises.go", "case !newest.Transactional:", "case true:"),
	newMutation("commit-voter-awaits-purged-tombstone", "node/replica/paxos/acceptor/vote.go", "received.Record.Header, true,", "received.Record.Header, false,"),
	newMutation("commit-phase-one-returns-intent", "node/replica/paxos/proposer/promises.go", "!newest.Transactional && (!needsSaved || newest.Version.IsZero())", "!needsSaved || newest.Version.IsZero()"),
	{name: "commit-proof-is-purged", replacements: []replacement{
		{"node/replica/antientropy/purge.go", "limit.barrierEntry != 0 && state.getConfirmedEntry() >= limit.barrierEntry", "true"},
		{"node/replica/antientropy/stream.go", "Held: s.settledCursor", "Held: s.heldCursor"},
	}},
	newMutation("commit-flag-is-not-inherited", prepareFile, "lineage, newest.Transactional)", "lineage, false)"),
	disableCondition("commit-is-repeated-blindly", "client/writer/commit.go", "!c.isUnapplied"),
	disableCondition("commit-fed-from-inconsistent-slot", "node/feed/groups.go", "!f.replica.IsSlotConsistent(next.slot)"),
	newMutation("commit-read-from-inconsistent-slot", "node/feed/groups.go", "if !request.IsAtomic || !slices", "if true || !slices"),
	disableCondition("commit-watermark-passes-group", "node/feed/stream.go", "s.groups.hasChange"),
	newMutation("commit-published-during-reconcile", "client/view/publisher.go", "return !b.partition.reconciler.isDone() ||", "return false &&"),
	skipStatement("commit-lacks-its-first-parts", "client/view/whole_slots.go", "b.stageParts()"),
	skipStatement("commit-whole-slot-keeps-omitted-keys", "client/view/whole_slots.go", "b.stageAbsentSlot(slot)"),
	skipStatement("commit-past-the-limit-is-dropped", "node/feed/whole_slots.go", "q.markWhole(target)"),
	newMutation("commit-overlaid-without-previous", "client/view/overlays.go", "held == saved.Chain.Previous ||", "true ||"),
	newMutation("commit-overlaid-by-plain-read", "client/view/read_order.go", " && !v.overlays.mayFollowCommit(saved)", ""),
}
