# Atomic commits

## The problem

A killed zone left a player's gold and inventory inconsistent in 2 to 6 of 100 kills. Keys with one `{tag}` share their replicas, but each is
a Paxos register of its own, and pulls, transfers and feeds carry each key's current state alone. Plain writes must pay nothing for the fix.

A state is **closed** if, whenever it has a key at or after its write in a commit, it has every other key of that commit at or after its write.
The newer of two closed states, key by key, is closed. Every read of several keys must return a closed state.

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
   and is not before it, proves the commit.
3. **Expose.** Marking an intent saved marks its whole cycle, in one step. If the cycle is complete and each key was at its previous version, the state
   stays closed. Any other change of a grouped key leaves the slot **open**, until a barrier that started later completes: all that the change depends on was saved before it.
4. **Confirm.** A phase 1 other than a recovery's that finds a grouped record succeeds only once two voters durably have that record saved in a closed slot.
   So before a new generation erases the proof of rule 2, every commit in the key's history is saved, on all its keys, at a quorum.
   A phase 1 for a commit also waits until the newest record is saved.
5. **Purge.** A grouped tombstone is purged only after every voter has pulled the log up to a moment at which its slot was closed. Pulls list every change of a grouped key.
6. **Recover.** A voter with an overdue intent runs phase 1 on the members, following the cycle.

   | it finds | it does |
   |---|---|
   | Every intent | Proposes copies of all, as one commit |
   | A proof by rule 2 | Rewrites the intents that it found as ordinary records |
   | Anything else on a member | Rewrites that record, the **witness**, so that the member's intent can never be chosen. (A witness that is another commit's intent stays pending.) Then, for each intent, it reads the newest saved record of a quorum, runs phase 1 again, and if the intent is still the newest, writes that saved record over it |

## Safety

*A committed commit is never undone.* Paxos returns its intent, a copy or a descendant on every member. A descendant in the same original generation is a
proof. One in a later generation, or an absent key, is a witness, but by rules 4 and 5 the commit was saved at a quorum before that witness existed. The
saved record that is read after the witness is then the member or a descendant.

*An uncommitted commit is never exposed.* Only a whole accepted proposal or a proof marks or rewrites an intent as saved, and rule 4 never hands a pending
intent to a client. An abort follows a chosen witness, after which no quorum can find every intent.

| case | outcome |
|---|---|
| The commit is at one voter, and another writer acquires one member through the other two | That writer's record is the witness. If it is itself at a minority and unseen, the copies have higher generations, and it loses |
| A later plain write reaches a voter that missed the commit | Its previous version differs, so the slot is open until a barrier |
| A crash tears the appends or the marks | Intents remain, and a restarted node serves only after a barrier, which waits for them |
| A hedged or delayed duplicate | It has the same versions. It is acknowledged if a member is saved at its version, and refused if any is superseded |
| A writer is preempted with an unknown outcome | It runs phase 1 on all members. An original of its own means saved. It repeats the commit only if a member proves that it was not applied |
| Handoff, resync, transfer | Unchanged. A new voter serves after a barrier, and what it copies as a voter opens the slot |

## Reads

- **`GetMany`** keeps the keys of a slot in one request, which a node answers while the slot is closed. A run that exceeds a reply is read until two passes agree.
- **A stream** queues grouped keys, and absent tagged ones, by slot. It reads all that are queued for a closed slot at one instant, and sends them in one update.
- **A view** publishes an update's grouped records under a sequence lock, which `AppendItems` and `Changes` check. While it reconciles with a new source it keeps them back.
  An own commit is published at once if the view has each member's previous version, and otherwise the call waits for the stream. A plain read never updates a grouped key in a view.
- **A backup** first pauses commits, and a snapshot in which some key's newest record is an intent is invalid. Any two valid snapshots then have every
  committed member and no other, so an export may change its voters within a slot.

A key that a plain write creates again after its tombstone was purged has no tie to earlier commits.
