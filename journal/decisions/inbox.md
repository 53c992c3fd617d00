# Messages to an owner

## The problem

Nothing let a process ask an owner to change a key. The obvious design for a shop's gifts credited 3,507 for 2,000 orders, and the manual's trade needed 65 lines and lost gold after a restore.

## The rules

1. `Send` is a [`Create`](conditional-writes.md) of `inbox/ADDRESS/ID`, and an existing key is success.
2. `Ack` is a member of the owner's commit, which must also write the address. It replaces the message by a receipt, **if its phase 1 finds the message**.
3. If a commit with an `Ack` or a `Send` fails, later writes of its keys fail until they are acquired. That includes a failure before the submission, and writes that are already queued.
4. `Batch.Send` writes an owned entry. One commit then creates the message and an owned marker, if the marker is absent. The entry is deleted, and then the marker.
5. `Subscribe` loads the address with the prefix. A view shows no part of a commit, so one that has this writer's acquisition has every earlier receipt.

The prototype's `Ack` had no condition, and exactness rested on rule 5 and on the program's never acknowledging twice. Phase 1 of the message runs anyway, so the condition costs only the value in its reply.
Rule 5 now only prevents failed commits, except for a message with a TTL, whose `Ack` also accepts an absent key.

## Options

The figures are the prototype's.

| option | why not |
|---|---|
| A queue in the nodes | Ordinary keys carried 16,000 messages/s |
| One key with all messages of an address | 640 writes/s |
| Acquire each message | Exact too, but it delivered in 8.3 ms instead of 3.8, owners force each other, and each message retains a tombstone |
| No receipts | 7,449 of 8,000 orders were applied twice |
| Receipts for trades, in place of markers | A sender that is down past their TTL pays twice. With neither, 2 of 6,159 transfers were repeated |

## What went wrong

- A transfer was first registered when its commit was acknowledged. A listing could finish the entry before that, and it would then be sent again. It is now registered before the commit. This was found by reading.
- The first 600 seeds found [an older bug of adoptions](../bugs/writer/adoption-ends-a-loss.md).

## One address at 5,000 messages/s

The target is a p99 from `Send` to the saved `Ack` of under three times that of a `Put` of a new key. The path is two phases for the message, its delivery, and two phases for the commit, so about 2.5 times is the floor.
`BenchmarkOneAddress` in bench/client ran against six node processes on tmpfs, with receipts of 3 to 30 s. Other jobs kept the machine's load at 40 to 90 on 32 cores, so trust only the ratios.

| run | p50, ms | p99, ms | p99 of the `Put` | ratio |
|---|---|---|---|---|
| 6 s, three runs | 4.7, 3.1, 2.9 | 30, 8.2, 6.5 | 10, 3.8, 3.0 | 2.9, 2.1, 2.2 |
| 14 s, four runs | 2.4, 3.0, 4.0, 2.8 | 47, 15, 18, 26 | 6.6, 6.3, 8.1, 5.5 | 7.2, 2.4, 2.2, 4.8 |
| 30, 84 and 120 s | 3.4, 3.7, 3.4 | 23, 44, 30 | 8.7, 11, 10 | 2.6, 4.1, 3.1 |
| 10 minutes | 8.0 | 103 | 29 | 3.5 |

**The target is met in 6 of 11 runs, and missed in the three longest.** The prototype's median ratio was 3.5, and this is 2.9. The clients' live heap was 34 MB after 30 s and 35 MB after 120 s.
The largest node grew from 381 to 407 MB in the last 8 minutes. The receiver keeps two commits in flight, so that the phase 1 of one overlaps the phase 2 of the other.
Before any two voters released a record, single runs with one, two and three commits had the ratios 18, 1.8 and 5.8.

The tail was suspected in the views, which hold back a tag after part of a commit. A trace of 6 s had three slow events instead, all with a preempted request:

| event | cost |
|---|---|
| A member's phase 1 is hedged, and the commit is preempted. It then yields, as to a rival | 50 ms |
| A commit ends with an unknown status. The next phase 1 waits for its recovery, and so does every later commit of the address | 140 to 370 ms |
| One message, whose commit took 1 ms, probably waited for the recovery of its creation | 130 ms |

| tried | ratios, beside those of the unchanged code in the same series |
|---|---|
| No hedge of a phase 1 while its origin answers others | 2.3, 2.2, 2.3 beside 2.9, 2.1, 2.2 |
| No hedge of any phase 1 | 1.8, 1.7, 1.8 beside the same |
| Four to twelve times the hedge delay for the phase 1 of a message | 4.0, 2.3, 2.7, 2.4 beside 7.2, 2.4, 2.2, 4.8 |

So hedged promises are a likely cause. None of these was kept: the differences are near the noise, and each slows the failover of those writes, which was not measured.
Untried: a commit that only its own hedge has preempted need not yield, and a writer could repeat an unknown commit without waiting for its recovery.

**On an idle machine the target is met,** with no such change. At 1d104863, six nodes shared one disk of a 32-vCPU virtual machine. Ten minutes had a p99 of 19.3 ms against the `Put`'s 7.6, a ratio of 2.5, and five runs of 10 s had 2.2 to 2.5.
The largest node had 379 MB after a minute, and 395 to 399 from the third on. The clients' live heap, which includes the benchmark's samples, ended at 64 MB.

## Checks

A third of the simulator's seeds run shops and zones that are killed, fenced, forced and adopted, and that ignore errors. Every backup and archived cut must balance too.
After the fix of adoptions, 1,700 such seeds passed. Of 16 planted defects, seeds caught 13 within 400. One more needed a check of the outboxes before the final restarts, and two are caught by a directed test and by the model of the suffix.

| on real processes | result |
|---|---|
| 100,000 gifts, each from two shops, and 5,414 transfers, through 20 zone kills, 5 node kills, 10 pauses, 422 forced moves and 10 calls of `Adopt` | Each applied once, and empty outboxes. Partitions ran only in the simulator |
| 32 clients increment one key and claim names through 3 node kills | 977 of 977, no unknown outcome, one winner for each name |
| The 0.4 command's `get`, `scan` and `watch` of conditional writes of 0 to 200,000 bytes | The same output as that of 0.5 |

The first version of the process test slept between its faults, and passed with 38 transfers and no adoption. It now waits for moves and adoptions.
