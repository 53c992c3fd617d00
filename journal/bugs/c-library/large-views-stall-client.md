# Work on millions of keys stalled a client, and fenced its leased writers (partly open)

**Found by** the tester of clients, a model, on real processes. The developer who fixed it found the cases of `Watch`, of a repeated `WatchPrefix` and of `Changes`.

**How it showed.** Closing a C view or a typed view of 3 million keys blocked the client for about 5 s, and a lease of 2 s lapsed. So did one of 1 s after a failed `RKV.WATCH` of 4 million keys.

**Cause.** The loop that renews leases did work for every key in one turn, or waited for a lock that covered such work.

| work | fix |
|---|---|
| `View.Close` reported each key to observers | They get one call |
| A failed watch released all of its keys | It does so in steps, and completes after the last |
| `WatchPrefix` first finished the release of the same prefix | The new watch takes over the subscription and the remaining keys |
| A refusal by a node filtered every unsent request | Each is filtered when it is due |
| `Scan` and `Adopt` sorted their listing | A worker sorts more than 4,096 keys |
| `Changes` added all keys under a lock, and again if a commit overlapped it | It adds them in steps, and a second attempt reads only the later changes |
| Past their limit, all uncollected changes of removed keys were dropped together | Each removal drops at most one. In C it examines 32 |
| The C library rehashed all uncollected removals as they grew | It keeps them in a tree |

No watch may fail for memory that is being released, or succeed in a view past `MaxBytes`. So it waits for the release, unless the view has grown by `MaxBytes` since that began.

**Result.** With 3 million keys on a loaded machine, seven such operations stalled the client for 2.2 to 6.3 s before, and for 1 to 390 ms now. `ringkv_unwatch_prefix` went from 3.1 s to 0.2 s.

**Cost.** During a release, other watches that are loading can take a view to about twice `MaxBytes`.

**Left on the loop.** One cheap pass over a view's keys after a `recover`, over a range's keys when a listing ends in an overflow, and over the keys of a `Watch` whose first key loads last.
With 3 million keys, loading a C view and its first `ringkv_take_changes` still stall the client for up to 0.5 s.
That is open: `resize_cells` moves every record in one insertion, and `start_tracking_changes` lists every key under `write_mutex`. `TestLargeTableGrowsAndIsListedInSteps` counts both, and is expected to fail.

**Tests.** `internal/view/release_test.go`, `TestPassThatOverlapsACommitYieldsEachOfItsKeysOnce`, `TestViewCloseFreesDecodedValues` and `TestLargeListingIsSortedOutsideTheLoop`.
