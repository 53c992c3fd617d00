# Writes take a view past `MaxBytes` (open)

**Found by** the project itself, which documented it, and shown by a tester of the known answers, a model.

**How it shows.** A view with a `MaxBytes` of 4 MiB held 102 MB after writes under its prefix. Another, whose program had called `Changes` once, kept 21.5 MB of deleted keys. The agent has its own bound for both.

**Cause.** Only a watch checks the limit, since only a watch can return an error.

**Designs so far.** Neither is built.

- *Drop the largest prefix, as the agent does.* `Changes` and `OnChange` have no way to say so, and a program that mirrors the view would keep stale keys with no sign.
- *Stop following at the limit, so that `Lag` grows.* No answer is wrong, but the view cannot see the deletes that would make room, and its client's commits wait for it.

**Tests.** `TestWritesKeepAViewWithinMaxBytes` and `TestUncollectedChangesStayWithinMaxBytes`, which are expected to fail.
