# A leader whose large packets were lost stayed leader

**Found by** the tester who followed other stores' bug reports, a model, on real processes.

**Symptom.** Packets of over 1,400 bytes from the controller leader were dropped. For the 50 s of each run, `RKV.WRITERS` failed, so no zone learned of a lapsed lease, and `status` found no leader.

**Cause.** Only the leader answers those requests, and its replies are large. Raft checks a leader with small messages.

**Fix.** One round of Raft heartbeats in 3 s is padded to 9,000 bytes, a jumbo frame. It stalls the connection, so the followers elect another leader. Every request for a vote is padded too, so the node cannot win again.
The padding is an unknown protocol buffer field, which earlier releases skip. Followers' replies stay small, so the node still counts toward a majority.

**Rejected.** Moving the leadership after commands time out: an overloaded leader would pass its load from one replica to the next.

**Limit.** A fault only between the leader and a node without a replica does not depose it.

**Cost.** The leader sends 12 KB/s more.

**Test.** `TestNodeWhoseLargePacketsAreLostDoesNotLead`.
