# Atomic commits

## The problem

A killed zone left a player's gold and inventory inconsistent in 2 to 6 of 100 kills. Keys with one `{tag}` share their replicas, but each is
a Paxos register of its own, and pulls, transfers and feeds carry each key's current state alone. Plain writes must pay nothing for the fix.

A state is **consistent** if, whenever it has a key at or after its write in a commit, it has every other key of that commit at or after its write.
The newer of two consistent states, key by key, is consistent. Every read of several keys must return a consistent state.

## Options

These were compared on paper; only the last was built.

| option | why not |
|---|---|
| The tag is one register | A commit rewrites every key's bytes, and keys lose their own owners |
| One hidden register for each tag holds the last commit, as a redo log | Commit n+1 overwrites n on a voter that never applied n, so n can end with one copy. Owners within a tag preempt each other, and every plain write, expiry and adoption of a member must go through the register |
| A hidden key for each commit | Every byte is written twice. Phase 1, listings, scans, digests and backups must all learn of hidden keys, and a commit that a successor missed must still be aborted |
| Each record lists its siblings, and the reader repairs (RAMP) | Quadratic metadata. It is not transitive: after {a,b} and {b,c}, a reader can see b and c without a. A purged tombstone has no metadata |
| Anti-entropy copies whole groups | A group has no size limit, so it needs atomic multi-frame log writes and a second resync |
| Members are ordinary pending records, linked in a cycle (as in parallel commits) | Chosen. Replication of each key is unchanged, and nothing on disk needs to be atomic |

## Records

- `Header.Grouped` marks a key that has been in a commit. Every later record of the key keeps it, until a purge.
- A pending grouped record has a **link**, which is dropped when it is saved. The link names the key's **previous** version, which is known to be saved.
- A member of a commit is an **intent**: its link also names the next member and that one's version, in a cycle.
- A recovery's copy of a grouped record encodes the **original** version in its counter.

A commit is **committed** once each of its intents, or a copy, is chosen in its register. An intent is marked saved only then.

## Rules

1. **Accept.** A commit is one `Write` and one proposal. A voter appends all intents or none, and votes after one fsync. It needs each member's
   previous version as saved, and marks it so if it is pending. A pull merges the saved record first. So whoever holds an intent holds what an abort restores.
2. **Order.** A writer uses a generation again only after its commit in it was acknowledged. So a record whose original is in an intent's generation,
   and is after it, proves the commit. So does the member itself once it is no intent.
3. **Expose.** Marking an intent saved marks its whole cycle, in one step. If the cycle is complete and each key was at its previous version, the state
   stays consistent. Any other change of a grouped key leaves the slot **inconsistent**, until a barrier that started later completes: all that the change depends on was saved before it.
4. **Confirm.** A phase 1 other than a recovery's that finds a grouped record succeeds only once two voters durably have that record saved in a consistent slot.
   So before a new generation erases the proof of rule 2, every commit in the key's history is saved, on all its keys, at a quorum.
   A phase 1 for a commit also waits until the newest record is saved.
5. **Purge.** A grouped tombstone is purged only after every voter has pulled the log up to the end of a barrier that started after it. Pulls list every change of a grouped key.
6. **Recover.** A voter with an overdue intent runs phase 1 on the members, following the cycle.

   | it finds | it does |
   |---|---|
   | Every intent | Proposes copies of all, as one commit |
   | A proof by rule 2 | Rewrites the intents that it found as ordinary records |
   | Anything else on a member | Rewrites that record, the **witness**, so that the member's intent can never be chosen. (A witness that is another commit's intent stays pending.) Then, for each intent, it reads the newest saved record of a quorum, runs phase 1 again, and if the intent is still the newest, writes that saved record over it. A saved record older than the previous version means a retry |

## Safety

*A committed commit is never undone.* Paxos returns its intent, a copy or a descendant on every member. A descendant in the same original generation is a
proof. One in a later generation, or an absent key, is a witness, but by rules 4 and 5 the commit was saved at a quorum before that witness existed. The
saved record that is read after the witness is then the member or a descendant.

*An uncommitted commit is never exposed.* Only a whole accepted proposal or a proof marks or rewrites an intent as saved, and rule 4 never hands a pending
intent to a client. An abort follows a chosen witness, after which no quorum can find every intent.

| case | outcome |
|---|---|
| The commit is at one voter, and another writer acquires one member through the other two | That writer's record is the witness. If it is itself at a minority and unseen, the copies have higher generations, and it loses |
| A later plain write reaches a voter that missed the commit | Its previous version differs, so the slot is inconsistent until a barrier |
| A crash tears the appends or the marks | Intents remain, and a restarted node serves only after a barrier, which waits for them |
| A hedged or delayed duplicate | It has the same versions. It is acknowledged if a member is saved at its version, and refused if any is superseded |
| A writer is preempted with an unknown outcome | It runs phase 1 on all members. An original of its own means saved. It repeats the commit only if a member is still before its first proposal |
| Handoff, resync, transfer | Unchanged. A new voter serves after a barrier, and what it copies as a voter makes the slot inconsistent |

## Reads

- **`GetMany`** keeps the keys of a slot in one request, which a node answers while the slot is consistent. A run that exceeds a reply is read until two passes agree; a change of voter between pages needs a barrier, so no pass goes back.
- **A stream** queues grouped keys, and absent tagged ones, by slot. It reads all that are queued for a consistent slot at one instant, and sends them in one update.
- A stream's watermark does not pass a slot that waits.
- **A view** publishes an update's grouped records under a sequence lock, which `AppendItems` and `Changes` check. While it reconciles with a new source it keeps them back.
  An own commit, or own write of a grouped key, is published at once if the view has each member's previous version, and otherwise the call waits for the stream. A plain read never updates a grouped key in a view.
- **A backup** first pauses commits, and a snapshot in which some key's newest record is an intent is invalid. Any two valid snapshots then have every
  committed member and no other, so an export may change its voters within a slot. [archive-cuts.md](archive-cuts.md) has since replaced the pause.

### After a purge

A purge erases `Grouped`, so a key that is created again looks as if it had never been in a commit. A view that was cut off for 10 s showed it beside the old
values of the other keys. Replicas are safe by rule 5. The new record always has a new generation, and readers now treat **a tagged record of another generation than the one that they hold** as grouped.

| path | rule |
|---|---|
| A stream | While a slot's group waits or is being read, every tagged key of the slot joins it. That replaced the check for a record that had overtaken a read |
| A new source | Such a record waits for the reconcile. Other changes are still applied at once |
| An own write, a plain read | The write waits for the stream, and the read leaves the view alone. An absent key no longer counts as a previous version: commits may have created and deleted it |
| `GetMany` in pages | A second pass is always read, and such a record in it is a disagreement |

Rejected: holding back every tagged key during a reconcile, which delays them by a barrier at each failover; a mark on the slot that outlives the purge, which needs a new disk format;
and trusting a lag below the purge delay, which fails with a stopped clock. The cost is that the first write of a tagged key, if the writer's own client watches it, returns only with its delivery.
3,000 ledger seeds with re-created keys did not find the fault, and each case of `internal/view/groups_test.go` does.

## Review

A model that wrote none of it looked for counterexamples, first in this page and then in the code.

| finding | outcome |
|---|---|
| An abort can read the saved record from a quorum that has the previous version only as pending, and restore an older one | True of the page. The code already refused a record older than the previous version, and rule 6 now says so |
| A commit is applied twice. Its members run phase 1 at different times, so the second proposal can have a version above another owner's successor of the first, which then looks like a predecessor | A real bug, which 7,000 seeds had not found. The writer now compares with its first uncertain proposal |
| A voter that misses one commit of a busy group rejects all later ones, and never becomes consistent | Does not occur in `TestVoterThatMissedCommitsRejoinsABusyGroup`: a fetch brings the pending commit too, which the next proposal follows. A voter that gets no proposals at all can stay inconsistent for a group that commits faster than a pull's round trip |

## Wrong guesses and what I changed

- I first wanted the acceptor to refuse promises while it holds an intent, as a lock. A recovery with one voter absent then cannot tell a promise that failed from one that
  succeeded without the commit. Only records are evidence, which is why rule 4 exists.
- A forced acquisition of grouped keys takes three round trips, and a busy owner would prepare again within them every time. A preempted write of grouped keys therefore waits 6 to 12 hedge delays.
  Without the wait, the acquisition came only after all 200 queued commits in 5 of 6 simulated runs.
- The first version sent a large commit inline, ahead of every vote on its link. Its values are now staged as one. A view still gets a large grouped value inline.
- A view first kept grouped records back during any verification. On a slow cluster those overlap without end, so it now waits only for those of its reconcile, or of an absence in the group.
- The first random workload made 4 commits in a seed and almost no recovery. Stalling connections at their next grouped record raised aborts from 9 to 40 in about 2,000 seeds.
- Random seeds are weak against the recovery rules. Of 22 planted bugs, 12 failed within 300 seeds, and 10 survived 700 or more: they need a torn state and a particular quorum.
  Directed tests that write such states into the stores catch those 10, and seeds now catch 3 of them by checking rules 1 and 4 directly.
- The only two failing seeds were the checker's fault: an earlier commit can be acknowledged after a later one was cancelled, since it waits for the client's view.

## Cost

A plain write gains a pointer and a flag in its header in memory, and no byte on the wire or the disk. Pulls list every change of a grouped key, since a drain must carry
saved marks. Queued commits are not coalesced.

`BenchmarkCommit`, with three nodes and the client in one process on an 8-vCPU virtual machine, three runs. A commit has 10 keys of 300 bytes.

| call | p50 of one caller, ms | calls/s of 64 callers | their p99, ms |
|---|---|---|---|
| One `Put` of 3,000 bytes | 1.99, 1.36, 1.33 | 20,300, 22,300, 22,200 | 5.7, 4.0, 3.8 |
| `Commit` | 0.81, 1.47, 1.61 | 13,900, 15,000, 13,000 | 22.7, 10.1, 12.2 |
| 10 `PutAsync` | 1.46, 1.46, 1.81 | 12,100, 11,600, 10,400 | 9.5, 10.3, 12.6 |
| `AcquireGroup` | 2.07, 1.44, 2.60 | 7,300, 6,400, 7,800 | 32.5, 17.0, 14.8 |

One caller waits about as long as for one write. At saturation a commit costs about 1.6 writes, since each key is still an index update and two log entries on each voter.

## A test that was too strict

`TestCommit/concurrent_readers` required each pass over `Changes` to yield all ten keys or none, and failed on a starved machine with one key. In all 14
failures that we then provoked, that key had the same value as the other nine, under a recovery's new version. That is no part of a commit. The test now keeps
the last yielded item of each key, and requires them to agree after every pass, which is the promise itself.
