# A wide `DEL` took the agent past `--max-bytes`

**Found by** the clients' tester, a model.

**How it showed.** One `DEL` of 250,000 keys took an agent of 64 MiB to 441 MiB, and could time out with `UNKNOWN`.

**Cause.** The agent checked the pool for writes once, and then submitted every delete.

**Fix.** Such a command runs in batches, and each passes the checks of a write, so a closed connection's later batch cannot delete another's newer value. Permissions are checked for all keys first. The same run peaks at 76 MiB.
A refusal of wide commands would have broken programs within the documented limits.

**Cost.** It does not overlap the other commands of its connection, each batch has its own `--write-timeout`, and a transaction can run between two batches. After a timeout it omits the later batches, also their keys in available ranges.

**Tests.** `TestWideDeleteStaysWithinTheAgentsMemoryLimit`, `TestWideDelete`, `TestWideDeleteEndsAtItsFirstTimeout` and `TestWideDeleteOfClosedConnectionKeepsALaterWrite`.
