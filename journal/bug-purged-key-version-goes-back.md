# The version of a deleted key goes back to 0.0 (open)

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it shows.** `Client.Get` of a deleted key has version 1.2, and 0.0 after the purge, about 20 s later. A view of its prefix forgets the tombstone after 10 s, and takes it again from a plain read of the same client.
No value returns, and a key that is created again has a higher version than any before.

**Cause.** A tombstone is the only record of a deleted key's version, and keeping each one would let deletes fill the index.

**What was tried, on paper.**

- *Report the slot's floor for an absent key.* A version for absent keys must be at least every purged one and below every later creation. A view drops a tombstone before its voters raise their floors,
  and another key of the slot can be created in between with a lower generation. Its version would then go back, with a value. A key that never existed would also lose its documented 0.0.
- *Give every deleted key 0.0 at once.* The step back would then follow every delete, and a program that waits for the version that `Delete` returned would wait for ever.

**Test.** `TestVersionOfADeletedKeyNeverGoesBack`, which is expected to fail.
