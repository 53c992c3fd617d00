# Proposal runs, and any two voters

## Problem

The two acceptors of a write did not know that the other held it, so each pull listed it between them: 11% of a saturated loop, in a profile of `deff221`.
A record was saved only once its origin's commit had ended. And when an origin died, its last records stayed pending at both acceptors until one of
them recovered each, which preempted the writer and held up the barrier that failing-over views waited for.

## Options

| option | outcome |
|---|---|
| The origin tells the acceptors which proposals all three hold | Rejected on paper: one more hop, and it stops when the origin fails |
| Each node remembers, for each log entry, who voted for it (`deff221`) | Covers only the pairs that include the origin |
| **The puller says what it holds** | Built. Each proposal names its predecessor in the range, so an acceptor describes all it has from one origin as a run of IDs. The source maps its recent entries to proposal IDs, and skips the covered ones |

The last option needs no knowledge of a third node, and a node that was rolled back claims nothing, because runs live in memory. A rejection or a lost link ends a run,
and the entries before it are listed as they used to be. Tombstones are always listed, because a purge needs them saved and not merely pending.

The reply carries the source's durable runs. A record that both acceptors hold durably is on a quorum, so they mark it saved without its origin. For the same reason an
origin answers after two votes, even if its own commit is still running. Phase 1 still includes the origin, whose state it reads.

## Results

- In `TestPullsListOnlyWhatTheWritePathMissed`, under a tenth of 600 writes are listed at all.
- `TestAcceptorsSettleTheRecordsOfADeadOriginWithoutRecovery`: the barrier completes with no recovery.
- Answering pulls was 2.6% of a node's profile at 15,300 writes/s with a 5 ms interval, and 3.5% on an overloaded machine.
- The same commit (`584de56`) reuses proposals and passes one index handle along. I did not time these parts separately: the idle machine was too noisy to show a few percent.

`TestRecordIsNotSavedBeforeItsOriginSyncs` asserted the old rule. Its successor, `TestRecordOnOneDiskIsNotSaved`, cuts the second acceptor off and keeps every assertion.

## Not built

Delaying the origin's "durable" message until it can travel with other traffic. It would save up to 2 messages for each batch, but most already travel with the votes of the same commit.

## Reports after each sync

An acceptor learned the other's durable runs only from pulls, several times a second. So a view on an acceptor waited for both that node's sync and the origin's, although any two of three suffice.
Each acceptor now adds its durable run to the `Exchange` for the other one, after each sync. The rule for such a run is the one that pulls had, so the safety argument is the same. A node of 0.4 gets no such field, and still reports by pulls.

| time from the second durable copy until the source knows, ms: mean of the deliveries near p50; near p99 | without | with |
|---|---|---|
| 76,600 writes/s, two alternating runs | 0.38; 2.6 and 0.44; 1.7 | 0.29; 0.89 and 0.30; 0.53 |
| 15,300 writes/s, alternating each 0.5 s | 0.18; 0.58 | 0.14; 0.22 |

The whole p99 gained less than the runs differ, because six nodes share one disk here and their syncs are slow together. The cost is 13% more packets between nodes and 2 to 3% of the CPU time at 15,300 writes/s,
and up to 3% at 76,600, where most reports share a message. Sending them only with other traffic would save that, but not help an idle cluster with one slow disk.

A report names its sender's log position, so a rolled-back disk has one more witness. One scenario lost its premise by that, and now drops the message.
