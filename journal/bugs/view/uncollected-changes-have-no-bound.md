# A view kept every deleted key until the next call of `Changes`

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it showed.** A view of 4 MiB, whose program had called `Changes` once, kept 21.5 MB of keys that were created and deleted. `ringkv_take_changes` had the same list, and unwatched keys stayed in both.

**Cause.** Only a call removed a key from the set of changes.

**Fix.** Keys that entered and left the view between two calls are dropped once they take a quarter of `MaxBytes`. No call has reported such a key, so a copy that a program builds from the changes stays exact.
A key that a running call may still report is kept. The set thus holds the keys of the view at the last call, its present keys, and that quarter. The same run keeps 89 KB.
An earlier fix [stopped the view](writes-grow-view-past-limit.md), and was undone.

**Cost.** Past that quarter, a program that saw such a key only through `Get` or `Scan` gets no delete for it. `GetBytes` does not count the set.

**Tests.** `TestUncollectedChangesStayWithinMaxBytes`, `TestUnwatchedKeysLeaveTheChangeSet`, `TestCopyFromChangesStaysExactPastTheLimit`, and `test_removed_keys_are_bounded` for C.
