# Writes took a view past `MaxBytes` without a bound

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it showed.** A view with a `MaxBytes` of 4 MiB held 102 MB after writes under its prefix. The agent has its own bound. [Uncollected changes](uncollected-changes-have-no-bound.md) are fixed separately.

**Cause.** Only a watch checks the limit, since only a watch can return an error.

**Built and undone** (`5e97816`). Past 1.5 times `MaxBytes`, a view stopped for good, and a new `View.Err` said why. The 4 MiB view then held 6.3 MB. The tester of that change, a model, showed that it was worse than the bug:

- A program that followed the manual, which allows the growth, got only a growing lag. Tombstones alone ended a `ringkv watch` of 500 small keys.
- Two concurrent watches of one oversized value stopped a view without any write.
- So did a reconciliation, which adds the new keys before it removes the purged ones, although the live data never passed the limit.

**Rejected on paper.**

- *Drop the largest prefix, as the agent does.* `Changes` and `OnChange` have no way to say so, and a program that mirrors the view would keep stale keys with no sign.
- *Stop following at the limit, so that `Lag` grows.* No answer is wrong, but the view cannot see the deletes that would make room, and its client's commits wait for it.

**Why no compatible fix exists.** The released manual says that a view never evicts, that a prefix covers every future key, and that `Get` reads it from memory within a second.
Random values do not compress, so a view that keeps those promises holds every byte that is written under its prefix. The reader cannot refuse another process's writes.
Any bound therefore withholds a write from a program that followed that manual. Refusing only new keys does too: the tester's program expects one at 2.3 times `MaxBytes`, and the test below allows twice `MaxBytes`.

**Fix,** with an upgrade step. Past twice `MaxBytes`, a view [evicts its largest watches](../../decisions/view-eviction.md) and reports that. The 4 MiB view holds nothing after the same writes.

**Tests.** `TestWritesKeepAViewWithinTwiceMaxBytes` and the others of its file, `TestWatchExitsOnceWritesPassTwiceMaxBytes`, and `test_eviction` in C.
