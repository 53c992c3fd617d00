# The view's modules

## Problem

Package `view` had 43 files. `View` had 113 methods, `partition` 89 and `Reader` 42, and any file could write any field. A change to plain reads, to lag or to commits was a change to all three types.

## Result

[The manual](../../docs/architecture.md#read-path-of-a-client) has the map: 11 sub-packages, and in `view` itself a type for each job.

| | before | after |
|---|---|---|
| Methods declared on `View`; `partition`; `Reader` | 113; 89; 42 | 24; 41; 14 |
| Files and lines of package `view` | 43 and 6,400 | 28 and 3,800 |
| Lines with the sub-packages | 6,400 | **7,800** |
| `Get` and `AppendItems` of 500 keys, ns a key, median of 6 alternating runs | 73; 29 | 70; 30 |
| The same of 22,000 keys | 126; 52 | 129; 53 |

The machine was busy, and single runs differ by up to 45%. The lines grew by a fifth: imports, accessors, invariants, and a comment for each exported name.
480 seeds, a quarter each plain, with relays, with deltas and with ticks, have the same trace hash before and after.

## Options

| option | verdict |
|---|---|
| A package for streams | Not done. A watch queues a stream's requests, a stream completes watches, and each limit needs both. About 15 tests also drive a partition's private state through a whole `View`. The pure parts left instead: `request`, `commit` and `prefix` |
| A generic table, with the state as its parameter | Not tried. The lists of a prefix's members need fields of that state, so `table.State` has exported fields, which streams write |
| `View` forwards each read to a field | Rejected: it needs about 20 wrappers. `View` embeds `contents.Contents`, which has only reads, and keeps its `Editor` private. A read follows no further pointer |

## What went wrong

`Table.Find` first called the shard's search, which is too large to be inlined, so a read made two calls instead of one. The disassembly showed it, after `AppendItems` had been about 10% slower in four pairs of runs.
