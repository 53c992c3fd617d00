# A flush confirmed failed writes on another connection

**Found by** the ownership check of 0.5, and again by the tester of the connectors, both models.

**How it showed.** `RKV.FLUSH` answered `OK` for an unsaved `RKV.SETASYNC` when a pool opened a connection after another process had acknowledged the failure, after a reconnection, and after a crash without `--writer` or with another `--listen`.

**Cause.** The command did not say which writes it asked about. The agent guessed that from the age of the connection, and connections are anonymous. [Three earlier fixes](flush-repeated-on-its-connection.md) refined the guess.

**Options.** A reply of `RKV.SETASYNC` that identifies the write would break programs that never flush. A flush that returns the next mark lets one thread skip another's failure.

**Fix.** `RKV.MARK` returns a random log ID and a sequence, and `RKV.FLUSH mark` covers the name's writes since then. The agent keeps only the failure with the highest sequence, and answers `UNKNOWN` for a log that it does not have.
A stop stores the log in the epoch file, and a start removes it. That deleted the report numbers, the acknowledgement, the inherited failures and the hashes of evicted names.

**Cost.** Programs that flush must change, and send one more command. A flush no longer waits for other connections' synchronous writes. `QUIT` fails for any earlier failure of its connection. After `--take-over`, and without `--writer` after any restart, earlier marks are unknown although the writes may be saved.

**Tests.** `TestAsyncWrites` (`flush on any connection`, `flush after a restart`, `flush without a mark`) replaces the tests of acknowledgements. `TestMarkOfAnEvictedNameIsUnknown`.
The tester's script ran with marks, and with a further check that a repeated write is confirmed and saved.
