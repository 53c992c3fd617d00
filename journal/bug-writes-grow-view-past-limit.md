# Writes took a view past `MaxBytes` without bound

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it showed.** A view with a `MaxBytes` of 4 MiB held 102 MB after writes under its prefix. Another, whose program had called `Changes` once, kept 21.5 MB of deleted keys. The C library's set of changes had no bound either.

**Cause.** Only a watch checked the limit, since only a watch could return an error.

**Fix.** Past 1.5 times `MaxBytes`, a view first fails its incomplete watches, and then ends its streams permanently. It keeps its contents with growing lag, and `View.Err`, watches, `ringkv_take_changes` and `ringkv watch` report the cause.
The margin is for programs that watch until `ErrViewFull`, whose views the next write would otherwise stop. A key that the client writes afterwards is unloaded, so no write waits and no read misses an own write.
Changed keys without an entry count in `GetBytes`, and unwatched keys leave the set. The agent keeps its own bound.

**Rejected.**

- *Drop the largest prefix, as the agent does.* A program that mirrors the view would keep stale keys with a low lag.
- *Pause, and resume when there is room.* The view cannot see the deletes that would make room, and its client's commits would wait for it.
- *Close the view.* Local reads must always be served.

**Cost.** A view that used to grow past that size now stops, and the program must create another. Tombstones count for their 10 s, so a burst of deletes can stop a small view.

**Tests.** `TestWritesKeepAViewWithinMaxBytes`, `TestUncollectedChangesStayWithinMaxBytes` and the others in `internal/view/overflow_test.go`. For C, `test_overflow` and `test_removed_keys_are_bounded`.
