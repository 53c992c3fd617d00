# A link that stalled only established connections was not detected

**Found by** the author of the probes, a model. A developer, also a model, repeated it on eight real processes under load.

**Symptom.** Packets of over 1,400 bytes between one voter and its neighbors were dropped. After 40 s it was still a voter, 41 s behind. A neighbor was then killed: writes failed, and lag grew to 15 s, the end of the run.
Dropping a connection's packets after its first 4,000 bytes did the same.

**Cause.** A probe was small, and used a new connection. Any message also cleared the suspicion, and each redial delivered a few.

**Fix.** A probe and its reply are padded to 9,000 bytes. A message from the neighbor offsets only as much silence as it lasts, and a link that counts as cut needs an answered probe.
In both runs the voter was then demoted after 5 s and replaced. The later kill failed no write, and lag stayed at 51 ms or less.

**Cost.** 18 KB for each probe of a silent neighbor, at most twice a second.

**Test.** `TestVoterWhoseLargePacketsAreLostIsReplaced`.

## Connections that stall later

With stalls after 100,000 bytes the voter passed every probe, kept up in bursts and stayed. After the kill, 3 writes timed out in 15 s, and lag reached 2.3 s.

**Fix.** A neighbor that is silent and yet answers its probe, three times in a minute, gets a long probe: 128 padded round trips on one connection, each with its own timeout.
Two consecutive ones that time out after their first reply, or [eight that are reset](../controller/resets-count-as-stalls.md), make the link count as cut. They are repeated until one passes, so a replaced node stays out.
On eight real processes the voter was demoted within 15 s and replaced, and it returned once the fault had ended.

**Cost.** 2.3 MB for such a neighbor, at most once a minute while the probe passes.

**Left open then.** A connection that stalled after over 1.1 MB, or only at messages that no probe has, still passed. Counting the neighbor's timeouts or lag would also have demoted overloaded nodes, and a replaced node would have taken back its arc at once.

**Since 0.5** the long probe is gone, and [the progress of the pulls](../../decisions/lagging-voters.md) decides. `TestVoterWhoseConnectionsStallLateLosesItsVotes` covers all three kinds.
