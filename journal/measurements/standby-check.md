# An independent check of the standby

The tester is a model that wrote none of the standby. It listed the promises of the [manual](../../docs/standby.md), and then read the follower's code to choose faults.
All clusters were real processes on one shared machine, with MinIO unless a row says otherwise. The build was `624b401f`, and the third run under faults had the fixes below.

## Promises and results

Three runs of 100 to 150 s had intervals of 500, 50 and 200 ms, and 82 faults. The bucket, one or both followers, a worker, a standby node, the relay or a zone was paused for 0.5 to 9 s.
Both followers, a worker, a node of either cluster or the whole standby was killed. In two runs, a patched `time.Now` stepped the wall clock of each process but MinIO and the C reader every 2 s, within 5 minutes of the true time.

| promise | check | result |
|---|---|---|
| S1, S2: no key goes back, and no lag is understated | Each read of 8 counters against the time at which the primary acknowledged the next write. `GetMany`, `Scan`, views, `Changes` and an agent, each direct and through a relay, and a C view | No violation in 413,381 reads. The smallest margin was 14 ms |
| S3: whole commits | The three keys of each counter, in `GetMany`, `AppendItems`, `Changes` and C | No violation |
| S4: refused writes | `OpenWriter`, `Create` and `Send` after each fault. Once each: `CompareAndSwap`, `CompareAndDelete`, `Update`, `Call`, `put` and an agent with a writer | All refused |
| S5: the promotion | The primary was killed under transfers, gifts, moves and adoptions. One `promote` was killed, and two ran at once. The shop sent every gift again | The keys equaled the cut, and each zone scanned its own. All 297,324 messages were applied once, by count and sum. An old `IfEpoch` failed |
| A backlog | 375 MiB, and a `promote` that was killed within a cut | `--skip-archive` was refused. The keys then equaled the primary's |
| TTLs | 20 ms to 1 s, in commits, while the follower was paused 8 times for up to 3 s | The promoted keys equaled the primary's |
| A follower paused within a cut | On a directory, past `--thin-after 2s`, and past `--retention 3s` | It caught up exactly, and it exited with a clear error |
| A lossy recovery of the primary | Beside that pause and `--thin-after 2s`, twice | No key was erased. See the last finding |
| Mistakes | Another archive, following into an ordinary cluster, promoting the primary, and archiving a standby, also once promoted, to its primary's URL | Clear errors, and no change |

## Findings

| finding | now |
|---|---|
| **`export` of a standby ignored adoptions.** After the `import`, the dead zone had 2,996 of 3,000 keys, and its adopter 4 | The controller also lists the adoptions that wait for the promotion |
| **Two `promote` commands fenced each other without end**, if reading a page took longer than their retry delay. With 600 ms for each request, they had not finished after 150 s and 44 fences | A promotion announces itself in the controller, and a second one waits for it. Both ended within 7 s. A longer backoff was not tried, since it would also delay a lone `promote` after an outage |
| `archive run` against a standby created an archive at a new URL before it was refused | It is refused first |
| `status` and `recover --disks-not-restored` advised the lossy `recover` that a standby refuses | The dry run has the same refusal |
| A standby that is left within a cut cannot be promoted if the archive has merged that cut with one after a lossy recovery, or has expired it. The follower's error advised `promote` | The limit stays: no object has the rest of that cut. `export` works, and the error and the manual say so |

## Planted defects

| defect | result |
|---|---|
| The lag trusts the newest cut, instead of the second after it | 875 understated reads in one short run, on all 11 paths |
| Each key is a page of its own | 6 reads with part of a commit |
| A tag's keys are consecutive puts instead of a commit | **Not caught** in one short run, probably since they share a batch. The simulator has this defect among its own |

## Not checked

Network partitions, secured clusters, clients of 0.4, C#, Amazon S3, changes of the standby's membership, and an `export` while a follower applies an adoption.
