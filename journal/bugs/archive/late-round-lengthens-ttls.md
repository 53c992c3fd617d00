# Late rounds lengthened archived TTLs by seconds (partly open)

**Found by** the tester of the cuts' fixes, a model. Release 0.5 has it too.

**How it showed.** Two of eight nodes were paused for 13 s. The archived TTLs of the keys that other ranges saved meanwhile were 3 to 5 s too long.

**Cause.** A stored TTL gained the time to its round's last answer, since the coordinator did not know when each snapshot was opened.

**First attempt.** A late round was repeated once. That left two late rounds in a row, and exports. Repeating until a round is fast would leave a cluster with slow flushes without an archive.

**Second attempt.** TTLs were computed for the end of the round. The tester of forced acquisitions, a model, found that this shortened them: a key that was renewed to 4 s five times a second got 2.6 s beside two paused nodes. The record was the snapshot's, and its renewals were in no cut.

**Third attempt.** Each answer has the node's clock at its snapshot and at the reply, which bounds the clock's offset. A slow flush or a pending record does not widen the bounds. If they are over 230 ms apart, the coordinator reads that node's clock again, up to four times.
The TTLs from each node and the age are then computed for one instant, that of the first snapshot, and the margin has only the remaining error. So no TTL is below its snapshot's, and a late round changes no later cut.
A record that was pending in a snapshot starts its TTL at its save; without that, it ended early. The archive repeats a round that ends over 400 ms after its instant, unless the one before did too.

That left the error without a bound. Five slow exchanges in a row added up to twice the fastest of them, and a key that was saved between two distant snapshots gained their distance.

**Fourth attempt,** 859fae5b, which was reverted. A cut omits each voter whose offset is uncertain by over 230 ms, or whose snapshot may be over 400 ms after the first. If a slot then lacks a quorum, the round fails and is repeated.
So a TTL exceeds the nodes' by at most 300 + 3 × 230 ms, and that of a key that a snapshot has saved exceeds what it was given by at most 300 + 230 + 400 ms. Slow flushes count toward neither bound.
The snapshots of an export show one instant, so a single round needs no clocks. An export that has nothing to lose therefore accepts slow round trips, stores each TTL as its node gives it, and stays with that cut.

TTLs in the time base of their own node were rejected: every manifest would need a reference for every node, and a node's death would still move its keys to another clock through a round trip.

**Cost.** A late request and a late reply look the same, so the only exact answer to slow round trips is no cut. While two voters of a range are that slow, the archive has no restore point, and its alert fires after a minute.
An export over such a link fails if it outlasts a snapshot. An omitted voter can cost its range a resync. A slow voter adds up to four round trips to a cut. The archive applies the bounds once every node runs 0.6.

**Why it was reverted.** Its tester, a model, put one rack of three 250 ms away, which the manual allows. The death of one near node then stopped the archive, and failed an export and its repetition, although no key had a TTL. 0.5 did neither.
Each restart of a near node also cost a resync of all slots. No backup is worse than a TTL that is a second too long. A refusal would have to depend on the keys that it affects.

**Fifth attempt.** It refuses no cut, and has three parts.

1. A TTL has two jobs: to be right in the cut that stores it, and to last until the nodes' deadline by the age of later cuts. One number cannot do both for a put that is saved 2 s after its cut.
   An entry now has a TTL of at most 0.6 s above its voter's, and a **delay** that the age runs down first. Their sum is the former TTL. The delay is in the frame that 0.5 skips, so 0.5 reads the sum, which is never too short. A healthy round stores none.
   Storing the key again in the next cut would have kept the format, but another pair of voters need not list it.
2. An export stores its voters' TTLs, since its snapshots show one instant, and adds their delays to the round's margin, which only a later round uses. A put that is saved after its snapshot is in the next round's changes.
3. **Undone.** The margin had only the error of the age, and a distant clock got a reference by which it was never ahead. That saved a round trip in later cuts, if one node was near.
   But a new process got its late reference from an age that already followed late ones. The tester of TTLs, a model, saw each restart of a node add 0.25 s to every archived TTL at a round trip of 250 ms, without a bound.
   A reference without that bias can be ahead by its error, which the margin must then cover. So the references and the margin are again those of the third attempt.

A TTL in the storing cut is now at least what its own voter had at its snapshot. If that snapshot was over 0.3 s after the first one, the first may have had more.

| simulated round trip | excess before | after |
|---|---|---|
| 1 s to every node, in the storing cut | 2.3 s | Under 1 s, and at most 0.6 s by construction |
| 1 s to every node, in an export of one round | 1.0 s | Under 0.1 s |
| 0.65 s to two voters of three, in later cuts | 1.6 s | 1.6 s |

**What remains.** A later cut has 0.3 s and up to two round trips: one for the voter's offset, and one because the age jumps if the replies get faster.
The coordinator's own clock would remove the second, and was not built: each change of coordinator would then either add a round trip to all stored TTLs, without a bound, or need a resync of all slots over the slow links.
Nodes that are near each other could compare their clocks themselves, so this is no limit. Nor is the 0.3 s, by which a round trip of 0.7 to 1 s to one voter exceeds a second.

**Tests.** `TestLateRoundShortensNoTTLBelowThatOfItsSnapshots` fails with the second attempt. `TestConsecutiveLateRoundsLengthenNoArchivedTTL` bounds the excess of the third.
These fail without the fifth: `TestPutThatIsSavedLongAfterItsCutNeitherGainsNorLosesTTL`, `TestConsecutiveRoundsOfDistantSnapshotsLengthenNoArchivedTTL`, `TestSlowRoundTripsLengthenNoTTLInTheCutThatStoresIt` and `TestLateRepliesLengthenNoExportedTTL`. `TestRestartsOfDistantNodesLengthenNoArchivedTTL` fails with its third part.
`TestLossOfTheOnlyNearNodeShortensNoArchivedTTL` checks the change of clocks, `TestLateSnapshotsShortenNoTTLInALaterRoundOfAnExport` the margin of an export, and the archive's model has delays through every merge. `TestDistantVotersLengthenAnArchivedTTLByOneRoundTrip` and `TestCoordinatorThatIsFarFromAllNodesLengthensNoArchivedTTL` are expected to fail.
