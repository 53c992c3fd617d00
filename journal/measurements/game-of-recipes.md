# One game that uses the features together

Each feature of 0.5 had been tested alone, and most of its losses lay where two meet: a restore and an outbox, a scan and a gift, a TTL and an outage.
A model that wrote none of the fixes added [`promisecheck -game`](../../bench/cmd/promisecheck/README.md#game). All runs were on one machine with 32 cores and a load average of 36 to 250.

## It fails on 0.5

The directory bench/cmd/promisecheck, with bench/go.mod and bench/go.sum, was copied into the tree of 1474bbaf, so the zones had the Go client of 0.5, and `-binary` was that release.
Two edits made the import follow the manual of 0.5: that of all keys has `--force` and no `--exact`. A third cut the timeout of a step to 40 s.
The flags were `-game -nodes 4 -relays 2 -replace-after 5m -zones go,go,go`, since the agent of 0.5 has other commands for messages. Each run failed within its first four rounds.

| seed | `-recipes` | violation | cause |
|---|---|---|---|
| 1 | `retire,adopt` | `game-progress`: an outbox entry without an owner was never delivered | `writer retire` released the entry |
| 1 | `import-all` | `duplicate-message`: a payment in an inbox, with no debit. `lost-message`: a gift was not delivered again | The import kept the later messages and receipts |
| 1 | `stop-cluster,stop-workers` | `ttl`: a cut had 3.8 s too little after the stop of the nodes. `late-expiry`: 4.0 s too much after that of the workers | The archive counted TTLs by its coordinator's uptime |
| 3 | `adopt,promote,restore-player,rescan` | `duplicate-message` and `gold`: a credit whose debit was gone, during a rescan | Inferred: `Writer.Scan` yielded a value older than the zone's own commit |
| 1 | `restore-all` | The same, in the scan after the zones' start | The same |
| 1 | `rescan,restore-player,promote,import-player` | The same, and `lost-value`: the ledger had lost an entry | The same |

## It fails on a planted defect

With `DEDUPLICATE 1` added to the `RKV.SEND` of a transaction, the agent forgets its ID after 1 ms. ioredis then repeated a saved transaction, and the second round of seed 13 found one debit with two credits.
`go -C bench test ./cmd/promisecheck/game` shows that each invariant of a cut can fail.

## It passes on 0.6

All runs had the six zones and every recipe, and `-safety-only`. None had a violation but `coverage`, for up to two recipes that a slow run did not reach.

| commit | runs | result |
|---|---|---|
| 033e5faf | The flags of CI, 5 at once, one of them on 2 cores | 148 to 155 s, at a load of about 165 |
| 06abb5d7 | The same | 153 to 167 s, at a load of about 245 |
| 033e5faf | Seeds 31 to 33, for 240 s | 58 rounds, 4,363 checked cuts, 55,935 saved ledger entries |
| 607e1792 | Seeds 41 to 43, for 200 s, and the command of CI | 57 rounds, 4,362 checked cuts, 50,898 saved ledger entries |

One stall is untraced. In an earlier run, six zones acquired and released one player at once, 2 s after two nodes and a relay had resumed, and one agent's `RKV.MACQUIRE` failed after 5 s with `UNAVAILABLE`.
Six Go writers that did only that, with no fault, waited about 1 s in 2 of 585 rounds, and never longer. On 0.5 they did in 2 of 575.

## Choices

- **The checks read the archive's cuts.** A scan of the running game is no snapshot, so it cannot tell a lost message from one that moved. Each round also compares the last cut with the cluster.
- **A zone never consults its ledger.** One that ignored a known ID would hide a second delivery.
- **Only the lower bound of a TTL fails CI.** It follows from the times of the run's own calls. A slow replica can delay a deadline, so the upper bound is a timing check.
- **A stranded message is a hang,** with no state that proves it. It fails after 3 minutes in a healthy cluster, where the step takes about a second.
