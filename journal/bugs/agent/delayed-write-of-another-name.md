# A retransmitted write under another name overwrote a saved one

**Found by** the tester of claims and delayed writes, a model.

**How it showed.** On an agent without `--writer`, a segment with `RKV.ACQUIRE` and `RKV.RELEASE key older` was lost. The client closed, and saved `newer` under another name.
The retransmission arrived with the close, and the key held `older`. In the same way a lost `SET` created a deleted key again.

**Cause.** Only the shared writer's keys were [stamped](agent-close-behind-backlog.md). Ownership was taken to separate two names, but a released or absent key has no owner.

**Fix.** Every write goes through `submitOrderedWrite`. Keys and writer names now share the stamps, so their hashes differ.

**Cost.** A TCP agent without `--writer` pays what one with it does: a mutex for each write, up to 7 MB, and two round trips for a contended write, at most once in 10 ms.

**Test.** `TestDelayedWriteOfAnotherNameIsRefused`.
