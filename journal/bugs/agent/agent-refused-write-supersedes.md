# A refused command blocked the last write of a key's owner

**Found by** the connectors' tester, a model.

**How it showed.** One zone's `RKV.ACQUIRE` got `NOTOWNER`. 2 s later the owner sent `RKV.RELEASE` and half-closed, and was refused, although no other connection had written the key.

**Cause.** A command counted as a write from its submission, whatever its outcome, and since [an earlier fix](delayed-write-of-another-name.md) under every name. A refused `RKV.OPEN` did too.

**Fix.** Only a command that succeeded, or whose outcome is unknown, supersedes a closed connection's. An incomplete write does so under the same name. Under another name, the closed connection waits for its outcome.
Later writes of the key queue behind that connection, so clients that poll with `RKV.ACQUIRE` cannot starve it.

**Cost.** That wait, of at most `--write-timeout`, and 16 more bytes for each of up to 200,000 recent keys on TCP.

**Test.** `TestRefusedCommandDoesNotBlockAHalfClosedConnection`.
