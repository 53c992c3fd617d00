# A first cut delayed writes by several pages

**Found by** a model that changed admission. `TestFirstCutOfAnArchiveDelaysNoWriteForLong` had 99 ms against its limit of 100, and 75 to 112 ms over six seeds.

**Cause.** The pacer bounded the rate of pages, but not how many were at the disk. Those that had waited for 1 s started together, and a sync waited behind all of them, for 31 ms each.

**Fix.** While clients write, no page starts if 256 KiB of earlier ones are at the disk.

| bound | slowest write, by seed, in ms |
|---|---|
| 1 MiB, except for overdue pages | Over 100 at three of four seeds |
| 1 MiB | 74, 68, 100, 70, 78, 76 |
| **256 KiB** | 70, 70, 78, 70, 72, 75 |

An export on a disk of 12 MiB/s now delays a write by 123 ms, against 216.

**Cost.** Under writes, a node reads its large pages one at a time. That was not measured on real disks.
