# Work on millions of keys stalled a client, and fenced its leased writers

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

**The C table.** One insertion moved every record to a larger array, and the first `ringkv_take_changes` listed every key under the writer's lock. The table now has 256 shards, each of which grows and is listed by itself.
Moving records in steps was rejected on paper: readers take no lock, and would have to probe two arrays.

| 3 alternating runs of a C++ driver | before | after |
|---|---|---|
| Longest insertion, 3 million keys | 89 to 113 ms | 0.9 to 1.8 ms |
| Longest wait of the writer during the first take; what remains is probably the growth of the list | 234 to 277 ms | 21 to 26 ms |
| A key of `ringkv_get_many` and a `ringkv_get`, 4,000 keys | 13 to 15 and 43 to 45 ns | 15 and 46 to 48 ns |
| The same, 3 million keys | 32 to 34 and 131 ns | 37 to 40 and 140 to 159 ns |

**Tests.** `TestLargeTableGrowsAndIsListedInSteps`, `internal/view/release_test.go`, `TestPassThatOverlapsACommitYieldsEachOfItsKeysOnce`, `TestViewCloseFreesDecodedValues` and `TestLargeListingIsSortedOutsideTheLoop`.
