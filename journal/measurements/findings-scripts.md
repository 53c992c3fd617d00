# The reproductions of earlier faults, run on 0.6

The testers, who are models, left 206 scripts for releases up to 0.4, and 119 for 0.5. Each starts real processes and fails on its fault, and most have a control that leaves out the trigger.
A model ran them, each in its own network namespace, on 32 shared CPUs at a load average that was mostly 130 to 240. **It found no regression** against [the run on 0.5](findings-scripts-0.5.md).

| result | for 0.4 and earlier, on `90bea601` | for 0.5, on `8e4564b2` |
|---|---|---|
| Passed unchanged | 180, of which 9 only on reserved CPUs | 89, of which 4 only on reserved CPUs |
| Passed as an adapted copy | 21 | 21 |
| Require what a stated limit excludes | 5 | 0 |
| **Failed** | 0 | 3, which are known issues |
| Not run | 0 | 6, which need 12 idle CPUs |

After later changes, 56 scripts of the agent, imports and restores passed again on `7c54b4b5`, and 71 of the agent and of TTLs on `0e9c7f71`.

The control of every copy that has one passed. Of the other controls, only 56 of the older scripts ran: 53 passed, 2 more on reserved CPUs, and that of `moved-replica-counts-as-stopped` cannot finish its set-up.

`no-alert-for-node-with-hung-disk` passes when it asks Prometheus. Its own evaluator cannot parse the rule's `by (job)`, so without Prometheus it fails, on 0.5 too.

**All of them ran again on `be11e0b0`,** without controls. 315 passed, the six that need idle CPUs included, although 100 of the 400 views of `views-keep-moving-after-outage` were stale at its end.
The five limits and the three failures below repeated, and [two scripts of full disks](../bugs/storage/log-fills-a-disk-of-the-sizing-rule.md) failed.
A reviewer, a model, accepted 37 of the 42 copies, and made the other five stricter before that run.

## Failures

Each has a row in the [known issues](../../docs/known-issues.md).

| script | result |
|---|---|
| `full-stop-with-one-corrupt-directory` | No put is saved within 40 s |
| `learner-beside-twice-corrupt-value` | The range keeps 2 voters |
| `cached-watch-waits-for-uncached` | The watch of a cached key times out at a site that is cut off |

## Limits

These five fail as they did on 0.5.

| script | limit |
|---|---|
| `small-cluster-restart`, `chown-makes-one-failure-an-outage` | Restarted nodes wait for an absent one (D1, D2) |
| `moved-replica-counts-as-stopped` | Its set-up needs writes from a node that restarts while a voter is cut off (D1) |
| `restored-memory-snapshot-votes` | A virtual machine that is restored with its memory served 100 old values of 100, with a low lag. The cluster then needs `recover` |
| `rolling-upgrade-advises-data-loss` | A directory of 0.1 is [converted at once](../decisions/previous-release-only.md), so that node cannot go back. `status` names the versions, and advises no loss |

## Adapted copies

### Copies that check another result

| script | what changed | the copy |
|---|---|---|
| `go-redis-defaults-repeat-updates` | An update that its client repeats is a [limit](../decisions/limits.md) | **`DECR` still takes two, and `GETDEL` returns nothing.** The copy accepts that only because Valkey does the same after the same pause. A repeated `RKV.RECEIVE` must have its message |
| `agent-refuses-ack-of-expired-message` | That `Ack` now fails | It requires an error that names the expiry, nothing saved, and a writable key after `RKV.ACQUIRE` |
| `refused-exec-discards-later-writes` | `EXEC` needs no memory, so the trigger cannot occur | All 10 transactions must succeed, and each later `SET` must be saved |
| `restore-skips-ephemeral-key` | A live lease counts as a running writer | It passes `--force`, and requires the same keys |

### Copies with the agent's new commands

These use the cursor of `RKV.RECEIVE`, the token of `RKV.ACK`, an ID in `RKV.SEND`, barriers and marks. They wait only for `outbox/ringkv/` to empty, since the markers of sent IDs stay.
**Six originals exited with 0 and tested nothing,** because the agent refused their old commands. An asterisk marks them, and they count only as their copies.

| script | what else the copy does |
|---|---|
| `restore-strands-outbox`, `released-restore-strands-outbox-messages`, `agent-closed-connection-takes-messages`, `agent-refused-release-ends-subscription`, `lost-transaction-blocks-no-key`, `agent-refused-command-leaves-keys-unblocked`\*, `agent-reconnect-drops-async-writes` | Nothing |
| `flush-confirms-failed-write` | The repeated writes must be confirmed and saved |
| `agent-flush-confirms-failed-write`\*, `agent-flush-confirms-writes-lost-in-restart`\* | `ERR` does not pass, and a flush without a failed write must succeed |
| `ioredis-defaults-deliver-twice` | At least 2,000 trades must complete. 10,497 were paid and delivered across 8 restarts |
| `retried-transaction-delivers-twice`\* | It follows the manual after `UNKNOWN`, and all 5 trades must be paid and delivered |
| `agent-receive-ignores-prefixes`\* | The permitted client must get the message, and the other must not |
| `blocked-commit-names-wrong-key` | The gift must succeed after an acquisition of the key that the error names |
| `full-import-duplicates-payment`, `import-in-place-duplicates-payment`\* | The plain import is refused, and `import --exact` must then keep the sum of gold |
| `released-import-strands-payments` | It finds the outbox entry with `import --dry-run`, since the import now delivers it |
| `retire-strands-payments`, `reopen-and-close-skips-outbox`, `restore-strands-outbox-entries` | A refusal no longer passes. So the first one's control stops its zone before the retirement |

### Copies that 0.5 needed too

These 18 were written again from [their descriptions](findings-scripts-0.5.md#adapted-copies), and differ in these points:

- The two scripts with their own wire client speak format 6. Both invalid writes are refused, and the writes of the controls are saved.
- The four scripts of mixed clusters and rollbacks have old nodes of 0.5, and clients of 0.6.
- `learner-restart` copied its 3.6 million keys in 24 s undisturbed, and in 31 s disturbed, on reserved CPUs.

## Failures under load

| script | on shared CPUs | on 8 reserved CPUs |
|---|---|---|
| `slow-flush-saves` | A p99 of 29 s. In two runs side by side, 19.8 and 19.7 s, against **14.1 and 13.9 s with 0.5** | 1.9 s, against 2.1 s with 0.5 |
| `recovery-preempts-writers` | A lag of 2.7 s | 0.7 s, against 0.9 s with 0.5 |
| `prefix-load-stalls-loaded-keys` | A lag of 6.9 s | 60 ms |
| `refused-watch-stalls-loaded-keys` | A lag of 2.3 s | 59 ms |
| `large-value-burst` | A lag of 9.2 s | 0.5 s |
| `stress/many-prefixes` | A p99 of 575 ms | 4 ms |
| `lag-under-jitter` | A lag of 1.1 s | 0.4 s |
| `adoptions-slow-restart` | A restart of 454 ms | 19 ms |
| `agent-tls-key-passes-limit` | Not finished after 600 s | Passed in 326 s |
| `returning-node-fills-its-disk`, `disk-rule-omits-deltas`, `memory-rule-omits-deltas`, `small-overwrites-fill-rule-sized-disk` | The set-up's fill timed out | Passed, on `7c54b4b5` |
| The control of `slow_node_outage` | The slowest write took 44 s. Side by side, 24 s, against 30 s with 0.5 | 0.9 s |
| The control of `writer-watchers-overload-leader` | A lag of 4.4 s, and 62 failed writes | 0.2 s, and none |

`slow-flush-saves` fails with both releases on starved CPUs. Two pairs of runs are too few to tell whether 0.6 is slower there, and the difference was not traced.
