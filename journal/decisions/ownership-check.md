# Checking the ownership contract

## The problem

The simulator of 0.4 passed while 16 known issues broke ownership. Its market judged two keys, two names and one process, by reading the nodes' records, and excused what the writer could not know.
The [new rule](former-owners.md) needed a check that shares none of its reasoning, and that had been seen to fail.

## The model

A randomized model, which is not in the repository, has three voters with both phases, two keys of one slot, seven names of which one is an import's, and dense faults.
It derives ownership from the calls that took effect. Its rates say nothing about production.

The rule had no violation in 300,000 seeds, with 63 million calls, 1.2 million deletes of lost keys and 180,000 names that dropped out of a list. The manual's five recipes that the first design had failed pass as scripts.

| variant | seeds of 20,000 that fail |
|---|---|
| `Put` always creates | 7,562 revivals |
| A flag in the writer | 2,072 revivals, 12,896 wrong refusals |
| The core of 0.4's rule | 2,194 revivals, 3,736 wrong refusals |
| No retention | 1,955 revivals |
| An expiry, or a third name's create, drops the list | 4,234 and 2,881 revivals |
| A second former owner replaces the first; a full list drops the newest | 2,253 and 395 revivals |
| An adoption is no loss | 823 revivals |
| An import's name is listed | 58 revivals |
| No cached time of expiry | 1,229 revivals |
| No limit on the age of a create | 1 revival |
| A write is repeated after its own TTL, or over an adopted record | 85 and 69 writes applied twice |
| A listing ignores open promises | 61 late creates |
| An origin's acquisition names no generation | 82 late acquisitions |
| The rule, if a writer's clock stops in a pause | 3 revivals, 6 writes applied twice, 116 wrong refusals. A stated limit |

No random seed showed that the bound of four names also bounds O3. A script did: an unanswered put is repeated after five further owners and a delete. The contract now says so, and the writer does not trust a full list.

## The history check

`history.checkFormerOwners` sees only calls and answers. It splits a key's history at the writes that are known to have applied. Between two of them any write of unknown outcome may have applied, so it keeps two bounds:
the names that have certainly lost the key must be refused, and only those that may have lost it may be.

| option | why not |
|---|---|
| Observe each chosen record, as the model does | It needs a hook in the write path, and would then trust the record's fields |
| Search all orders of the calls | Writes of unknown outcome stay open, and their subsets grow exponentially |

Racing writes leave little certain. So a third of the seeds run a market whose calls mostly wait for each other, with up to seven names, reopenings, evictions, adoptions and conditions.
Its first version ended with the workload and found a revival in 2% of its seeds. With four times the time it finds one in 17%.

| the writer and nodes of 0.4 | seeds that fail |
|---|---|
| 3,000 seeds, with the first market | 65 revivals, of which 45 in the ordinary workload, and 1 late create |
| 1,500 seeds of the final market | 277 revivals, 1 wrong refusal |

Wrong refusals are rare there because 0.4 needs a lost piece of evidence for one, and because any forced acquisition of unknown outcome excuses a refusal.

## What the checks found

- **In the new writer:** a conditional write that a commit's handler submitted skipped its condition, in 30 of the first 369 seeds. It entered the member's empty queue, which still had the commit's generation.
- **In the checks:** an acquisition can share its version with the unknown write whose value it shows first. On real processes, the error of an `AcquireGroup` concerns one key, and an adoption can win without its caller learning so.
- **In a test's settings:** with a comparison every 400 ms and a purge delay of 500 ms, voters copied a tombstone back to each other for ever. Production has 10 minutes and 10 s.

With the new rule, the open promises and the origin's acquisition, 10,000 new seeds passed. They had 6,154 refusals of an absent key in the market, 7,233 adoptions and 1,198 acquisitions at an origin.
Two runs of `promisecheck` with its new checks, of 50 s and 426,000 saved writes in all, had no violation.

## Mutations

`ringkv-mutate` has 28 mutations of this contract, among them each defect of the model that applies to the code. Random seeds caught 15, the rarest of them, a list of three names, at seed 688.
Directed simulator tests catch 12, and a test of `record` catches the import's name, which no seed uses.
Three of the model's rarest defects survived 400 market seeds and got a directed test: a call that outlasts the retention, and a repetition after its TTL or over an adopted record.
A first mutation for aborted commits, which marked a retained tombstone as possibly purged, survived too. It was replaced by one that makes the abort drop the list.

## Memory

Three nodes on one busy machine, built with a retention of 60 s, moved and deleted 5,000 new keys of 30 bytes a second for five retentions: 1.5 million keys, and no failed call. All 15,000 sampled puts of the seller were refused.
From 80 s on each node held 395,000 to 398,000 keys, its index 90 MB, and from 140 s on its process 255 to 267 MiB. No key was overdue in any sample. A scan over them took 0.5 s, and 80 s after the load the index was back at its floor of 10 MB.
That is 200 bytes for a retained tombstone, against an estimate of 162. Extrapolated to an hour of that rate on 60 nodes, it is 180 MB for each.
