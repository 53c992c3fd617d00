# The manual's contradictions and caveats

A reader of 0.5 who wrote none of it, a model, listed 27 places where two pages disagreed, and 18 caveats that stood in for a safe default.

## Contradictions

| result | subjects |
|---|---|
| A fix of the product had removed it | The bound of four former owners; a repeated transaction that delivered twice; a delta that does not decode; withdrawn clients of relays; the memory of a TTL and of a delta; `ErrNoRestorePoint` |
| The stronger sentence was false, and is corrected | Scans in C; an open that matches two errors; what settles a `Force`; `ErrFenced` from `Adopt`; how long `Send` deduplicates; reads of the agent past its memory; the age of an asynchronous write; versions of coalesced writes; the order of TCP writes on Windows; the rate of expiry; the error of `ringkv_close_writer`; `--disks-not-restored`; the export of a standby; the order of the archive's changes, and `IsDeleted`; `dev --listen`; exit status 1; the forms of `recover`; when two alerts fire; when a directory is converted; the lag through relays; reads on two full disks |
| [Fixed](../bugs/operations/view-lag-alert-fires-on-a-standby.md), after a reviewer had rejected a sentence in the manual | `RingkvViewLag` fires for the views of a healthy standby |

## Caveats

| caveat | state |
|---|---|
| `init` on unmounted volumes | Fixed: a node records its volume, and `deploy/` sets the cluster's ID. The rest is a [limit](limits.md#identity) |
| Copied directories | A [limit](limits.md#identity) |
| `--rack` and `--memory-bytes` on a shared machine | No safe default. Containers and virtual machines of one host have different names and addresses, so a process cannot learn its failure domain. A rack from the address would also move the data of every upgraded cluster. The memory follows the cgroup, which is how machines are shared |
| `--disks-not-restored` | No default is involved: the cluster waits, and the flag states a fact that only the operator knows |
| A lost node that is only cut off; `--any-epoch`; `--serve-withheld-keys` | The first is a [limit](limits.md#rollbacks-and-recoveries), and the others are off by default |
| "Stop no node while a range saves no writes" | A process cannot refuse a kill. A stop then costs a wait, and no saved write |
| `promote` fences no primary | The clusters never connect, and a promotion must work while the primary is unreachable. Its check for a primary that still writes its archive [follows the spacing of the cuts](../bugs/archive/promote-misses-a-slow-archive.md) |
| A new standby accepts any archive; a replicated bucket; early expiry; former owners | An empty cluster has nothing to compare with, and loses nothing. A replica of a bucket cannot say how old it is. The last two are fixed |
| The export of a standby, of one node, or with `--ignore-adoptions` | Each is what remains when no cut exists. Without a prefix, `import --exact` refuses the file of one node, and [that of a standby](../bugs/backup/export-of-a-standby-passes-as-a-cut.md) |
| `import` keeps later keys, and checks no cluster; a Redis import is no snapshot | The first two are fixed. Redis has no snapshot that a client can read key by key, and an import fails if a server restarts or moves a slot |
| A restore of one player | A proposed [limit](limits.md#limits-whose-fix-would-be-a-new-feature) |
| `restore` deletes later keys, and is not atomic | The deletes are the safe default, since a kept key duplicates gold. It now fences all writers first, and compares at its end |
| A cut ignores outside order; a lifecycle rule | The store cannot see either. Clients of 0.4 are refused now, and workers repair lost objects with a new base |
| A former owner after an hour; `--tombstone-retention` | The first is a limit. No node accepts less than the hour that the manual promises |
| The scope of credentials | `writer.pem` cannot know a game's prefixes. The rest would be features |
| An undecodable delta | Fixed: the origin decodes each delta |
| `dev --listen`, its deleted data, and the exit status of `status` | The default is loopback, and the flag prints a warning. `status --wait` is the form for scripts, and another status would break those of 0.5 |
| The export of 0.4 before an upgrade | It concerns the upgrade to 0.5, which cannot change |
