# A half-closed reader made `RKV.OWNED` and `RKV.ADOPT` fail

**Found by** the agent's tester, a model, on real processes. It was a regression of `d782d80`.

**How it showed.** Under `--writer`, one connection sent only `GET`s, half-closed, and read slowly. Both commands answered `UNAVAILABLE` on other connections, in a healthy cluster.

**Cause.** They waited for the end of each connection that had hung up. A connection parses nothing while its send is blocked, so the agent did not know whether a write remained.

**Fix.** A `writeScanner` numbers the commands as their bytes arrive, and records the last write. The scan waits until that write has been submitted, and the connection's writes are complete.
`FuzzWriteScanner` compares it with the connection's parser.

**Cost.** Under `--writer`, a pipelined `GET` took 730 to 820 ns of CPU time instead of 640 to 750, in three runs on a loaded machine. A write behind unread replies still delays both commands.

**Tests.** `TestHalfClosedReaderDoesNotFailScanOfOwnedKeys`, `TestScanOfOwnedKeysWaitsForAWriteBehindUnreadReplies`, `TestScanOfOwnedKeysWaitsForAnIncompleteWriteOfAHalfClosedReader` and `TestWriteScannerFindsTheLastWrite`.
