# A restarted writer found its predecessor's ephemeral keys

**Found by** a tester of the clients, a model.

**How it showed.** For about a second after a restart or an adoption, `SET NX` answered nil for a key that then vanished, `SET XX` revived it, and `INCR` got `NOTOWNER` with the caller's own name.

**Cause.** Only acquisitions and scans asked `IsOrphan`. Conditions and deletes took the value as live, and the agent's updates reported the refusal of their read.

**Fix.** `Call.IsExpiring` covers an orphan and an overdue value. A condition waits for the nodes' delete of either, and a plain delete reports no value. The read within an update waits for an orphan's delete too.
`IfAbsent` now waits with reads, since an adopter's phase 1 is forced, and would preempt that delete. It thereby also waits for an adopted overdue value.

**Cost.** Those calls wait for up to 2 s in a healthy cluster. While the controller cannot confirm the fence, they wait until their timeout. A plain put does not wait.

**Test.** `TestHeirFindsNoEphemeralValueOfAFencedWriter`.
