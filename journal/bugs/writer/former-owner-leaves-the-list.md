# A former owner left the list, and revived a sold key

**Found by** the writer tester, a model, on real processes with no fault. The second case was a stated limit of 0.5.

**How it showed.** A former owner's plain `Put` created a deleted key (1) after its own `Delete`, or `Release` of nil, with `IfAbsent`, and (2) after four other names had lost the key.

**Causes.** Every record of a name dropped that name from the former owners, also one that only tests an absence. And a fifth name displaced the oldest, without a trace.

**Fix.** A delete or a release without a value keeps its name listed. A list that overflows ends with a marker, and then counts every name as a former owner, except the last to take the key.
The marker has the form of a name's hash, with 32 set bits and 32 bits of that name's, so neither the wire nor the disk format changes.

**Options.** A plain flag would refuse the owner after its own delete or expiry. A Bloom filter in the same 32 bytes is full after a few dozen zones, and a process of 0.5 would misread it.

**Cost.** Once five names have lost a key, any other name needs `Acquire` or `IfAbsent` to create it within the retention. [The first design](../../decisions/former-owners.md#what-the-first-design-had-wrong) avoided that, at the price of this bug.
A writer or a node of 0.5 can push the marker out, and a list that overflowed under 0.5 has none.

**Tests.** `TestTestOfAbsenceEndsNoLoss` and `TestNoNumberOfLossesMakesAFormerOwnerNew`. The checkers of the simulator and of promisecheck no longer end a loss after four others, and accept the refusal of another name after five.
The simulator also draws deletes with `IfAbsent`.
