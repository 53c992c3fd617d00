# An independent check of the ownership contract

A model that wrote none of the code tested 0.5 as a user, from the manual, on real processes, between `fa85d6e4` and `4fd43cc5`.
It found no lost write and no wrong answer. Four clauses were worded more strongly than the rule, and the upgrade check was outdated.

## Histories under faults

Three Go processes and two agents wrote private, contended and leased keys, each process in its own network namespace. Five fault streams overlapped: SIGKILL, SIGTERM or SIGSTOP of one, two or all nodes;
the same for clients and agents; two of partitions, one-way cuts, resets and packet loss; and joins and leaves. The checker is the one that tested 0.4, with conditions added. It is not in the repository.

A further process had three parts:

- **A reference model.** 24 drivers each sent one request at a time to a pair of keys, under six Go names and both agents: puts, deletes, releases, TTLs, conditions, commits, acquisitions, reopens, scans and adoptions.
  Each kept every state that the manual allows, with unanswered requests and deadlines. A reply that fits no state fails the run.
- **Revival races.** One name saved a key in a loop, while a name on another host took it by force and deleted it.
- **Flushes.** A client of each agent queued writes, some with an unmet condition, discarded errors and reconnected.

All 19 runs passed, on 3 to 7 nodes with 40 to 60 s of faults each: seeds 9501 to 9514, 9105, and the four with clients of 0.4 below. The races and flushes began with seed 9505. A seed fixes the faults, not the requests.
Beside that process, 895,000 requests were saved, 671,000 refused and 66,000 of unknown outcome, and 12.1 million keys were read. Replicas were identical within 0.6 s of the last fault.

| promise | check | count |
|---|---|---|
| O1 | A former owner is refused an absent key, also after a reopen | 2,257 |
| O2 | Another name may write an absent key; a key's only writer is not refused | 8,229; 242,525 |
| O3 | The loop does not revive the key; no value follows that of a later write | 15,327; 454,873 |
| O5 | `IfExists` never creates; `ErrNotFound` is justified | 72,150; 27,748 |
| O6 | `IfAbsent` never replaces; `ErrExists` is justified; a former owner creates | 18,233; 30,582; 185 |
| O7 | Versions follow real time and call order | 1,323,065 |
| O8 | A scan fits the model, and no predecessor's write later adds an omitted key | 5,410 |
| P8 | `Acquire`, `Writer.Scan` and `Adopt` return the newest value | 422,949 |
| Names | Epochs rise; a fenced or dead writer saves nothing; events are in order | 173,243; 1,015; 84,579 |
| Takeover | One adopter for an epoch; the adopter of an earlier epoch gets no key | 3,830; 191 |
| Expiry | An absence has a delete or a due TTL, as part of each read's check; a key has a deadline exactly if its writes set one | 11,230,567; 94,269 |
| Commits | No read shows a part | 6,825,410 |
| Flushes | `OK` covers every write since the last acknowledged failure | 6,187, with 1,236 failures, 9 of them `UNKNOWN` |

The checks can fail: 16 alterations of a passing history failed all 32 checks that they aimed at, and five wrong rules in the model or the race each failed their run.

Two earlier runs failed through the test's own mistakes. One expected a single error class from `Adopt`, whose error may match both `ErrOutcomeUnknown` and `ErrUnavailable`.
In the other, seed 9505, `RKV.FLUSH` answered `OK` for a lost write after an agent's crash. The test had restarted the agent with another `--listen`, which names the stored state. The manual says to keep it, and the test now does.

## Seed 9105 was the checker's error

On 0.4, this seed had once failed the check that an adopter's scan has every saved key, and its history was not kept. Four unchanged runs did not repeat that. One of them, on 3 nodes, reported a client's exit by SIGHUP, probably from the test's shell.
With 12 leased writers in each process instead of one, the second of two runs repeated it, on 3 nodes:

| time, s | event |
|---|---|
| 0.0 | Epoch 908 of a name appears. Its `OpenWriter` fails, so it writes nothing |
| 2.1 | Zone A starts to adopt epoch 908, which the controller grants |
| 4.0 | The repeated `OpenWriter` succeeds with epoch 928, which makes all 98 writes of the name |
| 5.7 | A's `Adopt` ends, and its scan is empty. The checker expects the keys of epoch 928 |
| 6.3 | Zone B has adopted epoch 928. It gets all 8 keys, and the final read has the same values and B as their owner |

A later writer's keys are not the earlier adopter's, so the empty scan is right. The check now requires it to be empty, and that history passes. The original failure had the same symptom, but its cause can only be inferred.

## Recipes

| walked | result |
|---|---|
| Zone restart after SIGKILL, takeover by three competing zones, presence, deadlines and conditions, in Go; an agent's restarts, takeover, presence, conditions and flush acknowledgement | As documented, but for the findings below |
| Moves and trades, between Go and the agent in each pairing, while nodes were killed and paused | In two runs, 21,925 moves returned the released value, with 3,147 unknown releases. 6,398 trades conserved gold |
| Conditions in C and C# | 17 and 12 calls had the documented status |
| `SET NX` and `XX` beside Valkey, in RESP2 and RESP3 | Equal replies to 10,000 random pipelined commands. Invalid options get `ERR` with other texts. The agent refuses `GET`, `KEEPTTL`, `EXAT`, a repeated `EX` and `SETNX`, which its manual does not list |

## Upgrade from 0.4

`upgrade/run.sh` replaced the nodes one at a time under the Go client, the agent and the C library of 0.4, with leases, TTLs, commits, adoptions and moves. The clients of 0.5 then ran beside them.
With 5 and 3 nodes and SIGTERM, and with 6 and SIGKILL, none of 91,302 steps failed. The slowest step of puts or commits took 307 ms.

Clients of both releases also shared keys under the faults above: after such an upgrade in seeds 9521 and 9523, and on a new cluster in 9522 and 9524. Those runs had no reference model.

## Findings

| finding | clause | change |
|---|---|---|
| `Acquire` of an absent key makes it the name's, and other names are refused, also with `IfAbsent` | O2 and O6 as worded | The rule is right, since an acquisition must exclude others. The clauses now say so, and a test holds it |
| A former owner's put with `IfAbsent` ends the loss, also if it began before the delete | O1 and O3 as worded | They name `IfAbsent` |
| An unanswered `Force` can take a key [twice in one call](../decisions/forced-acquisition.md). This was read in the code, not reproduced | None: it keeps the owner's writes, and returns the newest value | The guarantees state it |
| `upgrade/run.sh` started writers of 0.5 before the upgrade, when they cannot open | None | They start after it, and the load also moves keys between names |

## Not checked

The end of the retention, O4's cached refusals, the 30 minutes of a late call, and the limit of writer names. Data was on tmpfs, so no history tests syncs.
There was no delay on the links, no TLS and no disk fault. The 2 s bound of expiry was only observed on an idle cluster, where it took 0.2 s.
