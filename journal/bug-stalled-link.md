# A link that stalled only established connections was not detected

**Found by** the author of the probes, a model. A developer, also a model, repeated it on eight real processes under load.

**Symptom.** Packets of over 1,400 bytes between one voter and its neighbors were dropped. After 40 s it was still a voter, 41 s behind. A neighbor was then killed: writes failed, and lag grew to 15 s, the end of the run.
Dropping a connection's packets after its first 4,000 bytes did the same.

**Cause.** A probe was small, and used a new connection. Any message also cleared the suspicion, and each redial delivered a few.

**Fix.** A probe and its reply are padded to 9,000 bytes. A message from the neighbor offsets only as much silence as it lasts, and a link that counts as cut needs an answered probe.
In both runs the voter was then demoted after 5 s and replaced. The later kill failed no write, and lag stayed at 51 ms or less.

**Open.** A connection that stalls later than a probe is long still passes. With stalls after 100,000 bytes the voter kept up in bursts and stayed. After the kill, 3 writes timed out in 15 s, and lag reached 2.3 s.
Counting the neighbor's timeouts would also demote overloaded nodes. It would not last either: a replaced node has no such connection, so it would take back its arc at once.
`TestVoterWhoseConnectionsStallLateIsReplaced` is the expected failure.

**Cost.** 18 KB for each probe of a silent neighbor, at most twice a second.

**Test.** `TestVoterWhoseLargePacketsAreLostIsReplaced`.
