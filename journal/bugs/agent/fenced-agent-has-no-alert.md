# No alert fired for an agent that started fenced

**Found by** the operator's tester, a model.

**How it showed.** The agent answered 100 writes with `FENCED`, and `ringkv_client_failed_writes_total` stayed 0.

**Cause.** Only a writer counted failures, and this agent had none.

**Fix.** The counter includes each write command that the agent refuses before it reaches a writer: fenced, denied, overloaded or timed out behind a transaction.

**Test.** `TestAgentLimits/writes_while_fenced`.
