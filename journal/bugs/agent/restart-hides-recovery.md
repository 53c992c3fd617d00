# Restarts and recoveries of the agent misled its clients

**Found by** the tester of the clients, a model.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a recovery, `MGET` returned undone values for 0.5 s | The view serves them until it has reloaded | The agent empties its cache while no connection is served | `TestAgentReopensItsWriterAfterEachRecovery` |
| A flush succeeded after a recovery during a clean stop | Only a running agent noticed one | The epoch file has the incarnation | `TestAgentReportsARecoveryDuringItsStop` |
| After `kill` and an immediate start, the next restart was fenced | The stopping agent stored its epoch over its successor's | The file has a lock until the exit | `TestStartWaitsForTheExitOfThePreviousAgent` |

**Cost.** The cache is cold after a recovery. A start waits up to a minute for its predecessor's exit. The first two scripts ran with marks.
