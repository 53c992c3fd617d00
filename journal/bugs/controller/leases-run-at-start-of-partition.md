# Short leases lapsed at the start of a partition from most nodes

**Found by** the core tester, a model: with 3 controller replicas of 9 nodes cut off from the rest and from the client, writers with a lease of 2 s were fenced.

**Cause.** The leader stops its lease clock while under half of the members report, and a silent node counts as reporting for 2 s. Before a lapse it proved only its Raft majority, which it had.

**Fix.** Half of the members must also answer a poll that follows the deadline. When the leader finds that it has lost them, its lease clock goes back by up to those 2 s.

**Cost.** A lapse takes a message to and from each node, at most 20 times a second. After such a partition, or a pause of the leader of 1 to 2 s, a dead writer can lapse up to 2 s later than before.
A node of 0.5 cannot be polled, and counts as answering while it reports.

**Test.** `TestNoLeaseLapsesAtTheStartOfAPartitionFromMostNodes`. The tester's script now ends with 0 of 20 writers fenced.
