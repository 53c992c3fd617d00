# An independent check of the archive

The tester is a model that wrote none of the archive. It used the [manual](../../docs/archive.md) as an operator would, with real processes, a directory and MinIO.
Each scenario had a network namespace of its own, on one shared machine with 32 vCPUs and a load average of 40 to 135. The build was `0730383d`, and for the repeated runbooks and the later partitions had the fix below.

## Promises and results

| promise | check | result |
|---|---|---|
| A consumer that resumes from its cursor misses nothing | For 5 minutes on each store: puts, deletes, TTLs of 20 ms to 3 s, releases and acquisitions. Five consumers (two whole, two partitions, one prefix) were killed at random, also inside batches, and stayed away for up to 14 s. A worker was killed every 40 s, and 3 of 4 nodes every 70 s | After 2,046 runs of `changes`, the values and owners of every table equaled an imported `export`. One consumer fell behind the retention twice, was told so, and started again |
| The size is bounded | The same runs. The directory had `--interval 5ms --retention 60s --thin-after 5s`, and MinIO `--retention 20s --thin-after 5s` | After the first minute, 4.2 to 7.0 MB and 0.9 to 2.8 MB, with no trend |
| A cut has whole commits, and all that their writers had read | 24 players pay each other in a ring, on 6 nodes with `--interval 10ms`. The zones are a Go client and an agent, each direct and through relays. nftables isolated 1 to 3 nodes, single links, one direction, a worker, or a relay and a client, for 0.3 to 4 s. Some partitions came with a restart | In three runs, one of them on MinIO, there were 170 partitions, of which 164 dropped packets. All 14,044 cuts with changes conserved gold and had whole commits, and the last of each run equaled the cluster. The longest gap between two cuts was 7.2 s |
| The loss of the primary costs 1 s at the median and 2 s at worst | A proxy added 100 ms to each round trip to MinIO. Three nodes and two workers were killed together, under about 1,000 writes a second at most | In 104 kills, the newest archived write was 0.15 to 0.71 s older than the kill, and 0.44 s at the median |
| No write waits for the bucket | MinIO was paused for 8 s | None of 12,920 writes failed, and the archive then equaled the cluster |
| The three runbooks work, and a restore equals its point | 5,000 keys, among them TTLs, an empty and a 4 MiB value, released and moved keys. Also `--dry-run`, a restore of a restore, and an interrupted one into a new cluster | One fault, below. With its fix, all were equal on both stores |
| The same, under faults | 8 zones, between which 3,200 of 8,500 keys had changed or moved. A node was paused or killed during the restore | Equal |
| `export` writes to a pipe and a bucket | Each was imported into a new cluster | Equal. A closed pipe, a missing bucket and another cluster's object are errors |
| Bad input gets a clear error before any write | Each data file, the descriptor and three manifests of a directory were removed, truncated, and changed in one bit; on MinIO, one data file was removed. Also another cluster's archive, times outside the archive, a wrong secret and a malformed cursor | Each error named its cause, and nothing was written. The exception is the newest manifest, below |

## Findings

- **"Undo a bad release" failed after its first writes** if a key had moved between zones. It is [fixed](../bugs/backup/restore-counts-itself-as-live-writer.md).
- **A zone cannot create a key again with a plain put for an hour after a restore has deleted it.** An order number that was rolled back meets this at once. It follows the ownership contract, but the archive's manual was silent. It now says so.
- A cursor with another `--prefix` is accepted, and the consumer then lacks the earlier keys of the new prefix. The manual called it invalid, and now says that it is not refused.
- A missing manifest of the newest cut cannot be told from an archive that ends one cut earlier. `restore` prints the point that it uses.

## Not checked

The cost for the nodes, an overflow of the change sets, wrong clocks, `recover`, secured clusters, a bucket without conditional writes, Amazon S3, and the speed and reads of a large restore.
No run had a zone start between a restore's first write and its last.
