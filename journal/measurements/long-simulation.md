# A long simulator run after many protocol changes

## Problem

Swaps, witnesses, moved addresses, takeover, expiry and commits were each tested with a few thousand seeds. Failures at a rate of 1 in 100,000 needed more.

## Runs

| commit | seeds | failed |
|---|---|---|
| `3c009c9` | 280,000 of all classes | 19 |
| After the fix of swaps | 140,000 that end in 6 to 9 | 9 |
| After the fix of the wait for a departed witness | 196,000 with commits | 2 |
| After the connection tokens | 123,200 that end in 6 to 9 | 1 |

Each fix was checked by applying it to the commit of the failing seed, unless it changed the random draws. Each product bug has a directed test that fails without its fix.

| seeds | cause | fault of |
|---|---|---|
| 1 | An envelope from before an outage [vouched for a restored disk](../decisions/old-disks.md#what-a-long-run-found), and the controller lost a committed entry | the product |
| 3 | An [abandoned swap](../decisions/planned-moves.md) left a range that one lost disk stopped until an operator accepted data loss | the product |
| 4 | A restarted controller replica waited for ever for a node that no longer had its replica | the product |
| 2 | A Raft connection led to the wrong, paused node, and was never dialed again | the product |
| 14 | The last acquisition missed an ephemeral key, whose writer was fenced and did not know it yet. The check now requires that writer to learn it within a lease | the checker |
| 1 | A replica was read at the instant of its disk's loss, but before it. Reads and losses are now ordered by index | the checker |
| 2 | The last acquisition re-created a purged key while a view of a commit's keys was far behind, which the guarantees allow. Those views must now converge first | the checker |
| 3 | After a rotation and a move, no address that the operator knew led to the only intact node | the harness |
| 1 | After a rotation, an empty node took another node's ID, and the harness lost track of it | the harness |

The last one shows a weakness that remains. A displaced member gets a placeholder address until it reports. An empty node at that address is taken for that member with a new disk, so
an intact disk that starts later is discarded and copied again. No write is lost, because its roles end by the ordinary removal first.

The rarest bug was the worst, and it appeared as a lack of progress, not as a broken promise. I first took it for one more endless wait.

## The million

Seeds 1 to 1,000,000 at commit `2e7efff`, built with `-tags invariants`, took under 10 minutes on 36 machines with 8 vCPUs. Six failed.

| seeds | cause | state |
|---|---|---|
| 277379 | A controller replica that missed a change of the group restarts while the leader's disk is lost, and waits for the node that left | Fixed: the new member attests in its place |
| 765749 | `recover --accept-data-loss` without a controller replica loses the leases, so an ephemeral key stays | Fixed: the controller enters them again |
| 721999 | Four nodes wait for a dead witness, and the simulated operator overrides that after 17 s. The cluster is healthy after 33.5 s, not 30 | Fixed: no grace period follows an override |
| 584207, 897356 | A duplicate of `init` formed an empty cluster while every node that it names ran on an unmounted volume | Fixed: the token of `init` names the disks |
| 752748 | The simulated exporter resumed a lost cut, unlike `ringkv export` | Fixed in the simulator |

| simulated in the 1,000,000 seeds | count |
|---|---|
| acknowledged writes; takeovers; commits | 25,666,832; 6,388,206; 2,672,380 |
| reads; backups | 338,051,773; 1,186,845 |
| purges; expired keys; recovered records | 3,689,635; 464,898; 413,625 |
| resyncs; keys that they dropped | 28,703,947; 46,849 |
| handoffs; replacements; address changes | 762,960; 16,607; 129,919 |
| faults; crashes | 7,120,025; 1,433,139 |
| lost disks; second losses during a handoff; rollbacks during an outage | 193,606; 1,958; 49,582 |

Each of the 94 deliberate bugs has been caught. With `-seeds 10000` at commit `5b806e2`, 88 were; directed tests catch the other 6 at `7602bcc`.

Seed 277379 is a gap in my fix of the endless wait: a member of the newest group
counts only if the waiting replica's own state lists it, although that member has sent its stamps. A candidate fix counts testimony by node as well as by replica ID. It is not merged, because it widens a safety rule and has no directed test.
For seed 721999, a limit of 90 s, as a diagnosis only, showed health after 33.5 s.
For seeds 584207 and 897356 I first spared a founding node's disk, which hid the product's fault: a delayed duplicate of `init`, while all of its nodes ran on empty directories, formed an empty cluster
with the same ID. Now `init` needs a token, like the other commands that are not idempotent. It is the sum of the nodes' disk IDs, so a duplicate has none that is valid for other disks.
`TestDelayedInitFormsNoClusterOnOtherDisks` fails without it. The simulator spares no disk any more, and 4,000 seeds passed. The extra round trip changes every seed, so the two were not replayed.
An independent review accepted the fix, and named what remains: an `init` process that is still retrying accepts a new token, so it forms the cluster again if all disks change before it finishes.

## Deliberate bugs

With 10,000 seeds each, 88 of 91 were caught. The survivors were a purge during an addition, a backup's hold that ignores dialed connections, and an expiry that
ignores a newer write. A test of chains of writes had once caught the second. Each now has a test that builds its state directly.

## The three open seeds

Later commits changed the random draws, so each got a directed test that failed first.

| seed | fix | test |
|---|---|---|
| 277379 | Attestations count by node, so a member that the waiting replica does not know yet counts. Such a member polls only once it has a leader's snapshot, and so its write counters. The test found a second endless wait, for a node that had left the cluster altogether | `TestNewMemberAttestsInPlaceOfTheReplicaThatItReplaced` |
| 721999 | I had blamed the simulated operator alone. But after the override, the dead node kept its votes for the 15 s grace of a full restart, although the override says that nobody waits for it | `TestAbsentNodeIsDemotedPromptlyAfterAnOverride` |
| 765749 | [Lost leases are entered again](../decisions/writer-lifecycle.md#when-a-writer-is-dead) | `TestLeasesSurviveTheLossOfTheController` |

Applied to `2e7efff`, the first two fixes pass their seeds; 721999 is healthy after 24.5 s. The third needs new messages, and was not replayed.

## Three seeds at `b219891`

Of 16,677 seeds, 3 failed. The first two now have a directed test that failed first.

| seed | cause | fix |
|---|---|---|
| 1202538 | **Saved writes were lost.** A and B saved them while C was cut off, and the controller had begun to remove B. All nodes stopped, and A returned with a disk from just before them, too recent for the stored witnesses. A pulled only C, the removal ended, and B's copy was dropped | The outgoing voter of a removal serves a restarted voter's pull. Like any voter, it is skipped if it is absent. If it refuses, it is skipped after 2 s |
| 1213009 | A commit never completed. The origin had purged a grouped tombstone that the other voters still held, and waited to have it saved. Each attempt's promise postponed their purge. A pull used to bring the tombstone back, by accident, until pulls left out promises | A tombstone that is saved elsewhere, and that a barrier does not bring, counts as saved. Counting any tombstone below the slot's floor was rejected on paper: it may be a pending intent |
| 1214709 | The check did not count a voter that was destroyed 0.1 ms after its confirmation | The check counts it |

## A wider workload

The random workload gained commits with TTLs and ephemeral members, releases with a TTL, timeouts in either phase, sales of short TTLs, a restarting seller, and syncs that are slow on every node.
A new check requires that no value loses its timer. The first 2,000 seeds found one stall, in a rule that was minutes old ([old disks](../decisions/old-disks.md#one-rule-for-whom-a-restarted-node-pulls)). At `1876b7e`, 14,000 seeds from 8000001 passed.

At `7f205ca`, 2 of 100,000 seeds from 20000000 failed, and none gave a wrong answer. In both, a range saves nothing while one link stays down, because a voter
[refuses pulls during a removal](../decisions/old-disks.md#one-rule-for-whom-a-restarted-node-pulls). Seed 20018511 was traced; 20088279 has the same symptoms. Neither is fixed or has a directed test.
