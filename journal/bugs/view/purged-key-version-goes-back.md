# The version of a deleted key goes back to 0.0

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it shows.** `Client.Get` of a deleted key has version 1.2, and 0.0 after the purge, about 20 s later. A view of its prefix forgets the tombstone after 10 s.
No value returns, and a key that is created again has a higher version than any before.

**Cause.** A tombstone is the only record of a deleted key's version, and keeping each one would let deletes fill the index.

**What was tried, on paper.**

- *Report the slot's floor for an absent key.* A version for absent keys must be at least every purged one and below every later creation. A view drops a tombstone before its voters raise their floors,
  and another key of the slot can be created in between with a lower generation. Its version would then go back, with a value. A key that never existed would also lose its documented 0.0.
- *Give every deleted key 0.0 at once.* The step back would then follow every delete, and a program that waits for the version that `Delete` returned would wait for ever.

**Built and withdrawn.** The client and each view remembered the version of every tombstone that they had seen, and returned it for an absent key. The test below passed, but the answer became worse.
If another writer creates and deletes the key again between two reads, the second read had version 1.2 and a lag of 13 ms, 20 s after 2.1 was saved. That understates the lag, and a program that waits for the later version or for 0.0 waits for ever.
`TestPurgedKeyDoesNotReadAsAnEarlierTombstone` shows it.

**Why no client can fix it.** After the purge, a replica's answer is the same whether or not the key was created and deleted again. No nonzero version that the client knows is right in both cases.
A replica that answers 0.0 for every key that never existed, and more for every deleted one, stores the set of all deleted keys, which has no bound.
So a fix must give up either bounded storage or the released meaning of 0.0, "the key has no record".

**Fixed: the repetition.** That argument forces one step back, not several. A view of a prefix took its expired tombstone again from a plain read or a reconcile, so it showed 1.2, 0.0, 1.2, 0.0 and announced the delete twice.
It now remembers the hashes of at least its last 16,384 expired tombstones, or one for each KiB of `MaxBytes`, and ignores those. That costs up to 2 MiB. In the tester's run each of three readers now goes back once.
A `Watch` of the key itself, or a plain read that moves to a replica that has yet to purge, can still show the tombstone again.

**The contract since 0.5.** `0.0` means "no version", and only the other versions of a key are ordered. The behavior is unchanged.

**Tests.** `TestViewDoesNotShowAnExpiredTombstoneAgain` and `TestNonzeroVersionsRiseAcrossAPurgeAndARecreation`.
