package main

// replacement changes the one occurrence of original in a file under internal/.
type replacement struct {
	file, original, mutated string
}

// mutation is one deliberate bug.
type mutation struct {
	name         string
	replacements []replacement
	// testPattern, if set, selects the directed tests that must catch the bug. No seed runs then.
	testPattern string
}

func (m mutation) caughtBy(testPattern string) mutation {
	m.testPattern = testPattern
	return m
}

func newMutation(name, file, original, mutated string) mutation {
	return mutation{name: name, replacements: []replacement{{file, original, mutated}}}
}

// disableCondition makes a boolean expression false, and keeps its variables in use.
func disableCondition(name, file, condition string) mutation {
	return newMutation(name, file, condition, "false && ("+condition+")")
}

// skipStatement keeps a statement from running.
func skipStatement(name, file, statement string) mutation {
	return newMutation(name, file, statement, "if false {\n"+statement+"\n}")
}

var mutations = []mutation{
	// The lifetimes of buffers.
	newMutation("stage-keeps-borrowed-value", "node/replica/paxos/staging/link.go", "s.buffers.AppendBytes(nil, staged.Value)", "staged.Value"),
	newMutation("puller-trusts-assumed-runs", "node/replica/antientropy/open_runs.go", "held.Contains(run.LogEpoch, run.LastID)", "true"),
	newMutation("queue-keeps-borrowed-request", "node/replica/admission/admission.go", "c.values.AppendBytes(nil, borrowed.Record.Value)", "borrowed.Record.Value"),
	newMutation("origin-keeps-borrowed-commit", "node/replica/paxos/origin/write.go", "(connection, wire.Retain(request))", "(connection, request)"),
	skipStatement("origin-stages-borrowed-value", "node/replica/paxos/staging/staging.go", "request.Record.Value = s.buffers.AppendBytes(nil, request.Record.Value)"),
	// The write path.
	newMutation("origin-acknowledges-before-sync", "node/replica/paxos/proposer/votes.go", "p.acceptedCount > 0 && p.ID <= pr.durableID", "p.acceptedCount > 0"),
	newMutation("voter-accepts-before-sync", "node/replica/paxos/neighbors.go", "v.node.Store.Sync(v.syncCallback)", "v.node.Loop.Defer(v.syncCallback)"),
	newMutation("rejection-counts-as-acceptance", "node/replica/paxos/proposer/votes.go", "case vote.IsAccepted:", "case true:"),
	disableCondition("voter-ignores-promise", "node/replica/paxos/acceptor/vote.go", "proposed.Version.Generation < lookup.State.Promise"),
	newMutation("generation-is-granted-twice", "node/replica/paxos/acceptor/vote.go", "received.Promise <= held.Promise", "received.Promise < held.Promise"),
	disableCondition("phase-one-ignores-voter-record", "node/replica/paxos/proposer/promises.go", "p.acceptorRecord != nil"),
	newMutation("phase-one-ignores-pending-record", "node/replica/paxos/acceptor/vote.go", "Header: held.GetNewest()}", "Header: held.Saved}"),
	disableCondition("origin-appends-superseded-write", "node/replica/paxos/register/register.go", "version.Generation < held.Promise"),
	disableCondition("voter-ignores-writer-epoch", "node/replica/paxos/acceptor/vote.go", "received.Proposer.Epoch < a.fences.GetFence(received.Proposer.Name)"),
	disableCondition("scan-omits-pending-records", "node/replica/paxos/listing/listing.go", "slices.ContainsFunc(held.Pending, isListed)"),
	newMutation("voter-exposes-before-origin-sync", "node/replica/paxos/acceptor/inbox.go", "min(received.originDurableID, received.durable.LastID)", "received.durable.LastID"),
	newMutation("voter-exposes-before-own-sync", "node/replica/paxos/acceptor/inbox.go", "min(received.originDurableID, received.durable.LastID)", "received.originDurableID"),
	newMutation("voter-exposes-on-one-remote-sync", "node/replica/paxos/acceptor/inbox.go", "max(received.durable.LastID, received.originDurableID), ", ""),
	newMutation("voter-exposes-before-run-start", "node/replica/paxos/acceptor/inbox.go", "max(received.otherDurable.FirstID, received.otherSavedID+1)", "received.otherSavedID+1"),
	newMutation("voter-announces-unsynced-records", "node/replica/paxos/acceptor/runs.go", "ProposalRun: received.durable}", "ProposalRun: received.accepted}"),
	disableCondition("voter-takes-run-of-another-range", "node/replica/paxos/acceptor/runs.go", "received.state.Epoch != run.RangeEpoch"),
	disableCondition("run-continues-over-gap", "protocol/wire/peer.go", "previousID != r.LastID"),
	newMutation("durable-run-includes-unsynced-records", "node/replica/paxos/acceptor/runs.go", "append(runs, received.durable)", "append(runs, received.accepted)"),

	// Barriers and pulls.
	newMutation("barrier-ignores-pending-records", "node/replica/barrier/barrier.go", "trackedCount <= settledCount", "trackedCount <= settledCount+1<<30"),
	newMutation("barrier-starts-at-reply", "node/replica/antientropy/stream.go", "state.Barriers.HandleFullPull(pulledStream.fullPull)", "state.Barriers.HandleFullPull(e.node.Clock.TakeTimestamp())"),
	newMutation("truncated-cursor-skips-entries", "node/replica/antientropy/source.go", " || e.store.CheckPosition(pull.After) != nil", ""),
	skipStatement("pending-record-is-never-recovered", "node/replica/paxos/paxos.go", "v.recoverer.RecoverRecords(state, now)"),

	// Purges, copies and disks.
	skipStatement("purge-ignores-other-voters", "node/replica/antientropy/purge.go", "confirmedEntry = min(confirmedEntry, s.confirmedEntry)"),
	newMutation("purge-leaves-no-floor", "node/replica/antientropy/purge.go", "e.store.Purge(key)", "e.store.Drop(key)"),
	disableCondition("purge-runs-during-voter-change", "node/replica/antientropy/purge.go", "state.IsChanging()"),
	skipStatement("learner-keeps-purged-key", "node/replica/antientropy/merge.go", "e.store.Drop(key)"),
	newMutation("transfer-skips-resync", "node/replica/antientropy/transfer.go",
		"s.phase, s.resync = phaseResyncing, e.createFollower(s)", "s.phase = phaseFollowing"),
	newMutation("recent-keys-hide-a-difference", "node/replica/antientropy/resync/recent.go", "digest == reply.Digests[index]", "true || digest == reply.Digests[index]"),
	skipStatement("copy-omits-promises", "node/replica/antientropy/merge.go", "e.store.AppendPromise(key, source.Promise)"),
	{name: "rollback-is-not-detected", replacements: []replacement{
		{"node/replica/verification.go", "errors.Is(err, storage.ErrUnknownPosition)", "false && errors.Is(err, storage.ErrUnknownPosition)"},
		{"controller/leaderclient/heartbeats.go", "errors.Is(err, record.ErrUnknownPosition)", "false && errors.Is(err, record.ErrUnknownPosition)"},
		{"controller/raft/peers.go", "counter.WriteCount > p.startWriteCount", "false"},
	}},
	newMutation("restored-directory-skips-full-pull", "node/replica/verification.go", "&& r.hasRestoredWrites(state)", ""),
	newMutation("rewrite-drops-the-timer", batchFile, "= newest.Expiry, newest.IsEphemeral", "= record.Expiry{}, false"),
	newMutation("forgotten-name-is-not-fenced", "node/replica/paxos/fence/fence.go", "	return t.floor\n", "	return 0\n"),
	newMutation("full-node-skips-full-pull", "node/replica/verification.go", "if r.hasLostDisk(holder.ID) ||", "if state.IsFull() || r.hasLostDisk(holder.ID) ||"),
	newMutation("absent-holder-is-skipped", "node/replica/verification.go", "return r.verification.skipsDiskVerification && ", "return "),
	newMutation("restored-directory-skips-swapped-voter", "node/replica/antientropy/antientropy.go", "role.TrustFull && outgoing != 0", "role.TrustFull && current.IsRemoving()"),
	newMutation("voter-skips-witnesses-without-controller", "node/replica/verification.go", "return r.verification.isConfirmedByController && r.node.Loop", "return r.node.Loop"),
	newMutation("replica-witnesses-itself", "controller/raft/witnesses.go", "w.countMissingWitnesses() <= 0", "w.countMissingWitnesses() <= 1"),
	disableCondition("unconfirmed-raft-connection-stays", "controller/raft/peers.go", "!connection.isConfirmed"),
	newMutation("old-envelope-attests", "controller/raft/peers.go", "if isFresh {", "if true {"),
	newMutation("restarted-replica-attests", "controller/raft/witnesses.go", "w.hasUpToDateAttestation || envelope.IsUpToDate", "true"),
	newMutation("empty-volume-condemns-intact-disk", "controller/placement/disks.go", "return d.needsDisk(&current, node.ID)", "return false"),
	newMutation("removal-commits-without-full-pull", "controller/placement/voters.go",
		"d.isCaughtUp(current.Voters[0], current) && d.isCaughtUp(current.Voters[1], current)", "true"),
	newMutation("learner-joins-without-copy", "controller/placement/voters.go", "case !d.isCaughtUp(joining, current):", "case false:"),
	skipStatement("wiped-voter-keeps-voting", "controller/placement/disks.go", "d.removeLostDisk(&d.Ring.Ranges[index], node.ID)"),
	disableCondition("delayed-command-undoes-later-one", "controller/placement/commands.go", "command.Token.RingVersion < current.MinTokenVersion"),

	// Planned moves.
	newMutation("incoming-voter-skips-full-pull", "node/replica/role/role.go", " && !r.IsIncoming", ""),
	newMutation("incoming-voter-pulls-one-voter", "node/replica/antientropy/antientropy.go", "countPulledStreams() >= ring.QuorumSize", "countPulledStreams() >= 1"),
	newMutation("outgoing-voter-serves-no-full-pull", "node/replica/antientropy/source.go", "state.IsOutgoing && state.Trust == role.TrustFull", "false"),
	newMutation("barrier-pulls-outgoing-voter", "node/replica/antientropy/stream.go", " && state.HasVoter(pulledStream.peer.ID)", ""),
	newMutation("swap-is-abandoned-without-full-pull", "controller/placement/swap.go", ".isLive() || !d.isCaughtUp(id, current)", ".isLive()"),
	newMutation("swap-ends-without-full-pull", "controller/placement/swap.go", "case d.isCaughtUp(incoming, current):\n\t\tif ", "case true:\n\t\tif "),

	// Takeover.
	newMutation("second-adopter-wins-too", "controller/writers/adoptions.go", "case index >= 0 && (t.Adoptions[index].Owner != adopter.Name || t.Adoptions[index].DecisionEpoch != target.Epoch):", "case false:"),
	disableCondition("reopened-name-is-adopted", "controller/writers/adoptions.go", "current.Epoch != target.Epoch"),
	disableCondition("adoption-is-not-inherited", "controller/writers/adoptions.go", "earlier.Owner == target.Name"),
	skipStatement("reopened-name-keeps-adopted-keys", "client/writer/epoch/open.go", "o.adoptions = reply.Adoptions"),
	skipStatement("lapse-fences-nothing", "node/host.go", "h.replica.FenceWriters(fences)"),
	disableCondition("failed-open-fences-later-one", "controller/writers/opens.go", "guard.SeenEpoch != current.Epoch"),
	newMutation("one-voter-confirms-fence", "controller/writers/fences.go", "sequences[len(sequences)-ring.QuorumSize]", "sequences[len(sequences)-1]"),
	newMutation("fence-is-confirmed-before-sync", "controller/leaderclient/client.go", "c.config.Store.Sync(func() { connection.Send(&wire.FenceB", "c.config.Loop.Defer(func() { connection.Send(&wire.FenceB"),
	newMutation("ephemeral-key-expires-at-local-fence", "node/host.go", "h.controller.IsFullyFenced(", "isFenced || h.controller.IsFullyFenced("),
	disableCondition("earlier-incarnation-writes", "node/replica/paxos/fence/fence.go", "writer.Epoch < t.node.Ring.Recovery.FirstWriterEpoch"),
	disableCondition("uncertain-epoch-is-accepted", "protocol/ring/recovery.go", "epoch < r.FirstCertainEpoch"),
	disableCondition("earlier-ephemeral-key-stays", "controller/leaderclient/fences.go", "owner.Epoch < current.Recovery.FirstWriterEpoch"),
	disableCondition("recovery-keeps-the-waits", "controller/recovery/participant.go", "isTrusted && !p.config.Identity.SkipsDiskVerification()"),
	newMutation("lease-lapses-without-leader", "controller/writers/lapses.go", "r.Leader.ProposeChange(Change{}, func(proof", "func(done replyFunc) { done(wire.CommandReply{}) }(func(proof").
		caughtBy("TestLeaderThatCannotCommitLogsNoLapse"),
	{name: "adoption-fences-nothing", replacements: []replacement{
		{"node/host.go", "h.replica.FenceWriters(fences)", ""},
		{"node/replica/paxos/listing/listing.go", "Epoch: adopted.Epoch + 1}", "Epoch: adopted.Epoch}"},
	}},

	// Expiry.
	disableCondition("expiry-ignores-newer-write", "node/replica/paxos/expiry/expiry.go", "!x.hasExpired(handle, key, result.Newest.Header)"),
	disableCondition("expiry-batch-ignores-newer-write", "node/replica/paxos/acceptor/expiries.go", "received.IsPromise && isReplaced"),
	disableCondition("expiry-batch-ignores-promise", "node/replica/paxos/acceptor/expiries.go", "expiring.Generation < held.Promise || received.IsPromise && expiring.Generation == held.Promise"),
	newMutation("key-expires-early", "node/storage/expiry.go", "s.getUptime() + next.Saved.Expiry.TTL", "s.getUptime() + next.Saved.Expiry.TTL/4"),

	// Identity.
	disableCondition("client-accepts-any-node", "protocol/wire/hello.go", "expectedID != 0 && id != expectedID"),
	disableCondition("raft-connection-stays-at-wrong-replica", "controller/messages.go", "envelope.To != c.member.GetReplicaID()"),
	skipStatement("moved-node-is-not-located", "controller/identity/addresses.go", "b.locateNodes(current, replicaNodes)"),

	// Clients.
	newMutation("forced-acquisition-leaves-no-gap", "node/replica/paxos/origin/prepare.go", "newest.Version.Generation + record.ExtendedGap", "0"),
	disableCondition("origin-that-is-behind-leaves-no-gap", "node/replica/paxos/origin/prepare.go", "result.Generation < getLeastGeneration(connection, request, result.Newest.Header)"),
	skipStatement("refused-group-preempts-its-owner", "client/writer/commit.go", "c.checkOwners(w)"),
	newMutation("retry-creates-absent-key", ownershipRuleFile, "return errNoTrace", "isAllowed = true"),
	newMutation("recovered-tombstone-proves-too-much", unansweredFile, "newest.GetOriginalGeneration() < c.Sent.FirstVersion.Generation", "newest.Deleted"),
	newMutation("coalesced-write-follows-its-successor", prepareFile, "q.batch.findFirstUncopied(q.head, *newest)", "q.head"),
	newMutation("coalesced-write-precedes-older-value", prepareFile, "q.batch.findFirstUncopied(q.head, *newest)", "q.batch.tail.next"),
	disableCondition("write-follows-its-recovered-successor", batchFile, "ownership.IsCopyOf(newest, &b.prefixes[index].record)"),
	newMutation("earlier-record-saves-the-batch", "client/writer/extension.go", "q.acknowledgeThrough(saved.tail, &saved.record, saved.assignedAt)", "q.completeBatch(); if q.batch.tail == nil { q.Advance(); return }"),
	skipStatement("unknown-outcome-is-reported-as-refusal", "client/writer/queue.go", "cause = outcome.NewUnknownError(cause)"),
	newMutation("failover-skips-barrier", "client/view/barrier/route.go", "case barrierClock > requiredClock:", "case true:"),
	skipStatement("slow-view-understates-lag", "node/feed/stream.go", "watermark = min(watermark, s.changes[0].barrierStart)"),
	newMutation("clock-follows-slew", "runtime/clock/clock.go", "c.slew + c.suspend - c.initialDifference", "c.suspend - c.suspend"),
	disableCondition("view-keeps-purged-key", "client/view/reconcile.go", "found.GetState().ConfirmedRequestID < r.firstRequestID"),
	disableCondition("view-ignores-lost-history", "client/view/reconcile.go", "r.phase == phaseResuming && isHistoryLost"),
	newMutation("cursor-precedes-its-barrier", "node/feed/stream.go", "if watermark > s.cursorTime {", "if s.cursors = f.replica.ListLogPositions(s.span.First); true {"),
	newMutation("verification-does-not-limit-watermark", "client/view/partition.go", "p.requests.LimitWatermark(progress.Watermark)", "progress.Watermark"),
	disableCondition("progress-overtakes-large-value", "client/view/partition.go", "!p.values.isEmpty()"),

	// Backups.
	newMutation("cut-holds-no-input", "node/cut/gate.go", "; isCommand {", "; isCommand || true {"),
	newMutation("cut-ignores-dialed-connections", "node/cut/gate.go", "return gatedNetwork{network, p}", "return network"),
	newMutation("cut-reads-one-voter", "node/cut/pair.go", "askVoter(voters[1], ", "askVoter(voters[0], "),
	{name: "snapshot-omits-pending-records", replacements: []replacement{
		{"node/storage/snapshot.go", "visitRecord(key, state.GetNewest())", "visitRecord(key, state.Saved)"},
		{"node/storage/snapshot.go", "return lookup.State.GetNewest()", "return lookup.State.Saved"},
		{captureFile, "if !c.hasSpan(", "if true || !c.hasSpan("},
	}},
	skipStatement("snapshot-keeps-no-preimage", "node/storage/snapshot.go", "p.preimages.SetHint(added, &p.lastPath)"),
}
