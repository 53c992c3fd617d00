# A restore counted itself as a live writer

**Found by** the [tester of the archive](../../measurements/archive-check.md), a model, in the runbook "Undo a bad release". No release has it.

**How it showed.** A key had moved from `zone-1` to `zone-2` since the restore point, and `zone-2` had a key of its own to restore. With both zones stopped, `restore` wrote part of the keys, and then failed with `a live process holds the writer name "zone-2"`.

**Cause.** Before and after it takes keys from a name, the restore asks the nodes whether a process holds that name. They listed the restore's own writer. `import` takes keys under their owners' names only with `--force`, which skips the check.

**Fix.** For a name that the restore has opened, it checks that its writer is not fenced.

**Rejected.** Skipping those names, which would miss a zone that starts during the restore.

**Tests.** `TestRestoreReturnsKeysThatMovedBetweenZones` and `TestRestoreTakesNoKeyFromAZoneThatStartsBetweenPages`.
