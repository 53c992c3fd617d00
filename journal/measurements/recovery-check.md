# `recover`, `resume` and `import` on real processes

A model that wrote none of this code checked it from the manual alone, against [the contract](../../docs/guarantees.md#recovery). It found two broken clauses, both now fixed.

## Method

Each node ran in its own network namespace, on a tmpfs, on one busy machine. A power loss was SIGKILL of every node, so no unsynced write was dropped.
The script took each `recover` command from the output of `status`.

The load recorded each call with its start, end and result:

- Three Go writers with leases committed three keys for each of 40 players, and deleted one of them in every second commit. One call in ten was a forced `AcquireGroup` by a random writer.
- They also created keys that were deleted at most once, keys with a TTL of 8 s, and one ephemeral key for each epoch.
- A fourth client ran `GetMany`, `WatchWriters` and a view of every key. An agent of 0.5 and one of 0.4 wrote new keys.

| clause | check |
|---|---|
| D1, D5, R1, R2 | Every acquisition, read and view is whole, and as new as its lag says. No saved put is lost, no delete is undone, and no key expires early. Only earlier writes to a restarted range are exempt |
| D5, R5 | A lossless recovery ends no writer. The other kind ends each with `ErrRecovered`, no earlier epoch saves a write, and only the last epochs' ephemeral keys remain |
| R2 | The view ends equal to a scan, and `verify` says `identical` |
| R3 | No withheld key is served. Beside a snapshot, no delete that the damaged disk had is undone |
| R4 | Each acknowledged value in a survivor's `export --node` is in the cluster or in a saved file. This ran only where the survivor took no writes, mostly on 3 nodes |
| R6 | No client's call succeeds between `recover` and `resume`. The command and the agent of 0.4 are refused afterwards too |
| R7 | `resume` is refused beside a running lost node. Afterwards that node stops, and `export --node` reads it |
| Writer names | No name is reported as lapsed. `IfEpoch` fails exactly if the command said that opens may be lost |

## Results

These runs had both fixes. Each recorded between 29,000 and 443,000 events, and none broke a clause. A `T` marks TLS.

| fault | nodes | `status` printed |
|---|---|---|
| A power loss that the leader does not survive | 3T, 5 | `--disks-not-restored` |
| The same, with four commands that are killed after 0.05 to 2.3 s | 6 | `--disks-not-restored` |
| The node returns on an empty volume, or on a corrupt one | 3T, 5T | `--disks-not-restored` |
| One node is down for 10 s, and another does not survive a power loss | 6, 3T | `--disks-not-restored` on 6, and `--accept-data-loss` on 3 |
| Two voters die beside a paused third, and one returns before `resume` | 3T, 5T | `--accept-data-loss` |
| The same, with the command killed in its comparison, after its plan, and at the new incarnation | 3, 6 | `--accept-data-loss` |
| Three nodes die | 5, 6T | `--accept-data-loss` |
| The last two voters die, and a removed one returns | 6T | `--accept-data-loss` |
| A snapshot, a lost disk and a damaged one | 3, 5T | `--accept-data-loss` |
| A survivor was restored, so the operator stops it too | 5 | `--accept-data-loss` |
| The lost nodes were only cut off, and kept their clients | 3, 5T | `--accept-data-loss` |

A dead zone with a lease of 2 s stayed `recovered` for 303 s after `resume`, then lapsed, and was adopted with its key.
In C# under Mono, `IsRecovered` was true for the ended writer, and false for its reopened name and for a writer that another had fenced.

The manual's procedures worked as written: the changes of a cluster and of its addresses under this load, the old disks, the lost replicas with both imports of a saved file,
a mistaken recovery, an interrupted one, the copy from Valkey, and the restores of everything and of one player, with `--exact`, `--merge`, `--force` and `--dry-run`.
Not run: Kubernetes, systemd, the upgrade, a lossless recovery of a full node, `--source` and `--serve-withheld-keys`.

## Findings

### A lost node ended writers with the wrong error

This broke R5. If a lost node started before `resume`, the writers that used it ended with a plain `ErrFenced`, and an agent then needed `--take-over`. That happened in 4 of 4 such runs.

The first guess was that a lease renewal reached the new leader, but that refuses a lost node. A stack trace showed the refusal of a write by the lost node itself.
Its neighbors had sent it the new incarnation's fences, after the ring, which it refuses. Only that node served the clients, so they got the fence without the ring that explains it.

A node now drops a link on which it learns of a later incarnation that it has not adopted. `TestLostNodeLearnsNoFenceOfTheHeldIncarnation` fails without that.

### An intact value on a former voter was lost

This broke R4. The comparison reads headers, so it saves nothing for a record that a copy shares with the source. A source with a corrupt value asks only its learners, and `recover` then deletes the key.

Three attempts to show that failed, because the former voter became a learner again. It takes nodes that have joined since, and lost nodes that already run on empty disks.
With every such value corrupted, two runs lost 25 and 7 keys that the former voter had.

| option | result |
|---|---|
| Read every shared value before the ring changes | Not built: it adds a read of the whole range to most outages |
| Let a voter fetch from any node | Not built: it needs links and roles for nodes outside the range |
| **Ask every disk just before the delete** | Chosen. It costs nothing without corruption, and a former voter keeps its copy until the range has three voters |

Two runs then saved 1 and 7 keys in `unreadable-*.backup`, and lost none. `TestUnreadableKeysAreDeletedOnlyAfterTheirIntactCopiesAreSaved` covers it.

### Wrong output

- `status` advised `--accept-data-loss` beside four running nodes of 0.1, which had a quorum. `recover` now refuses beside a member of such a release, so `status` advises nothing.
- A repeated command called every copy incomplete, and omitted that opens may be lost, so nobody would know of `--any-epoch`.
- A lossless command that was repeated after its node had rejoined told the operator to stop that node. The refusal is harmless and stays, with a better text.

### Within the contract

- On 3 nodes, with one down for 10 s before the power loss, the command that `status` prints withheld 2,169 of 2,728 keys, since the returning learner lacked them. The plan now points to `--disks-not-restored`.
- Beside nodes whose packets are dropped, the plan took 21 s and the recovery 32 s.
- By the code, the writer table counts as exact even if a surviving controller replica was rolled back. No survivor can expose that, so the contract now states it.
- If both remaining voters of a range have the same value corrupt, it keeps two voters. In one run `status` blamed the learner as too slow. It is now a [known issue](../bugs/replication/value-corrupt-on-both-voters.md).

## Mistakes of the check

Its first version counted the writes of a side that was cut off against R6, which R7 allows, and scanned a range with one voter, which serves no reads.
On 3 nodes it also erased a node that had already rejoined. These runs were repeated after the script was corrected.
