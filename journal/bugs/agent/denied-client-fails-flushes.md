# A client without the name failed the name's flushes

**Found by** a tester of the clients, a model.

**How it showed.** After a read-only client's denied `RKV.SETASYNC`, the zone's `RKV.FLUSH` answered `permission denied`, although all its writes were saved.

**Cause.** Every authenticated connection's refused `RKV.SETASYNC` counted as a failed write of the agent's `--writer`.

**Fix.** It counts only if the client's credential covers the name. That costs nothing.

**Test.** `TestTLSClientsAreLimitedByTheirCredentials`, which also checks that a denied key of a client with the name still fails the flush.
