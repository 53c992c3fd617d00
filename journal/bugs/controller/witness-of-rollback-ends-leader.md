# The witness of an undetected rollback costs the controller its leader (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the tester of known losses, a model, on real processes.

**How it shows.** Of three replicas, A is rolled back unnoticed, and works with C. When B returns, no leader remains, although all three run.

**Cause.** B exposes A, which gives up its disk. B has committed entries that the log of A and C contradicts, so it discards its replica. C alone is no majority.

**Not fixed.** Both logs have committed entries that the other lacks, so any choice loses confirmed commands. That choice is left to `recover --accept-data-loss`.
The rollback goes unnoticed only by the override, when [its witnesses have lost their disks too](term-with-two-leaders.md), or when a virtual machine is [restored with its memory](refused-connection.md).

**Why no leader is right.** Let A and B confirm `writer retire x` at some log index, and A and C, after the rollback, confirm an `OpenWriter` of `x` at the same index.
No single log has both answers. A leader with B's log takes back the open, and one with C's lets a retired name write. The ranges have diverged in the same way.
A has given up its disk, so any majority needs one of B and C to drop committed entries. Doing that without an operator would turn a reported conflict into a silent loss.
Both tests also check that `recover` then restores a leader.

**Tests.** `TestControllerKeepsALeaderWhenTheWitnessOfAnUndetectedRollbackReturns` and `TestControllerKeepsALeaderWhenAnOriginalDirectoryReturnsAfterTwoRollbacks`, both expected to fail.
