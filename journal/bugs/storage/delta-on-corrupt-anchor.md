# A voter acknowledged a delta on an anchor that it could not read (partly open)

**Found by** the storage tester, a model. [deltas.md](../../decisions/deltas.md#costs) had listed it as a cost, and with it that a modified client can save a delta that does not decode.

**How it showed.** A bit of an old value flipped on one node. While a second node was stopped, the owner put an edit, which two nodes acknowledged. The third disk was then lost, and `recover` deleted the key,
although one survivor had the delta and the other its anchor.

**Cause.** The store took a delta on any anchor in its index, unless a read in that segment had already failed. Repair accepted only the same version from a neighbor.

**Fix.**

- A record can omit a durable anchor only in a task of an `AnchorChecker`, which has just read that anchor from the disk. The origin, the other voters and fetches all use one.
  After a failed read, the existing paths ask for the whole record. The rule about segments is gone.
- The origin decodes each delta. That runs off the loop unless the record carries its anchor and stands for at most 16 times its bytes, since a commit of a few kilobytes can stand for 1 GiB.
- Repair joins its own delta to the anchor of any record that has it.
- An anchor of under 4 KiB now travels to the nodes with each delta. Views still get only the delta.

**Options.**

| option | why not |
|---|---|
| Accept an anchor that is in memory | The end of an idle log stays in memory for days, and shows nothing about the disk. The tester's case would return with the default cache and one restart |
| Trust a read for some seconds | It helps only keys that change more often than that, and leaves a window that needs a limit in the guarantees |
| Append first, and delay the vote | A pending record counts in durable runs, pulls and repetitions, and each would need the exception |
| Read every anchor, of any size | Built and measured: see the second row below. Three random reads for each write saturated the disk |

**Cost.** `variants/edits.json` with `--data-share 0.01 --duration 8 --warmup 3 --no-faults`, on six nodes with 2 CPUs each and one shared disk. Each build alternated with 0.5.
A cell has the visible p50 / p99 in ms, and the server's µs for a write.

| build | 15,300 writes/s | 76,600 writes/s |
|---|---|---|
| 0.5, 4 quiet runs | 1.4-1.5 / 3.4-5.0, 314-323 | 2.7-2.9 / 8.3-9.4, 80 |
| Every anchor is read, 3 quiet runs | 3.1-3.3 / 7.2-7.5, 388-390 | Saved only 66,000: 4,700 / 8,800, 112-117 |
| The fix, 1 quiet run | 1.6 / 4.4, 333 | 4.8 / 11.5, 88 |
| The fix, 2 runs with 15 to 30% steal | p99 9.7 and 28 | p99 26 and 2,228 |
| 0.5 beside those, with 0 to 46% steal | p99 3.7 and 20 | p99 82 and 86 |

In the quiet run at 76,600, the nodes sent each other 2.2 times the bytes of 0.5, and wrote 1.3 times the bytes. A workload without deltas takes none of these paths.
The reads of the origin and of the other voters are in series, and a neighbor's later proposals wait for them. A write with a large anchor also waits for an origin whose disk hangs, until its hedge.

**Anchor reads can saturate a disk.** The tester of this fix, a model, made 2,000 edits a second of 100 KB on disks of 125 MB/s. Edits took 2 to 4.7 s, another writer's small puts up to 2.7 s, and a voter lagged by 14 s. 0.5 took under 30 ms.
The reads are the price of the rule. The stall of others is not. Three changes bound it, each measured with that load on a shared machine:

| build | slowest small put in a second, typical | slowest edit | a voter's lag |
|---|---|---|---|
| Before | 950 ms | 3.5 s | 4 s |
| Admission counts the anchors, and converts each window to the client's unit | 430 ms | 1.3 s | 19 s |
| A neighbor's credit counts them too, on links of format version 6 | 650 ms | 2.1 s | 5 s |
| At most 1 MiB of anchor reads is at the disk, and their callers take turns (2 runs) | 140 and 170 ms | 0.9 s | None reported, and 8 s |

Without the last, syncs waited behind up to 16 MB of reads, and admission probably took that for the disk's latency and raised its limit. `TestAdmittedDeltasTakeUnderASecondOfAnchorReads` covers the first change.
No read was removed, since every way to do so trusts an earlier read. So such edits still coalesce to the rate that the disk reads, and **the third voter can still fall behind** while that lasts. `TestEditsOfLargeValuesAreFastOnASlowDisk` shows the slow edits.

**Tests.** `TestAcknowledgedDeltaIsIntactOnBothVoters`, `TestRepairTakesAnAnchorFromAnotherRecord` and `TestOriginRefusesADeltaThatDoesNotDecode` fail without the fix.
`TestDeltaNeedsAnAnchorThatWasJustReadFromTheDisk`, `TestNodeWithACorruptAnchorFetchesTheWholeRecord` and `TestOnlyALargeAnchorIsOmitted` cover the new paths.
The first version of the repair test passed without the fix: the node sent its learner the whole record from memory, and got it back.
