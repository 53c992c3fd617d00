# The standby

## The problem

With an archive in another region, the loss of a region cost a restore of every key: 26 s for 1.2 million small values, and an extrapolated 2 hours for 20 TB. Nothing could be read there meanwhile.
A standby applies the [cuts](archive-cuts.md) as they come. It must report an honest lag, refuse writes, survive its follower's crash, and never be erased by a lossy recovery of the primary.

## Writing

| option | why not |
|---|---|
| `restore`'s writers, one for each owner | Each change of owner is a forced acquisition, which invents a former owner. After the promotion, zones would be refused the keys that they had deleted. Adoptions cover epochs, which would be the standby's |
| Install records with the primary's versions, past Paxos | Versions go back after a recovery, and the standby's own expiries need generations. It is a second write path |
| **One reserved name that may take any key, and whose records name any owner** | Chosen. It is one condition each in `CanAcquire`, the check of a write, and the writer. Retries, hedges, flow control and commits are those of any writer |

The first plan had 64 shards, each with a writer name and a progress key. One follower with a spare is much less code, and its progress can be in the controller.
The price is that one process bounds the throughput; see [Measurements](#measurements). Shards would be a partition of the stream and one progress for each.

## Progress

A progress key was rejected: it shows in scans, exports and the next archive, and a fenced follower's pending write of it may still appear. An entry of the controller applies only under the open epoch.

1. Before it sends any record of a cut, the follower saves that cut as **started**. After the last it saves it as **applied**.
2. A successor fences it, reads the progress, and applies the difference from the applied cut to one that is at least the started one.
3. So it rewrites every key of which its predecessor may have left a pending record, and writes no older record than one that a reader has seen.
4. The first copy omits absent keys, so it must continue at the same cut. Its cursor says so before the first write.
5. `promote` is a follower that takes the name by force, [except from another `promote`](../measurements/standby-check.md#findings). The controller refuses it unless applied is at least started.

A follower that is behind merges up to 64 cuts, [as far as no tag is split](../bugs/archive/standby-splits-merged-commit.md). A tag's changes are one commit. That marks the keys as grouped, also after the promotion.
A flag in the archive would spare the tags that were never in a commit, but is lost with a purged tombstone.

## Lag

| option | why not |
|---|---|
| The cut's wall time | A stepped clock understates it |
| A token that the standby puts in the bucket, and the coordinator copies into the manifest (the first plan) | Every primary lists a directory in every round, with or without a standby, and followers need to write to the bucket |
| A key with a TTL as a clock | Replicas count from their own save, and not while they are down, so it understates |
| Nodes lower the watermarks that they send | Clients and relays also choose sources and order reads by them. A relay would hold each barrier for a second, and for ever once the primary is gone |
| **The absence of the next manifest** | Chosen |

A round begins after the previous cut is published. So if cut N is absent at time T, cut N+1 has every write that was saved before T. The follower's poll for the next cut gives T at no cost.
An absence counts only once that manifest is found and is above the horizon, since a thinned one is absent too. A token would give about the same lag: it too must be read before the round.

The follower reports to each node relative to a reading of that node's clock, so a delayed report does no harm. A node keeps 16 pairs of "applied by" and "complete as of".
A client polls any node five times a second, and converts a read's watermark by the newest pair that it covers. Adding the standby's present lag to the replica's would be wrong:
a replica that is 200 ms behind can lack a cut that ended an outage of an hour. A cluster that is no standby pays one atomic load for each read.

## Promotion

| what | how |
|---|---|
| Epochs | Each manifest has the primary's last epoch. The promotion continues in the next group of 2^32, and the ring keeps that offset, since a later `recover` derives epochs from the ring's version and would go back |
| Versions | The first plan left them local. But both clusters start a key at 1.1, so a `CompareAndSwap` with a version of the primary could match another value. A standby's generations start 2^52 above its primary's first. That costs 7 bytes for each version on the wire |
| Adoptions | They wait in the controller, outside the table, whose sweep would drop one before its records arrive. So a promotion at a whole cut needs no bucket |
| Names | The follower enters each owner as a closed name, or a zone that does not return could not be adopted. The promotion renumbers them, so an old `IfEpoch` fails |
| Another point in time | Not built. `restore --time` after the promotion does that |

A standby refuses a `recover --accept-data-loss` that restarts a range or may undo an entry of the controller. Its progress would claim keys that it has lost, and a resync against the archive is a second mechanism for what a new standby does.
For the same reason an expired cursor needs a new standby.

## Wrong guesses

- I grouped a page by `GetTag`, which is empty for a key without a tag. 3,000 seeds passed, since all their keys had tags, and the first cluster of processes refused every such commit. The seeds now have untagged keys.
- I first merged cuts where the catalog is read. A follower that was always a little behind would then never have seen an absent manifest, and so never have known its lag. Finding cuts and reading them are now two goroutines.
- I first refused every `recover --accept-data-loss`. With lost disks in the simulator, 10 of 1,409 seeds then had every key and no leader, mostly because a lost replica was the partner of an exclusion. That recovery loses nothing, and is now accepted.
- I expected the bucket's latency to add a few round trips to the lag. But a merge reads a cut's files one after another, with three requests each, and the follower fell behind with 0.19 cores busy. It now downloads each cut's files at once, up to 256 MiB ahead.

## Checks

| check | result |
|---|---|
| The simulator's `-standby`: two followers that crash and pause, a modelled archive whose cuts have only what is promised, readers through relays, and a promotion within a cut | No violation in 14,868 seeds, of which 6,868 also lose and roll back disks |
| 12 planted defects | All are caught within 350 seeds |

## Measurements

Two clusters of 3 nodes, data in memory, and a MinIO behind a proxy that adds 100 ms to each round trip, as processes on one shared machine with a load average of 50 to 130. The interval is 500 ms.

| | result | target |
|---|---|---|
| Writes lost in 100 kills of all of the primary's nodes and its worker, at 2,000 writes/s | 0.35 s at the median, 0.61 s at most | 1 s and 2 s |
| A view's reported lag at 10,000 writes/s of 1 KB, p50 and p99, before the downloads were parallel; one run | 3.8 and 5.1 s. The true lag was 2.5 and 3.8 s | p99 under 3 s |
| The same with them, two runs | 1.5 and 1.9 s, 1.4 and 1.9 s. The true lag was 0.8 and 1.1 to 1.2 s | |
| The highest reported lag after the follower was killed | 5.3 and 5.6 s: the lease, the catalog, and two more cuts | |
| Reads whose lag was understated, also while the follower was dead or the bucket was stopped | 0 of over 15,000 | None |
| `promote`, of which 3 s wait for the archive to be quiet | 4.1 s twice, and 13 s for the follower that was behind. The zone had scanned its 200,000 keys 4 to 5 s later | Under 1 minute |
| The reported lag at 50,000 writes/s of 100 bytes, p50 and p99 | 1.7 and 2.0 s with all processes on 14 reserved CPUs; 4.5 and 6.3 s on shared ones | p99 under 3 s |
| The same at 100,000, on the reserved CPUs; one run | 7.6 and 13.2 s, so the follower fell behind. It used 0.65 cores | Missed |
| The first copy of 1 million keys of 100 bytes | 16, 21 and 26 s, with 13 to 15 µs of the follower's CPU for each key | |
| The first copy of 200,000 keys of 1 KB | 4.3 and 5.0 s, and 6.1 s before | |

The miss was not profiled. The follower's CPU was not the limit, and both clusters, the workers, MinIO and the load shared those CPUs. It writes one page at a time, and waits for that page's slowest write.
Its CPU would limit one follower to about 70,000 changes a second for each core (extrapolated). A primary with 150,000 writes a second of distinct keys needs the shards.

No clock was stepped: nothing in the lag reads a wall clock.
