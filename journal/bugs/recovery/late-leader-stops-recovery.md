# Nodes that returned and then elected a leader stopped their recovery

**Found by** the controller tester, a model, on real processes.

**Symptom.** Two nodes of three were suspended, and the operator recovered. When they resumed, the recovered nodes exited for good, and 100 acknowledged writes read as old.

**Cause.** Only a process in its first 9 s was kept from electing a leader against a recovery. An older one elected a leader on its return, ignored the announcements of the recovered one, and 6 s later had the evidence of a side that has gone on.

**Fix.** The age of the process no longer matters. One rule replaces it: **a leader counts only if it was established before the node met the recovery.**

- A leader is established once the node has heard it for 9 s, with no gap over 6 s. Only such a leader renews the grace period.
- A node that meets the recovery without one is *suspended* until 9 s after the last contact. It renews nothing, follows announcements, [refuses clients](abandoned-nodes-serve-at-restart.md), and asks its controller replicas for their grace period.
- If a replica has an established leader, only this node was away, and the suspension ends. If none has a grace period left, the node exits.
- Otherwise the recovered leader decides as before. It yields only to a grace period that was renewed after the recovery.

A borrowed grace period now counts from the request. Counted from the last answer, repeated requests would extend it.

**Rejected.** Treating a node whose grace period has ended as newly started. That leaves the bug for an absence under 30 s.

**Cost.** A majority that is between leaders when it meets a minority's recovery refuses clients until 9 s after that minority has exited.
One that was between leaders from before the recovery until they meet looks like lost nodes. It exits, and keeps its data.

**Limit.** A virtual machine whose clock stops with it sees no gap, so its leader still counts as established.

**Tests.** `TestLeaderElectedAfterTheReturnDoesNotStopRecovery`, `TestEarlierGroupServesClientsAfterMinorityHasExited`.
