# Two agents that started together both took one name

**Found by** the developer of [an earlier fix](waiting-writer-checks-end-together.md), a model, from the code.

**How it showed.** Two agents without a stored epoch started under one name, 0 to 9 ms apart. Both became ready in 72 of 100 rounds on real processes, so one was fenced. `put`, `delete`, `release` and `import` had the same gap.

**Cause.** The check for a live process and the open were separate steps. An epoch is also issued before any node lists its writer.

**Fix.** The check first reads the name's epoch from the controller, and the open is refused unless the name is still at it. The check then starts again.
If that epoch is open and no node has received it, the check waits up to 3 s for its writer. Exactly one agent started in each of 100 rounds.

**Rejected on paper.** `IfEpoch` passes over the open of a tool, and refuses every adopted name. Waiting for every open name would delay each start after a crash.

**Cost.** One more commit for each check, which now needs a controller leader even to refuse. `CommandReply` has a new optional field.
The check of a crashed writer's name takes 3 s if the nodes are not upgraded, or all have restarted since. So does an `import` under such a name, always.
A process that stalls for over 3 s inside its open counts as idle, like any paused one.

**Tests.** `TestOpenDuringTheCheckOfANameIsNotFenced`, `TestImportSparesAToolThatStartsAfterItsCheck`, `TestWriterCheckWaitsForAnOpenThatHasReachedNoNode` and `TestWriterCheckDoesNotWaitForACrashedWriter`.
