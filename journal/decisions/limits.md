# Which known issues no system can avoid

## Problem

A ranking of the 79 known issues of `0b590d3` called 15 of them limits, each with a proof of one line. Two more were to become limits by decision, and one was to be merged into a limit.
Calling a bug a limit is the cheapest way to shorten the list, so a reviewer that wrote none of the code, a model, asked three questions of each:

1. Does the proof hold under the requirements?
2. Does it cover the whole trigger?
3. Does the product do the best that the proof leaves?

Most proofs name two histories that a node cannot tell apart, and that require different answers. They are arguments on paper. Each limit's test now asserts the stated behavior and, where there is one, its end.

## Result

All 17 are limits. Six proofs needed a further premise, the merge was refused, and the third question found [one bug](#the-bug-behind-two-limits), which is fixed.

### Clients

| case | verdict and reason | test |
|---|---|---|
| A deleted key's version returns to `0.0` | Limit, as O7. Telling "deleted" from "never existed" for ever takes storage for every deleted key. That does not cover a view that still watches the key, which could keep the tombstone. But the key may be created, deleted and purged while the view is away, so the kept version would understate its lag | `TestNonzeroVersionsRiseAcrossAPurgeAndARecreation`, `TestPurgedKeyDoesNotReadAsAnEarlierTombstone` |
| A delayed write on a TCP connection to the agent | Limit. Until the close arrives, the command has the bytes and times of one that was sent last. That covers all three triggers: a late close, a close behind more input than the agent can hold, and a client's timeout under 10 ms. Every write first asks the kernel for closes, so none that has arrived is missed. A longer wait only moves the threshold. `CLIENT KILL ID` would let a pool settle a timeout, but no stock client sends it, and it was not built | `TestWriteThatArrivesLastOnAnOpenConnectionIsApplied`, `TestOpenFencesTheDelayedWriteOfAnEarlierConnection` |
| Lag after a hypervisor has stopped the clock | Limit. The first read sees the memory and clocks of a read without a stop, and may not wait. The first messages end it | `TestLagOmitsAStopOfTheClockUntilTheFirstMessages` |
| `GET` reports no lag | Limit. The proof named RESP2, while the test used RESP3, which has attributes. [One stock client drops them, and one rejects them](../bugs/agent/local-reads-of-connectors.md), so they would need an opt-in, which `RKV.GET` already is | `TestOnlyRKVGetHasTheLagInItsReply` |
| An evicted key in an outage | Limit. The value is neither in memory nor reachable, and a cache on disk is bounded too. The answer is an error, never nil. Keys that are dropped although there is room stay known issues | `TestEvictedKeyIsUnavailableWithoutTheCluster` |
| A C reader that never ends its tick | Limit, with a further premise. Memory alone proves nothing: a frozen snapshot could serve that reader for ever. But its lag would pass 1 s in a healthy cluster, so valid items, bounded memory and fresh reads exclude each other. The error names the missing call, which ends it | `TestReaderThatNeverEndsItsTickIsRefusedUntilItDoes` |
| Convergence after a large backlog | Limit. The backlog has no bound, and a link has a rate. The test used to accept half of the link and now requires 90%: 40 MB over 10 Mbit/s take 33 s, of which the link needs 32 (simulated). With small values the CPU sets the rate, at [about 700,000 keys a second](../../docs/performance-paths.md#catch-up), so over 20 million missed keys would pass 30 s on any link (extrapolated) | `TestLargeBacklogConvergesAtTheRateOfTheLink` |
| An update that its client repeats (0.6) | Limit, accepted by a reviewer, a model. `DECR k`, a close and `DECR k` on a new connection are the bytes of one call with a retry, and of two calls of which the first timed out. The commands of Redis have no field for an ID. With go-redis at its defaults and a pause of 6 s, Valkey also takes two from the stock and returns nil for `GETDEL`. `RKV.CAS` and messages can be repeated | none: it is the absence of a behavior |
| A `SET` after an `RKV.ACQUIRE` whose reply was sent and lost (0.6) | Limit, accepted by the agent's second tester, a model. `valkey-cli RKV.ACQUIRE k` and then `valkey-cli SET k v` must succeed. A client that has lost the reply and saves its old state sends the same bytes and closes at the same point, and `SET` has no field for a proof of the read. That client has an error, or repeats the acquisition by itself | none: it is the absence of a behavior |
| A write that is outstanding on another connection during a trade (0.6) | Limit, accepted by a reviewer, a model, only for a program that has not waited for that write's reply. If it has, the late original of a repeated write falls under the delayed write on a TCP connection above. The program sends `SET gold 100` on A, and without its reply trades on B. The network may deliver A's only copy after the trade is saved. The agent then sees the bytes, connections and order of a program that trades, reads `OK`, and sets 100 on purpose, which must succeed. So that program is wrong with no repetition, also on Valkey, and a repetition on a third connection is one more late copy. On the transaction's own connection the order is the program's, and a [barrier](../bugs/agent/repetition-needs-a-proof.md) makes it exact | `TestRandomResetsAndRepetitionsConserveGold` |
| A repeated `SET` that holds the effect of a failed transaction (0.6) | No limit: a reviewer, a model, rejected the proof, which argued the cost of a barrier in each acquisition. It is [fixed](../bugs/agent/copies-of-a-write.md) under `--writer`, and a known issue for a writer without its predecessor's state directory | `TestRepeatedWriteSavesNoEffectOfAFailedTransaction`, `TestRepeatedWriteSavesNoEffectOfAnEarlierWritersTransaction` |
| The payer's `SET` after a transaction with `RKV.SEND` that the agent has not read (0.6) | Limit. The agent sees the same `SET` whether or not an earlier transaction named that key, and the client has an error. A lost `RKV.ACK` is no limit: the agent knows of the delivery, and [refuses the writes of its tag](../bugs/agent/lost-acknowledgement-blocks-no-key.md) | `TestMessagesSurviveLostAndRepeatedCommands` |

### Identity

| case | verdict and reason | test |
|---|---|---|
| `init` on empty volumes | Limit only for a lost record, or the same volume emptied: the node then has the files and flags of a deliberate new start. A node [records its volume](../bugs/operations/init-on-unmounted-volumes.md), so a missing mount, or another volume in its place, is refused. `--cluster-id` closes the rest; the manual and `deploy/` set it | `TestInitRefusesNodesWhoseVolumesAreNotMounted`, `TestInitFormsANewClusterWhileEveryVolumeIsUnmounted`, `TestInitOnEmptyDirectoriesSaysThatTheClusterIsNew` |
| Nodes that move together wait | Limit, with a further premise. "Snapshots whose originals start later" covers only a move of all nodes, since restarted originals would wait for an unmoved witness. For two voters, most replicas, or one beside a dead voter, take originals that keep running behind a partition: they have a quorum, and the copies would form another | `TestNodesThatMoveTogetherWaitForMovedFrom` |
| Directories that a move left behind | Limit, with a further premise. They see a full stop only because the moved cluster sends them nothing. It could probe its former addresses, as it does those of lost nodes. That would shorten a split, but prevent none: the probe may be late or cut off, and a start after a full stop cannot wait for a message that never comes. So it would change no promise, and was not built | `TestDirectoriesLeftBehindByAMoveFormASecondCluster` |

### Rollbacks and recoveries

| case | verdict and reason | test |
|---|---|---|
| A virtual machine restored with its memory | Limit by decision. Node and neighbor see a pause beside a dead node. A hypervisor's generation counter would expose it where one exists, but could not be tested. The witness's return exposes it | `TestNodeRestoredWithItsMemoryLooksPausedUntilAWitnessReturns` |
| Lost nodes serve behind a partition | Limit until the first message, since a side with quorums must serve in a partition. After that message it was a bug | `TestLostNodesStopAtTheFirstProbeAfterAPartition`, `TestLostNodesStopAtAnIncarnationThatHasNoLeader` |
| A lost node vouches for a restored disk | Limit while the two meet no node of the recovery: neither has a record of it. After that it was the same bug | `TestLostNodeThatKeepsRunningHidesARollbackUntilItMeetsTheRecovery` |
| A stopped zone is refused after the loss of the controller | Limit. A lost later open and no open leave the same survivors. `resume --any-epoch` decides once for all names | `TestStoppedWriterReopensAfterRecoveryWithoutReplicaOnlyWithAnyEpoch` |
| No leader after an undetected rollback | Limit. Each history has had a leader and commands that the other lacks, so any automatic choice loses some silently. The rollback itself, of every disk that saw a write, was in no list, and is now a stated limit too | `TestControllerWaitsForRecoverWhenTheWitnessOfAnUndetectedRollbackReturns`, `TestControllerWaitsForRecoverWhenAnOriginalDirectoryReturnsAfterTwoRollbacks` |
| An excluded replica cannot replace a second failed one | Limit, as one of two waits: [either this one, or every restart beside a dead replica](../bugs/controller/running-partner-hides-rollback.md#why-that-cost-is-necessary). This one takes two failures, and the other one failure and a restart | `TestExcludedReplicaWaitsForASecondOneThatHasDied`, `TestExcludedReplicaWaitsForRecoverAfterASecondOneHasLostItsDisk`, `TestTwoExcludedReplicasFormNoMajorityUntilAQuorumPeerKnows` |
| Two of three restart beside a dead one | Limit, with a further premise. Two intact disks equal two restored ones. With at most one restored disk the pair could go on, but P7 has no such bound, and snapshots are usually restored together | `TestTwoReplicasOfThreeThatRestartTogetherWaitForTheThirdOrForRecover` |
| Two excluded replicas of 5 return beside two hung disks | **Stays a bug.** The proof for a second failed replica needs partners that hear nothing. These run and answer, and a group of 3 [uses such an answer](../bugs/controller/exclusion-beside-stalled-disk.md). That its rule fails for 5 does not show that every rule does | `TestExcludedReplicasOfFiveReturnBesideTwoStalledDisks` |

## A cancelled Force can follow the owner's later writes

Three promises cannot all hold, on a network whose delay has no known bound and with no synchronized clocks:

1. A call returns when it is cancelled, at a time that it could not know before.
2. A `Force` prevails over an owner that writes more often than the acquirer's round trip, and that owner does not wait for the round trip.
3. After the call has returned, it takes no effect that follows a later write of the owner.

By 2, some request R of the acquirer must take the key although the owner has saved writes since R was sent, with no further answer from the acquirer: the owner would either wait for that answer, or write again before it arrives.
Take two runs in which R travels equally long, and the owner writes meanwhile. In the first, the call is cancelled just after R was sent, and by 1 it returns. In the second it is not.
Any cancellation can arrive after R, so the nodes see the same messages in both runs until R takes effect. It does in the second, and so in the first, against 3.

The proof covers a cancellation and a crashed caller. The proposal also claimed a context's deadline, and the reviewer, a model, rejected that: a deadline could travel in R, on the node's clock. It [now does](../bugs/writer/force-takes-a-key-after-its-deadline.md).
Promise 3 yields because the late acquisition keeps every write of the owner, who gets `ErrNotOwner` as after any `Force`. Only a contended call sends such a request.

## A recovery skips a finite distance (rejected)

The generations of undone writes are on lost disks only, so a recovery cannot read them, and must guess a bound. Two histories that differ only in how far the lost voters have counted leave the same survivors, and so get the same skip.
The skip is 2^48 of the 2^61 generations, which leaves room for 4,000 recoveries. At 1,000 forced acquisitions a second in one slot, a key passes it after 217 days. A conditional write takes 15,000 times less.

The reviewer, a model, rejected this as a limit: voters could refuse a generation 2^48 above `FirstGeneration`, which turns the wrong answer into an error. They [now do](../bugs/recovery/a-key-outgrows-the-skip.md).

### The archive

| case | verdict and reason | test |
|---|---|---|
| A bucket loses all of its newest objects, and the reader has no source cluster to ask (0.6) | Limit. What remains is, byte for byte, the archive of workers that stopped then. The restore prints the time of its cut. The loss of a manifest beside its receipt, or before a later cut, is an error, and a running worker continues with a resync. The reviewer, a model, accepted this only for such a reader: a restore into the source [asks that](../bugs/archive/latest-selects-an-old-cut.md) | `TestLossOfTheNewestManifestIsAnError`, `TestRunningWorkersRepairTheirArchive` |
| A time that only a wrong clock has shown (0.6) | The reviewer rejected the proposal: [a time that a clock has jumped over is now refused](../bugs/archive/clock-jump-selects-an-old-cut.md). A time that a wrong clock has shown, and no other, still selects its cut | `TestWrongClockGivesTheRightCutOrAnError`, `TestTimeThatAClockHasJumpedOverIsRefused` |
| Every round trip to a voter takes over about 1 s (0.6) | Limit, for an error of one round trip, which is as far as the reviewer, a model, accepted it. An excess of over a second from faster round trips, or of more than one round trip, stays a known issue. Take two runs with a round trip of 2 s, spent on the request in one and on the reply in the other, and a node's clock shifted to match. The coordinator sees the same messages, while a key has 2 s less left in the second. One stored TTL ends early in the first, or is 2 s too long in the second, unless there is no cut. The cut that stores a key has since escaped this, by taking the voter's own snapshot as the instant of that key. The proof holds for a later cut, which does not read the key, and has one age for all voters | `TestDistantVotersLengthenAnArchivedTTLByOneRoundTrip` |
| A value in a stored file turns corrupt (0.6) | The reviewer rejected the first proposal, since no worker read a merged file again. A [scrub](../bugs/archive/status-counts-corrupt-points.md) now does. Limit, which the reviewer accepted: the status counts the cut until the scrub reaches the file, since a file can turn corrupt just after any read. A restore fails, and returns no wrong value | `TestStatusOmitsAPointWhoseValueTurnsCorruptAfterItsMerge`, `TestDamageToAnyObjectGivesAnErrorOrTheRightState` |

## A state from within an unmarked run

A reviewer, a model, accepted this for release 0.5 only. `restore`, `import` and `promote` cannot report a state from within a run of release 0.5.

An import of 0.5 opens each owner's name as a tool, and makes ordinary puts and deletes. Take two histories of a cluster in which `zone` owns `a` and `b`.
In the first, an import of 0.5 is to write both, and is killed after `a`. In the second, an import of 0.5 has a backup with only `a`, and succeeds.
Both send the same opens and writes up to a cut that follows the write of `a`, since no request says what remains. So that cut, and every backup and standby made from it, can be the same bytes.
The first must be refused and the second accepted. Only the `.progress` file on the importing machine differs, which no reader of the state has. Refusing every state from 0.5 would break the promise that backups and archives of every release open.

The same argument covers a command of 0.6 that cannot save its marker, but that one says so:

| case | why it runs without a marker |
|---|---|
| Its credential may not write under `ringkv-import/{unfinished}/`, or use the name `ringkv-import` | The credential is the operator's bound on what it writes. A marker among its own keys would be a key that the application never wrote |
| A node has a full disk or index | A marker is a new key, and the command may be the only way to free the space |

These two are a known issue, since they are choices and no proofs: the command could refuse instead, and would then break a program of 0.5, or the way out of a full cluster.

## Two bounds on memory

A reviewer, a model, gave and accepted both proofs in 0.6.

| caveat | proof |
|---|---|
| A barrier gets `CONFLICT` once the agent has forgotten too many keys | A transaction must be refused if one of its keys is among those that its connection has written, or its writer has acquired, since the barrier. That set has no bound. In bounded memory two different sets leave one state, so a key of only one is refused for both. This does not cover the acquisitions of other names |
| `delete --prefix --forget-owners` lets former owners write again | Refusing the former owners of n keys takes space in proportion to n, and the flag asks to free that space. One record for the prefix would refuse names that never had the key |

## Limits whose fix would be a new feature

These were stated in the manual with no proof. A reviewer, a model, accepted five. It noted that the flood's proof ignores limits for each address, which would be a feature too.

| case | reason |
|---|---|
| A restore of one player undoes one side of a trade | The operator asks for this player's keys as they were, and for no other key to change. If the player has traded since, no state has both that and the conserved gold. A transitive restore of all partners is another command, and a store of opaque values cannot compute a compensation |
| A Windows node syncs no directory | **Rejected:** a flush whose error is ignored would be no feature, and could stop no node. It is [now made](../bugs/storage/windows-syncs-no-directory.md). The proposal was: Windows documents `FlushFileBuffers` for files and volumes, and a volume needs an administrator. Reports of its effect on a directory conflict, and Wine cannot show a power loss, so a call would be an unverified promise that could also stop every node. Windows is a platform for development |
| A virtual machine is restored with its memory | A and B save a write that C has not yet received. B dies, and A returns to its state of before the write, with its memory. A and C then see what they would see if A had been paused and B had died before the write, and there P2 requires them to serve. Only the hypervisor knows better, and Linux gives a process no portable way to ask |
| A flood without credentials interrupts handshakes | Until a handshake ends, a client with a credential and one without send the same bytes, so a bounded node must drop some of each. Quotas for each credential and a revocation list would be features; a new authority withdraws a credential |
| A credential that may send can alter pending messages | A message is a key under `inbox/`, and a credential grants writes by prefix. The right to create a key and not to change it would be a new kind of permission |
| A view past twice `MaxBytes` evicts watches | Other processes can grow the watched keys without bound. Bounded memory, fresh reads and reads that are always served then exclude each other. [One had to yield](view-eviction.md), and this one tells the program |

## The bug behind two limits

Both proofs end when a lost node meets a node of the recovery. The new test of the restored disk went one step further, and started such a node. 100 simulated seconds later, the lost node still served.

A lost node learned of a recovery from the new leader, or from a neighbor's ring. Any other node only named its leader. So while the new incarnation had no leader,
and the lost side had replaced its nodes, the two sides exchanged messages and the lost one went on.

The rule is now that **any node of a resumed incarnation stops a lost one.** It answers an earlier leader's announcement with its ring, instead of its leader's address, and it refuses the heartbeat of a disk that this ring omits.
Both are needed: a leader sends no heartbeat to other nodes, and the lost nodes that remain after their last leader has stopped send no announcement.

Eight real processes showed it, in one run of each build. Five were paused and declared lost, three recovered, two of those were killed, and the five resumed.
Before the fix, none of the five had stopped after 40 s, and they acknowledged three puts of three. With it, all had stopped at the first check, after 5 s, and refused the puts.
Removing either half of the rule fails a test. No format changes, except that one field of a reply is gone.

## The remaining rows

Every remaining test was run, and its failure compared with its row.

- Two rows in which a view stops were `resource limit`, and are now `availability`. None hides a loss or a wrong answer: a stopped view reports its growing lag.
- The maintenance row named a leader of an earlier release, which cannot occur since only 0.4 joins an upgrade. Its test now uses the trigger that remains, a recovery, which no test had.
- Two rows gave the share of failing seeds of an earlier simulator, which was not measured again and is dropped.
