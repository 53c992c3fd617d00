# `import` with a writer credential timed out under many names

**Found by** the tester of key floors and opens, a model, on real processes. The [guarded name check](../operations/concurrent-name-checks.md) caused the first case.

**How it showed.** On a healthy cluster, `import` failed after a minute if 400 of its names had crashed before a full restart. It also failed, or came close to it, with 2,500 names and no restart.

**Cause.** Such a credential checks and opens each name by itself. Each check waited 3 s, 16 at a time, and all checks and opens shared one `--timeout`.

**Fix.** Every name gets its first poll before any check waits, so the waits overlap. Each check and each open has its own timeout, and the first failure ends them all.
The 400 names then took 18 s, and 14 s with nodes of `36fdf8d`. 4,000 names took 158 s on a loaded machine.

**Cost.** `--timeout` no longer bounds the whole check.

**Tests.** `TestChecksOfManyNamesShareTheirWait`, `TestEachNameHasItsOwnTimeout`, `TestChecksOfAllNamesDoNotShareOnePageTimeout` and `TestClusterCheckTimesOutAtASilentNode`.
