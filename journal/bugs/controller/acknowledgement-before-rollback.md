# One rolled-back disk of five made the controller issue an epoch twice

**Symptom.** `TestAcknowledgementFromBeforeARollbackCommitsNothing` got epoch 1 from two opens, for 20 of 20 seeds at `0b590d3`.

**Cause.** Replica R acknowledges an entry, and restarts on an older disk. Three witnesses attest to that disk before any of them has the entry. One then gets it,
and the leader commits it with that witness and R's dead process. R and the two others are a majority without the entry.

**Fix.** Every envelope names the restarted processes that its sender has heard. A candidate, or a leader with uncommitted entries, that learns of a new one starts
an election before it reads the envelope's Raft message. This is a form of the crash vectors of Michael, Ports, Sharma and Szekeres (DISC 2017).

| option | result |
|---|---|
| Order the processes of a replica, and drop the older ones' acknowledgements | A rolled-back disk cannot number its processes |
| Pass on second-hand IDs too | A burst of old IDs could push the one that matters out of a bounded list. The leader hears every replica itself, so first-hand lists suffice |
| Optional trailing fields | Wrong: they are omitted before a handshake ends, when an acknowledgement may already be queued. They are sent whenever format 5 is in effect |
| Ignore only the restarted replica until the open entries commit | Saves an election, but needs a timer for when they cannot. Not built |

**Cost.** The restarted node's own session makes the leader propose, so in 4 of 10 simulated rolling restarts of four followers the term changed. The election needs no timeout.
Replicas of 0.4 neither send nor get the IDs, so the rule protects a group once all run 0.5.
