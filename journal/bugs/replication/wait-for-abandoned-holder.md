# Ranges waited for nodes that a recovery had given up

**Found by** the tester of disks, a model, in the first version of [the wait for holders](old-disk-votes.md).

**How it showed.** 7 nodes lost power, and two did not survive. After `recover --accept-data-loss`, 8 of 11 ranges still saved nothing.

**Cause.** The command restarts only the ranges without a quorum. In the others, the survivors still awaited the two nodes, which can never return with their disks.

**Fix.** A holder whose disk the ring has as abandoned is not awaited.

**Cost.** None beyond the loss that the command accepts.

**Test.** `TestRestartedNodeDoesNotWaitForAHolderThatARecoveryHasAbandoned`.
