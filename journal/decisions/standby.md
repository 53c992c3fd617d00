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
5. `promote` is a follower that takes the name by force. The controller refuses it unless applied is at least started.

A follower that is behind merges up to 64 cuts. A tag's changes are one commit. That marks the keys as grouped, which costs them their [deltas](deltas.md) after the promotion;
a flag in the archive would avoid that for tags that were never in a commit, but is lost with a purged tombstone.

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

A standby refuses `recover --accept-data-loss`. Its progress would claim keys that it has lost, and a resync against the archive is a second mechanism for what a new standby does.
For the same reason an expired cursor needs a new standby.

## Wrong guesses

- I grouped a page by `GetTag`, which is empty for a key without a tag. 3,000 seeds passed, since all their keys had tags, and the first cluster of processes refused every such commit. The seeds now have untagged keys.
- I first merged cuts where the catalog is read. A follower that was always a little behind would then never have seen an absent manifest, and so never have known its lag. Finding cuts and reading them are now two goroutines.
