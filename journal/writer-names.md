# Many writer names

## Problem

A deployment that names each process after its instance opens tens of thousands of names. With 60,000 names on six processes, an otherwise idle
cluster stalled for over 100 ms at a time (a shared machine). Reading the code gave four costs that grew with the table:

| cost | change |
|---|---|
| The controller encoded its whole state, up to 4 MiB, on the loop of five nodes after every 256 entries | A snapshot waits until the log has a quarter of its size, and is encoded off the loop |
| The store kept metadata in a sorted slice, so each new name and each Raft entry moved megabytes | A B-tree |
| Each connection between neighbors began with the whole table | The hello carries a digest, and equal tables are not sent |
| The nodes' table had no limit | 16 MiB |

The changes were not timed one by one.

## At the limit

| option | verdict |
|---|---|
| Evict the oldest names | An entry is what fences a paused predecessor, and no node can know that it has ended |
| Keep no entry for a name that was opened once | The controller evicts names too, so it cannot tell a first open from a later one |
| Refuse at the controller | For the same reason it could refuse a zone that restarts under its old name |
| **Nodes refuse a name that they do not hold** | Every known name keeps working. New names then need a new cluster, by `export` and `import` |
