# `writer retire`, and commands during an upgrade, took a running writer's keys

**Found by** the tester of the recovery's fixes, a model.

**Symptom.** `writer retire` fenced a connected zone for ever. In a cluster with a node of 0.5, `delete --prefix` deleted the keys of a leased zone whose relay was down.

**Cause.** `writer retire` made no check. A node of 0.5 neither sets nor forwards the field that reports a lease, and the [check](relay-restart-hides-running-writer.md) read its absence as no lease.

**Fix.** `writer retire` makes the check unless it has `--force`, or the name is already retired. A writer that opens between the check and the retirement is fenced, just as one that comes later is refused.
Until the ring has format version 6, each name is checked by itself, and an open epoch counts as leased unless the controller says that it needs a close.

**Cost.** Retiring a crashed writer waits 3 s, or is refused until its lease lapses. The game of `promisecheck` passes `--force`, so that its kills still interrupt the retirement itself.
During an upgrade, a killed command's lease counts too. Only an operator may list names, so a writer's credential, or a client of a relay, then needs `--force` or `--take-over` for any open name.
`writer list` shows no lease until the upgrade ends.

**Tests.** `TestRetirementOfAConnectedWriterNeedsForce`, `TestLeaseCountsAsRunningUnderFormatVersion5`.
`TestCheckOfAStoppedWriterWaitsAgainOnlyAfterTheRestartOfAMajority` replaces a test that passed with or without its restart.
