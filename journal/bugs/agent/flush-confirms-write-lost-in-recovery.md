# Under RKV.OPEN, a flush confirmed a write that a recovery had undone

**Found by** the tester of the agent's fixes, a model.

**How it showed.** After `recover --accept-data-loss` a client opened its name again, and the flush of its old mark answered `OK` for a lost write.

**Cause.** Only the writer of `--writer` compared the cluster's incarnations. The log of an opened name outlives its writers too.

**Fix.** Each `RKV.OPEN` compares the incarnation with that of the name's last open, and fails the flushes of earlier marks if it differs.

**Test.** `TestAgentReportsARecoveryToANameThatIsOpenedAgain`.
