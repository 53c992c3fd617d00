# A reconnected client created a sold key again

This describes releases up to 0.4. [Former owners](../../decisions/former-owners.md) replaced the mechanism, its remaining cases and their tests.

**Found by** the project, which had recorded it as [open](sold-key-returns.md#what-stays-open).

**How it showed.** A client of an agent wrote a key under `RKV.OPEN`, and a buyer took and deleted it. The client reconnected and opened its name again, and `SET` created the key. A Go or C program that reopened a name did the same.

**Cause.** Claims ended with their writer, although the process that held them went on.

**Fix.** A client keeps the claims of its closed writers. Once an open has fenced its predecessor, it takes the claims of the name's previous epoch, if that writer was one of this client, closed or not.
The open's guard gives that epoch. After any other open of the name, also a tool's, nothing is inherited, so no key that another process deleted under the name is refused.
On real processes the `SET` now gets `NOTOWNER` 25 s after the sale, and kept, deleted, expired and new keys get `OK`.

**Cost.** Up to 4 MiB in each client, which is about 170,000 claims. A close or reopen copies at most that much on the loop. The oldest writers' claims go first, and a writer with more passes on none.

**What remains.** A new process has no claims, and [no bounded store can supply them](sold-key-returns.md#what-stays-open).

**Tests.** `TestReconnectedClientDoesNotCreateASoldKey`, `TestWriterInheritsTheClaimsOfItsPredecessorInTheSameClient`, `TestWriterInheritsNoClaimsAfterAnotherOpenOfItsName` and `TestClaimsOfClosedWritersAreBounded`.
`TestReopenedWriterDoesNotCreateAKeyThatItsPredecessorLost` now reopens in a new client, and is expected to fail.
