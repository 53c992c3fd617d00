# The writer's modules

## Problem

One package had three types with 78, 58 and 37 methods, and each file wrote the fields of all three. The ownership rule read the queue, the key and the writer directly, so nobody could see what a decision depended on.

## Result

[The architecture](../../docs/architecture.md#writer) lists the nine packages. `keyQueue` has 54 methods, `Writer` 23 and `Dispatcher` 16. `Writer` also embeds its `Epoch` and its `Lister`.

| option | result |
|---|---|
| **The ownership rule as pure functions of a `Call`** | The queue builds that value once for each phase 1, on its stack. Its fields are all that a decision may use |
| **The batch, the operation list and the key cache as types in the queue's package** | They refer to `Operation`, which refers to its commit, which refers to queues. Each is written by one file |
| Those and the commit as packages | Not tried. It needs an interface call for each step of a write, or most fields of `Operation` exported |
| **Aliases for the errors and kinds in `exports.go`** | Callers still import one package, and several hundred uses stayed as they were |

The split added 921 product lines: package clauses, imports, accessors, invariants and examples.

## Checks

- Of 240 simulated runs, 239 had the same counts after the first step, and all after the second. In the other, two writers of one client sent in another order after a change of the ring: the client now lists a writer when its open ends, not when it gets its epoch.
- 200,000 puts to scripted nodes took 3.04 to 3.57 µs each before, and 3.02 to 3.28 after, in five alternating runs. Both made 12.02 allocations. These figures include the simulated network and nodes.

## What went wrong

The first step made `keyQueue` 648 bytes, past its size class of 640, and so broke the bound of `WithMaxPendingBytes` by 0.7%. Two earlier commits had fixed the same fault. `TestQueueFitsItsSizeClass` now names the cause at once.
