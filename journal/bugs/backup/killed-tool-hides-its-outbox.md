# A repeated delivery succeeded, and delivered nothing

**Found by** the tester of the restore's fixes, a model.

**Symptom.** After a SIGKILL of `writer deliver` or `writer close --force`, the repetition exited with 0 and `status` had no warning. About 2,000 payments stayed in the outbox.

**Cause.** The search for [stranded entries](stranded-outbox-entries.md) omitted every open name. The killed command had opened the name with a lease of up to 13 minutes, and a tool's epoch resumes no outbox.

**Fix.** The entries of a name that a tool has leased count as stranded. The delivery reopens the name at that epoch if no node lists it, and otherwise fails.

**Cost.** The repetition waits 3 s for the tool to reconnect. `status` lists the names once more if an open one has outbox keys, and also warns while a delivery runs.
A tool's lease still hides the entries until it lapses from the `status` of a credential other than an operator's, and until every node runs 0.6: a leader of 0.5 does not say whose a lease is.

**Tests.** `TestDeliveryFinishesTheOutboxOfAKilledTool`, `TestDeliveryFencesNeitherARunningToolNorALeasedWriter`.
