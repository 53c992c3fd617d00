# The voter's modules

## Problem

`paxos.Voter` had 163 methods in 27 files, and every file could write each of its 30 fields. The same held for `channel` and `rangeState`, which mixed the state of five concerns.
A change to expiry, for example, touched the outboxes, the credit and the table of sources directly.

## Result

[The architecture](../../docs/architecture.md#write-path) lists the 13 packages. `Voter` keeps only its list of running syncs, and forwards calls. It has 25 methods, `Proposer` 37, `Acceptor` and `fence.Table` 25 each, `Origin` 20, and no other type over 17.

| question | options | choice |
|---|---|---|
| Who holds the state of a range? | One struct for all; one for each module | One for each, by `role.UpdateStates`. All adopt a ring before any proposal restarts, since the end of a proposal may call any of them |
| How does a caller name a range to the proposer? | `*role.Range`, and a search for each write; the proposer's own handle | The handle, whose outboxes are private. A write searches the ranges once, as before |
| The proposer and the acceptor both append records | A copy in each; one imports the other; a package below both | `register`. Neither role imports the other |
| Calls against the layers | Interfaces; callbacks | Three callbacks and one interface, none for each write: the end of a batch, the durable ID for an `Exchange`, a promise to another voter's recovery, and the keys of a commit's recovery |
| Where do commits go? | All in `transaction`; by role | By role: the request's checks in `origin`, the append in `register`, and the recovery in `transaction`. One package would have had to be both above and below the proposer |
| The fences | Inside the voter; beside it | The replica owns the table, and passes it to the voter. That removed the forwarding methods |

The new invariants are about each module's own counters and order. I left out the tempting one, that no record is appended below a promise: it would catch the planted defects
before the history's checks do, and so no longer show that those checks work.

The package grew from 3,940 to 5,064 lines: imports, constructors, accessors, invariants and examples.

## Checks

- 300 simulated runs, with `-replay SEED -messages`, had identical logs before and after: 200 plain ones, and 25 each with `-deltas`, `-relays`, `-ticks` and `-standby`. The seeds start at 95,000,000.
- The compiler moves no further variable to the heap.
- Three one-core nodes at 84,000 writes/s, on a busy machine, in three alternating runs: 34, 33 and 34 µs for a write before, and 32, 34 and 31 after. That figure falls as steal time lengthens the batches,
  so the profiles say more. The package's own functions had 5.8, 5.3 and 5.8% of the samples before, and 6.5, 5.2 and 7.0% after. With their callees, a writer's request had 10.2 and 11.0%, and a neighbor's proposals 12.8 and 12.5%.
  So the split may cost about 0.5% of a node's CPU time, which is within the spread of those runs.
