# An independent check of messages, conditional writes and pages

A model that wrote none of the product built a game from the manual and `go doc`, in Go and with go-redis through agents. It read the source only afterwards, to fix what it had found.
The programs were for this check only, and are not in the repository.

## Promises and checks

| the manual promises | check |
|---|---|
| A gift is applied once for each ID | Each player keeps a count and a sum of hashes of its gifts' IDs, which must equal the shops'. Shops repeat after every error, and send half of the gifts twice |
| `batch.Send` is sent if and only if its commit is saved | The counts and hashes of offers made, offers handled and answers applied are equal. Gold and swords are conserved |
| At most one acknowledgement is saved | Zones log each saved one, and no ID occurs twice |
| Each `Call` of an ID gets the saved reply | The reply is a nonce, which must match that log |
| A restart or an adoption resumes the outbox | `outbox/` is empty at the end |
| One claimant gets a name | 4 calls of `Create` and 4 of `SET NX` race. At most one wins, and the value is never a loser's |
| An update is never applied twice | No number is returned twice. A counter ends between its confirmed increments and those plus the unknown ones |
| Pages omit and repeat nothing | 10,000 keys and 2,500 tombstones, with and without a tag, are read in both directions in pages of 37, 250 and 3,000 |

## Fault runs

Each run had 5 nodes, 3 Go zones, 3 agents with a zone each, and 60 players, as processes on one shared machine. Two agents had `--writer`, and one zone used `RKV.OPEN`.
Zones released players, took them by force, saved their memory with plain puts, and adopted lapsed zones. Processes got SIGKILL, or SIGSTOP for up to 4 s. In relayed runs, every client and agent used two relays.

| run | gifts | trades | names | increments | full scans | forced moves | kills | pauses | violations |
|---|---|---|---|---|---|---|---|---|---|
| Direct, 240 s | 52,874 | 24,141 | 3,266 | 71,755 | 346 | 1,754 | 107 | 115 | 0 |
| Relayed, 240 s | 49,235 | 17,984 | 3,258 | 65,747 | 328 | 1,443 | 150 | 137 | 0 |
| Direct, 150 s, after the fixes | 27,923 | 13,557 | 1,933 | 38,080 | 200 | 970 | 77 | 63 | 0 |
| Relayed, 150 s, after the fixes | 28,052 | 12,401 | 1,935 | 34,654 | 167 | 936 | 72 | 95 | 0 |

Two first runs of 40 s had no violation either. `Update` never had an unknown outcome, and `INCR` only when its agent was killed.
The check of messages can fail: in 30 s it caught a planted defect, a zone that saved each effect with a plain put before its commit.

Without faults, directly and through a relay:

- Page 2,000 of 50 keys took 0.99 to 1.02 times as long as page 1, in both directions (medians of 200).
- 200 planned moves delivered no acknowledged message.
- Under TLS, the credentials of a shop and of a zone allowed and denied what the manual says.
- About 80 Go cases of invalid input, limits and misuse had equal results on both paths. About 60 ran through an agent with a relay, where 16 connections of two agents also sold exactly a stock of 100.

## Findings

| finding | result |
|---|---|
| A Redis client that retries `MULTI`, `SET`, `RKV.SEND`, `EXEC` pays once and sends twice. redis-py 4.3 with `retry_on_timeout` did so when the agent paused for 1.5 s. go-redis does not retry a transaction that it has written | A stated limit. An `RKV.SET` with `NX` in the transaction refused the repetition. An ID in that `RKV.SEND` would be the better interface |
| The agent blocks no key after a transaction that a crash or a closed connection has lost, although the manual said that a failed `EXEC` does. `RKV.OWNED` also ends a block | The manual says so |
| After a restart of an agent with `--writer`, `RKV.RECEIVE` is empty without an error, and a pooled client may not notice the reconnection | The manual says to poll `RKV.WRITER` |
| A commit that failed for not writing its acknowledged address left that address writable, so a later put could save the effect of a pending message | Fixed in Go and the agent, with tests |
| `batch.Send` beside a key without a tag failed with an error that named an outbox key, and the manual did not ask for a tag | Fixed, with a test |
| The README said that there is no compare-and-swap | Corrected |
| `Create` of an owned key with a value gives `*ExistsError`, not `ErrNotOwner`. The acknowledgement of an expired message also consumes a new one with its ID | The manual says so |
| `Subscribe` of a key that never existed says that another owner took it | Not changed. The error's type is right |

Not checked: network partitions other than pauses, lost disks, restores, the rate of 5,000 messages/s, the 1 GiB limit of subscriptions, killed Go senders of `Send`, and the C and C# bindings.
