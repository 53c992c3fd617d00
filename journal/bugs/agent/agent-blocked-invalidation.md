# A blocked connection got no invalidation

**Found by** the connectors' tester, a model.

**How it showed.** While a connection waited in `RKV.WRITERS ... BLOCK`, node-redis served an old value from its cache, without limit.

**Cause.** The poll ran on the connection's goroutine, which alone sends invalidations. `RKV.ADOPT`, `SCAN` and `RKV.OWNED` did the same.

**Fix.** On a tracking connection, `runBlockingCall` moves the call to another goroutine, and sends invalidations meanwhile.

**Cost.** One goroutine for each such call.

**Test.** `TestReadsOfOneConnection/invalidation_while_blocked`.

**The same elsewhere.** The clients' tester, a model, read that `RKV.FLUSH`, `RKV.OPEN` and a command behind a waiting write held invalidations for up to `--write-timeout`. They now send them;
`TestInvalidationsContinueWhileAWriteWaits` shows it. A read from the cluster and an `EXEC` still hold them for that time, since their reply must precede the invalidation of its keys.
