# Callbacks

## Problem

`OnChange` and `OnDone` ran on the client's event loop. A tick that called `Unwatch` while holding the mutex that its `OnChange` takes stopped the
client for good, deadlines included.

## Options (reasoned, not measured)

| option | why not, or why |
|---|---|
| Run them on the loop's goroutine after it unlocks, and start another if one blocks | Saves a wake-up, but I/O waits until the block is noticed, and for every merely slow callback. |
| A goroutine for each view and writer | Programs relied on callbacks coming one at a time. An own write would wake two goroutines. |
| One goroutine, woken once for each batch of the loop | Chosen. |

A blocked callback must not grow memory without bound. A view's queue keeps every change up to 16 MiB, and then the newest of each key. A queued
`OnDone` counts against its writer's pending bytes. Log records past 1,024 are dropped. An item's `Lag` includes its time in the queue.

`Flush` does not wait for callbacks, since one may be its caller. `Client.Close` waits for at most a second, so that a process that exits still reports its errors.
