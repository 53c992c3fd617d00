package main

// commitMutations break the rules of journal/atomic-commits.md.
var commitMutations = []mutation{
	disableCondition("commit-ignores-promise", "replica/paxos/commit.go", "intent.Version.Generation < held.Promise"),
	newMutation("commit-accepted-without-previous", "replica/paxos/commit.go", "if !hasPrevious ||", "if false && !hasPrevious ||"),
	newMutation("commit-members-saved-one-by-one", "replica/role/groups.go", "!pending.IsIntent() || link.NextKey == key", "true"),
	disableCondition("commit-gap-keeps-slot-consistent", "replica/role/groups.go", "link.Previous != previous"),
	newMutation("commit-copy-keeps-slot-consistent", "replica/role/groups.go", "r.markInconsistent(slot)\n\t\tr.publishGrouped(slot, saved.Key)", "r.publishGrouped(slot, saved.Key)"),
	newMutation("commit-intent-recovered-alone", "replica/paxos/commit_recovery.go", "if !first.IsIntent() {", "if true {"),
	newMutation("commit-completed-without-a-member", "replica/paxos/commit_recovery.go", "r.abortCommit(intents, link.NextKey)", "r.rewriteAsSaved(intents)"),
	disableCondition("commit-proof-is-ignored", "replica/paxos/commit_recovery.go", "next.newest.ProvesCommit(link.NextVersion)"),
	newMutation("commit-aborted-without-witness", "replica/paxos/commit_recovery.go", "r.voter.rewriteRecord(r.state, witness, done)", "done(wire.StatusOK)"),
	newMutation("commit-copy-forgets-original", "record/recovery.go", "return h.Version.GetCopyVersion(generation)", "return Version{Generation: generation, Counter: 1}"),
	newMutation("commit-phase-one-skips-confirmation", "replica/paxos/confirm.go", "case !newest.Grouped:", "case true:"),
	newMutation("commit-voter-awaits-purged-tombstone", "replica/paxos/confirm.go", "received.Record.Header, true,", "received.Record.Header, false,"),
	newMutation("commit-phase-one-returns-intent", "replica/paxos/confirm.go", "!newest.Grouped && (!needsSaved || newest.Version.IsZero())", "!needsSaved || newest.Version.IsZero()"),
	{"commit-proof-is-purged", []replacement{
		{"replica/antientropy/purge.go", "limit.barrierEntry != 0 && state.getConfirmedEntry() >= limit.barrierEntry", "true"},
		{"replica/antientropy/stream.go", "Held: s.settledCursor", "Held: s.heldCursor"},
	}},
	newMutation("commit-flag-is-not-inherited", "writer/ownership.go", "= newest.Grouped, newest.Version", "= false, newest.Version"),
	disableCondition("commit-is-repeated-blindly", "writer/commit.go", "!c.isUnapplied"),
	disableCondition("commit-fed-from-inconsistent-slot", "feed/groups.go", "!f.replica.IsSlotConsistent(next.slot)"),
	newMutation("commit-read-from-inconsistent-slot", "feed/groups.go", "if !request.IsAtomic || !slices", "if true || !slices"),
	disableCondition("commit-watermark-passes-group", "feed/stream.go", "s.groups.hasChange"),
	newMutation("commit-published-during-reconcile", "view/groups.go", "return p.phase == phaseFollowing && !slices", "return true || !slices"),
	newMutation("commit-overlaid-without-previous", "view/groups.go", "held == saved.Link.Previous ||", "true ||"),
	newMutation("commit-overlaid-by-plain-read", "view/get.go", " && !v.mayFollowCommit(saved)", ""),
	newMutation("commit-pause-waits-for-a-stuck-range", "cut/pause.go", "c.startRound(links, decided)", "next()"),
	newMutation("commit-intent-is-exported", "cut/participant.go", "omitRanges(p.listVotedRanges(), p.host.ListIntents())", "p.listVotedRanges()"),
}
