# Journal

Each file records one design decision or one series of runs: the problem, the options with their numbers, and the wrong guesses. A file describes the code of its time,
and [Architecture](../docs/architecture.md) describes today's. The last column marks the decisions that a later one has superseded.

## Bugs

Each bug found since `544aa63` has a file `bug-*.md`, named for its symptom: who found it, how it showed, its cause, the attempts, the fix with its cost, and its test.
Its title ends in "(open)" or "(partly open)" if it has a [known issue](../docs/known-issues.md), and says so if it was not reproduced.

## Writes and ownership

| file | subject | superseded |
|---|---|---|
| [ownership.md](ownership.md) | A Paxos register for each key, and how a writer remembers lost keys | Its guesses why a key is gone, by [bug-sold-key-returns.md](bug-sold-key-returns.md) |
| [proposal-runs.md](proposal-runs.md) | Proposals in runs, saved at any two voters | |
| [origins.md](origins.md) | Origins and hedges by measured latency | |
| [hedging.md](hedging.md) | The first hedging of writes | Its health levels, budget and failover accounting, by [origins.md](origins.md) |
| [hot-keys.md](hot-keys.md) | Overlapping records of a hot key | |
| [atomic-commits.md](atomic-commits.md) | Commits of several keys, with their safety argument | |
| [expiry.md](expiry.md) | Deadlines, expiry in batches, and purges | Its window of 16 expiries, by its own "Expiry in batches" |
| [takeover.md](takeover.md) | Leases and adoption | The spread of fences, by [writer-lifecycle.md](writer-lifecycle.md). The owners in a backup, by [consistent-backup.md](consistent-backup.md#adoptions) |
| [writer-lifecycle.md](writer-lifecycle.md) | Guarded opens and confirmed fences | |
| [writer-names.md](writer-names.md) | The cost and the limits of many writer names | The controller's eviction of names, by [writer-lifecycle.md](writer-lifecycle.md#forgotten-names) |

## Reads and views

| file | subject | superseded |
|---|---|---|
| [views.md](views.md) | Ordering, failover and the read table | Its failover, by [view-failover.md](view-failover.md). Its batching and choice of sources, by [delivery.md](delivery.md) |
| [view-failover.md](view-failover.md) | A failover whose cost follows the changed keys | When to leave a source, by [sources.md](sources.md) |
| [sources.md](sources.md) | Sources by measured delay, and overlapping streams | Its backoff, by [failover.md](failover.md) |
| [failover.md](failover.md) | Broadcasts, timeouts and recoveries after a failure | |
| [delivery.md](delivery.md) | The work and the messages for each delivery | Its choice of sources, by [sources.md](sources.md) |
| [pacing.md](pacing.md) | Fewer packets on a slow network | |
| [lag.md](lag.md) | What a barrier waits for, and the bulk window | |
| [clock.md](clock.md) | The clock behind lag | |
| [callbacks.md](callbacks.md) | Where callbacks run | |

## Speed of a node and a client

| file | subject | superseded |
|---|---|---|
| [write-path.md](write-path.md) | Latency against CPU in the first release | Its batching, by [batching.md](batching.md) and [cycles.md](cycles.md) |
| [batching.md](batching.md) | The first batch interval | Its rules for the interval and its sender threads, by [cycles.md](cycles.md) |
| [cycles.md](cycles.md) | A busy loop in cycles, and what a write still costs | Its figures, by [saturation.md](saturation.md) |
| [saturation.md](saturation.md) | The work for a write on a saturated core | |
| [transport.md](transport.md) | Sockets and the event loop | |
| [client-wake-ups.md](client-wake-ups.md) | The client's CPU time | |
| [compression.md](compression.md) | Compressing values in the client | |
| [overload.md](overload.md) | Admission and windows | Its probes and slow-disk modes, by its own "Measuring the disk instead of guessing" |
| [slow-parts.md](slow-parts.md) | Slow disks, slow links and large values | The rule of the bulk window, by [lag.md](lag.md#the-bulk-window) |

## Storage

| file | subject | superseded |
|---|---|---|
| [storage-engine.md](storage-engine.md) | A log with an index in memory | Its removal of prewriting, by [commit-path.md](commit-path.md) |
| [commit-path.md](commit-path.md) | Prewritten files and io_uring | Its overlapping commits, by its own "Later" |
| [log-tail.md](log-tail.md) | The end of the log in memory | |
| [ordered-sets.md](ordered-sets.md) | B-trees with leaves that are sorted on demand | |
| [exhaustion.md](exhaustion.md) | A full disk, a full index and too few file descriptors | |
| [memory-limit.md](memory-limit.md) | One memory limit for a node | |
| [format-conversion.md](format-conversion.md) | When a data directory is converted | |

## Membership and recovery

| file | subject | superseded |
|---|---|---|
| [prior-art.md](prior-art.md) | Handoff, truncation and tombstones in other stores | |
| [controller.md](controller.md) | A deterministic Raft group | Its check of a rolled-back replica, by [old-disks.md](old-disks.md) |
| [placement.md](placement.md) | Arcs, racks and balance | Its steps of a planned move, by [planned-moves.md](planned-moves.md) |
| [planned-moves.md](planned-moves.md) | Swaps that keep a quorum | |
| [old-disks.md](old-disks.md) | Witnesses of a rolled-back disk | Its substitutes for an absent node, by [bug-old-disk-votes.md](bug-old-disk-votes.md) and [bug-refused-connection.md](bug-refused-connection.md) |
| [identity.md](identity.md) | Node IDs and changing addresses | |
| [impaired-voters.md](impaired-voters.md) | Demoting a voter with a hung disk or a cut link | |
| [drain.md](drain.md) | A graceful shutdown | |
| [catch-up.md](catch-up.md) | Transfers and their pacing | |
| [secondary-paths.md](secondary-paths.md) | Restart, cleaning and the first range copy | Its range copy and pacing, by [catch-up.md](catch-up.md) |
| [scale.md](scale.md) | What 60 and 1,000 nodes broke | |
| [thousand-machines.md](thousand-machines.md) | Formation, mass joins and a change of leader on 1,000 small machines | |

## Operations and other languages

| file | subject | superseded |
|---|---|---|
| [health.md](health.md) | Whether a range can save a write | |
| [activity.md](activity.md) | Top keys, clients and the status page | |
| [backup-and-verify.md](backup-and-verify.md) | Verification, import and the first export | Its export, by [consistent-backup.md](consistent-backup.md) |
| [consistent-backup.md](consistent-backup.md) | Backups as a consistent cut | |
| [agent.md](agent.md) | The agent's RESP server | |
| [agent-replies.md](agent-replies.md) | The agent's memory, speed and client-side caching | |
| [agent-ownership.md](agent-ownership.md) | The agent's stored epoch | The order of the open and the store, by [writer-lifecycle.md](writer-lifecycle.md#a-failed-open) |
| [c-library.md](c-library.md) | The C library and its host process | |

## Checks and reviews

| file | subject | superseded |
|---|---|---|
| [simulator.md](simulator.md) | The simulator's design and first findings | |
| [long-simulation.md](long-simulation.md) | Runs of up to a million seeds | |
| [promise-check.md](promise-check.md) | Independent checks of the promises on real processes | |
| [assumptions.md](assumptions.md) | Assumptions about Raft, clocks, TCP, TLS and RESP | Its `maxslewrate` setting, by [clock.md](clock.md) |
| [defaults.md](defaults.md) | A review of the manual's caveats | |
| [design-review.md](design-review.md) | A review of the code's structure | |
| [feedback-loops.md](feedback-loops.md) | The feedback loops at `64074c6` and today | |

## Measurements

| file | subject | superseded |
|---|---|---|
| [benchmark.md](benchmark.md) | The benchmark's method | |
| [one-harness.md](one-harness.md) | promisecheck and the catch-up timer on the benchmark's processes and faults | |
| [baseline.md](baseline.md) | The first passing run | |
| [first-comparison.md](first-comparison.md) | The first comparison with other stores | **Withdrawn**: [peers.md](peers.md) says why |
| [peers.md](peers.md) | Drivers and layouts of Valkey, etcd and NATS | |
| [final-comparison.md](final-comparison.md) | The second release beside the first and Valkey | |
| [cost-of-gains.md](cost-of-gains.md) | The second release with TLS, slow disks and other options | |
| [cost-of-fixes.md](cost-of-fixes.md) | The main job before and after the fixes since `544aa63` | |
| [secondary-runs.md](secondary-runs.md) | Reads, copies, cleaning and restarts up to `64074c6`, with their targets | |
| [scale-runs.md](scale-runs.md) | The first release on 60 to 1,000 nodes | |
| [many-machines.md](many-machines.md) | A comparison with Valkey on separate machines | |
| [full-size.md](full-size.md) | 200 million keys, and 1,000 machines | |
