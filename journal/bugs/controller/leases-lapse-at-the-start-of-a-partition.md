# Short leases lapse at the start of a partition from most nodes (open)

**Found by** the core tester, a model.

**How it showed.** Of 9 nodes, three controller replicas with the leader were cut off for 6 s. On the other side, 18 of 20 writers with leases of 2 s were fenced. Leases of 4 s all held.

**Cause.** The leader stops the clock of the leases once most nodes have been silent for 2 s, and counts those 2 s.

**Not fixed.** A lease should end only once half of the members have been heard after its deadline.

**Test.** `TestNoLeaseLapsesAtTheStartOfAPartitionFromMostNodes` is expected to fail.
