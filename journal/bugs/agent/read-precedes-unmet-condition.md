# A read showed the value that `SET XX` had found absent

**Found by** the third tester of the agent, a model. 0.5 has it too.

**How it showed.** With no fault, `SET XX` of a cached key got nil 30 ms after its deadline, and the next `GET` had the old value: 38 of 2,194 rounds.

**Cause.** Phase 1 decides a condition at a voter, and only saved writes and plain reads were ordered with the agent's view. So expiry was one trigger among others.
The test found the reverse too: `SET NX` got nil for another name's new key, and `GET` then got nil.

**Fix.** The writer repeats its read-only phase 1 while the view of `OrderPlainReads`, which only the agent has, contradicts the refusal. It already waited that way for an expiry.
Passing the record to the view would not do: phase 1 returns no value, and a member of a commit must not arrive alone.

**Cost.** Such a refusal takes further round trips until the view has caught up, or has loaded the key. If that takes over `--write-timeout`, it gets `UNAVAILABLE`. A condition that is met costs nothing.

**Test.** `testGetFollowsUnmetCondition` failed in 4 of 5 runs without the fix.

**Updates had it too,** as the tester of this fix, a model, found: `GETDEL`, `PERSIST` and others take an absence from the refusal of an internal read, which did not wait. It now does, and the test covers three of them.

**Three paths remained,** as the fourth tester of the clients, a model, found. The fix had a rule of its own, which compared existence, where plain reads compare versions.

| path | stale reads before | after |
|---|---|---|
| The agent had not cached the key, and loaded it from its relay's cache | 430 of 600 | 0 of 600 |
| The view had an earlier absence, and the value between the two was still in the stream | 10 in 36 | 0 in 169 |
| `SET NX KEEPTTL` found another name's value | 45 of 55 | not run again |

A refusal now follows the rule of a plain read: it waits until the view has its version, or a later watermark, and later loads of the key ask for a barrier. It keeps its first version as the target, or a key that keeps changing would starve it.
The tests are `TestRefusalWaitsForItsVersion` and `TestFirstLoadAfterARefusalAsksForABarrier`.

**The wait had cost availability,** as the same tester found. `INCR` of an expired counter got `UNAVAILABLE` while the view lagged (12 of 12), and so did `SET NX` under a prefix that was loading (11 of 20).
The view now takes a tombstone from the refusal, as it does from a plain read, and a watermark ends the second wait. Both scripts pass (`TestRefusalForASavedTombstoneWaitsForNoStream`).
A refusal for a value, or for the tombstone of a key with a tag, still waits for a view that lags. So does an update of another name's key, which then gets `UNAVAILABLE` in place of `NOTOWNER`.
