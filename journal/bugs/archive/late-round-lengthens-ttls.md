# Late rounds lengthened archived TTLs by seconds

**Found by** the tester of the cuts' fixes, a model. Release 0.5 has it too.

**How it showed.** Two of eight nodes were paused for 13 s. The archived TTLs of the keys that other ranges saved meanwhile were 3 to 5 s too long.

**Cause.** A stored TTL gained the time to its round's last answer, since the coordinator did not know when each snapshot was opened.

**First attempt.** A late round was repeated once. That left two late rounds in a row, and exports. Repeating until a round is fast would leave a cluster with slow flushes without an archive.

**Second attempt.** TTLs were computed for the end of the round. The tester of forced acquisitions, a model, found that this shortened them: a key that was renewed to 4 s five times a second got 2.6 s beside two paused nodes. The record was the snapshot's, and its renewals were in no cut.

**Fix.** Each answer has the node's clock at its snapshot and at the reply, which bounds the clock's offset. A slow flush or a pending record does not widen the bounds. If they are over 230 ms apart, the coordinator reads that node's clock again, up to four times.
The TTLs from each node and the age are then computed for one instant, that of the first snapshot, and the margin has only the remaining error. So no TTL is below its snapshot's, and a late round changes no later cut.
A record that was pending in a snapshot starts its TTL at its save; without that, it ended early. The archive repeats a round that ends over 400 ms after its instant, unless the one before did too.

**Cost.** Up to four more round trips for a cut, if a voter's round trip exceeds 230 ms. One more claim when a cluster turns slow.

**What remains.** If five exchanges in a row with one voter are slow, the TTLs of that cut gain up to twice the fastest of them: `TestVotersThatAlwaysAnswerLateLengthenNoArchivedTTL`.
A late request and a late reply look the same, so no coordinator can bound an offset more closely than its fastest round trip. The alternatives are a TTL that ends early, or no cut while the network is slow.
If the snapshots of two rounds in a row are far apart, a key that is saved between two snapshots gains up to their distance, in that cut only: `TestConsecutiveRoundsOfDistantSnapshotsLengthenNoArchivedTTL`. An age for each range would remove that.

**Tests.** `TestLateRoundShortensNoTTLBelowThatOfItsSnapshots` fails with the second attempt, for the archive and for an export. `TestConsecutiveLateRoundsLengthenNoArchivedTTL` bounds the excess. `TestTTLOfARecordThatIsSavedAfterItsSnapshotEndsNoEarlier` fails without the time of the save.
