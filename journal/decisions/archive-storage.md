# The archive's objects

## Problem

Tried as a studio would, 0.4 could not roll a player back ten minutes, undo a release, keep a copy off site or feed analytics without gaps.
Workers now write the difference between two consistent cuts twice a second. This entry is about how those differences are stored, merged and deleted.
A restore of one player must take under a minute and 100 MB of reads, a wrong clock must delete nothing, and two coordinators must do no harm.

## Shards

| option | for | against |
|---|---|---|
| 64 fixed shards, each with a file for every cut (the first plan) | Work divides by shard, at every level | 130 objects a second for any cluster, about $1,700 a month at $5 a million. A directory would sync 130 files a second, and hold 11 million after a day |
| **A cut is any list of files with disjoint intervals** | An idle cluster writes one manifest for a cut, and a small one two objects. Workers divide the ring as they like | A merge cannot be divided by name |

So workers take turns by run, and a merge uses up to 8 goroutines inside its worker. The throughput is the same. The cost is that one worker writes a whole base:
an extrapolated 1 to 8 hours for the 4 TB that a 2 TB cluster's base reads, at the rates below. Beyond about 10 TB a base should be divided among workers.

## Bases

The first plan made a base after 64³ cuts, which is 36 hours at the default interval. With a retention of an hour, nothing would have expired for a day and a half.
A base is now made after a twentieth of the retention, which is the same 36 hours by default.

I first thought that a base had to end at the boundary of a run. It need not. A run has the newest entry of each key in its interval, so a run that starts before
a base only repeats entries of it. The same argument lets a consumer whose cuts were thinned continue with the run that covers its cursor.

## A paused coordinator

A conditional write protects a cut only while its manifest exists. A coordinator that pauses for longer than `--thin-after` could create a deleted cut again, with
other content, and a consumer that is as far behind would accept it. Chaining the cuts by random IDs does not help, since the false cut has the true predecessor.

So the horizon up to which cuts are obsolete is stored before any deletion, and everyone reads it **after** reading or creating a manifest. That costs one listing
for each cut. The IDs stayed, for a bucket that was rolled back: a cursor from the lost history then [gets an error](../bugs/archive/cursor-of-a-lost-history.md) instead of a gap.

## Finding the newest cut

| option | result |
|---|---|
| List all | 173 requests for a day of cuts |
| Probe by doubling | 34 requests in sequence, and one missing manifest hides all later cuts, so a coordinator would fork the history |
| **Invert the number in the name** | One request |

## Times

Clamping each cut's time to its predecessor's would keep them sorted, but a clock that was once a year ahead would then label a year of cuts wrongly, and a restore would silently
choose a point from before that. Each cut instead names the first of the cuts since the clock last went back. The search [compares those intervals](../bugs/archive/slow-clock-hides-points.md).

A cut's time is taken after its snapshots were opened. A restore to just before a release then has no write of that release.

## Files

Values are stored decoded, under zstd, in pages of 128 KiB. So a reader needs neither S2 nor a delta's anchor. Headers are apart from values, so a prefix without a tag reads no
value that it does not return. Manifests are JSON in a zstd frame, whose checksum replaces one of our own.

`go test ./internal/archive -run - -bench .`, on 12 cores of a shared machine, with a bucket in memory. Single runs:

| case | result |
|---|---|
| One player in 190 runs, 100 ms for a request | 2.7 s, 585 requests, 0.9 MB |
| Merge of 64 cuts, values of 4,000 bytes | 906 and 1,130 MB/s |
| The same with 30 ms for a request, read-ahead growing from 64 KiB | 113 MB/s |
| The same, full read-ahead from the first request | 150 MB/s |
| Values of 100 bytes | 82 and 97 MB/s, or 0.9 million entries a second |

Reads are synchronous within one goroutine of a merge, which is what limits the third and fourth rows.

## Restore

A restore is an import with another source of pages, so it has the same checks. It compares each key first and writes only those that differ. That makes it
resumable without a progress file, and lets it pass a running zone whose keys are unchanged.

Restores into 3 empty nodes, on 12 cores of a shared machine, one run each:

| archive | with batching cycles | after their removal, and with ranges scanned together |
|---|---|---|
| 1.2 million values of 50 bytes | 64 and 76 s: 33 s of writes, and 34 s for the last scan for surplus keys | 26 s |
| 60,000 values of 10 KB | 4.8 and 5.2 s | 3.2 s, or 190 MB/s |

With `--prefix`, keys are restored without an owner by default. With their owners, `--force` would fence a whole zone for one player.

## Rejected libraries

`gocloud.dev`'s directory driver neither syncs nor creates atomically between processes. minio-go's usual chain of credentials ends with the link-local metadata
service; we add that provider only if the environment names a role. Its listing ends silently when the context is canceled, which would look like an empty archive.
