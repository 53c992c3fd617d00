# Journal

Each file records one design decision or one series of runs: the problem, the options with their numbers, and the wrong guesses. A file describes the code of its time,
and [Architecture](../docs/architecture.md) describes today's. The last column marks the decisions that a later one has superseded.

## Bugs

Each bug found since `544aa63` has a file in the directory of its component, named for its symptom: who found it, how it showed, its cause, the attempts, the fix with its cost, and its test.
Its title ends in "(open)" or "(partly open)" if it has a [known issue](../docs/known-issues.md), in "(a limit)" or "(partly a limit)" if [no system avoids it](decisions/limits.md), and says so if it was not reproduced.

[agent](bugs/agent), [archive](bugs/archive), [backup](bugs/backup), [c-library](bugs/c-library), [controller](bugs/controller), [operations](bugs/operations), [recovery](bugs/recovery), [relay](bugs/relay), [replication](bugs/replication), [security](bugs/security), [storage](bugs/storage), [testing](bugs/testing), [transport](bugs/transport), [view](bugs/view), [writer](bugs/writer)

## Writes and ownership

| file | subject | superseded |
|---|---|---|
| [ownership.md](decisions/ownership.md) | A Paxos register for each key, and how a writer remembers lost keys | Its guesses why a key is gone, by [former-owners.md](decisions/former-owners.md) |
| [former-owners.md](decisions/former-owners.md) | The record names its former owners; `IfExists` and `IfAbsent`. It supersedes the claims, key floors and expiry checks of the files in [bugs/writer](bugs/writer) | |
| [writer-modules.md](decisions/writer-modules.md) | The writer's packages, and what stays with a key's queue | |
| [view-modules.md](decisions/view-modules.md) | The view's packages, and why streams and watches share one | |
| [voter-modules.md](decisions/voter-modules.md) | The packages of the write path, and what they cost | |
| [proposal-runs.md](decisions/proposal-runs.md) | Proposals in runs, saved at any two voters | |
| [origins.md](decisions/origins.md) | Origins and hedges by measured latency | |
| [hedging.md](decisions/hedging.md) | The first hedging of writes | Its health levels, budget and failover accounting, by [origins.md](decisions/origins.md) |
| [hot-keys.md](decisions/hot-keys.md) | Overlapping records of a hot key | |
| [atomic-commits.md](decisions/atomic-commits.md) | Commits of several keys, with their safety argument | |
| [forced-acquisition.md](decisions/forced-acquisition.md) | An origin runs both phases of a contended forced acquisition | |
| [ownership-check.md](decisions/ownership-check.md) | How the ownership contract is checked, and what the checks found | |
| [conditional-writes.md](decisions/conditional-writes.md) | Writes without a name, and how one without a reply is resolved | |
| [inbox.md](decisions/inbox.md) | Messages to an owner, applied exactly once | |
| [open-promises.md](decisions/open-promises.md) | A listing settles the open promises, so no create appears after it | |
| [expiry.md](decisions/expiry.md) | Deadlines, expiry in batches, and purges | Its window of 16 expiries, by its own "Expiry in batches" |
| [takeover.md](decisions/takeover.md) | Leases and adoption | The spread of fences, by [writer-lifecycle.md](decisions/writer-lifecycle.md). The owners in a backup, by [consistent-backup.md](decisions/consistent-backup.md#adoptions) |
| [lease-renewals.md](decisions/lease-renewals.md) | One renewal for a client, one batch for a node, and a connection of their own | |
| [mass-restart.md](decisions/mass-restart.md) | Fences that answer the listing of an outbox, and the wait for slow nodes | |
| [writer-lifecycle.md](decisions/writer-lifecycle.md) | Guarded opens and confirmed fences | |
| [writer-names.md](decisions/writer-names.md) | The cost and the limits of many writer names | The controller's eviction of names, by [writer-lifecycle.md](decisions/writer-lifecycle.md#forgotten-names) |

## Reads and views

| file | subject | superseded |
|---|---|---|
| [views.md](decisions/views.md) | Ordering, failover and the read table | Its failover, by [view-failover.md](decisions/view-failover.md). Its batching and choice of sources, by [delivery.md](decisions/delivery.md) |
| [view-failover.md](decisions/view-failover.md) | A failover whose cost follows the changed keys | When to leave a source, by [sources.md](decisions/sources.md) |
| [sources.md](decisions/sources.md) | Sources by measured delay, and overlapping streams | Its backoff, by [failover.md](decisions/failover.md); the silence of the other sources, by [router.md](decisions/router.md) |
| [failover.md](decisions/failover.md) | Broadcasts, timeouts and recoveries after a failure | |
| [load-progress.md](decisions/load-progress.md) | Timeouts by progress, and loads on a congested link | |
| [view-moves.md](decisions/view-moves.md) | Moves between relays and sources that weigh the reload | |
| [delivery.md](decisions/delivery.md) | The work and the messages for each delivery | Its choice of sources, by [sources.md](decisions/sources.md) |
| [range-scans.md](decisions/range-scans.md) | Pages by key, ordered views, and why a whole scan was slow | |
| [view-eviction.md](decisions/view-eviction.md) | What a view does when writes outgrow its memory | |
| [unbounded-groups.md](decisions/unbounded-groups.md) | Commits for a view of any speed: updates in parts, and whole slots | |
| [pacing.md](decisions/pacing.md) | Fewer packets on a slow network | |
| [lag.md](decisions/lag.md) | What a barrier waits for, and the bulk window | |
| [clock.md](decisions/clock.md) | The clock behind lag | |
| [callbacks.md](decisions/callbacks.md) | Where callbacks run | |

## Speed of a node and a client

| file | subject | superseded |
|---|---|---|
| [write-path.md](decisions/write-path.md) | Latency against CPU in the first release | Its batching, by [batching.md](decisions/batching.md) and [cycles.md](decisions/cycles.md) |
| [batching.md](decisions/batching.md) | The first batch interval | Its rules for the interval and its sender threads, by [cycles.md](decisions/cycles.md) |
| [cycles.md](decisions/cycles.md) | A busy loop in cycles, and what a write still costs | Its figures, by [saturation.md](decisions/saturation.md). The cycles, by [utilization.md](decisions/utilization.md) |
| [utilization.md](decisions/utilization.md) | One batch interval, from a loop's utilization; what limits the tail and a saturated core | Its interval, by [tail-latency.md](decisions/tail-latency.md) |
| [tail-latency.md](decisions/tail-latency.md) | The healthy tail, step by step; clients wait only for a loop with long batches | Its delay of clients, by [feedback-loops.md](decisions/feedback-loops.md#the-client-delay); its figures, by [stalls.md](decisions/stalls.md) |
| [stalls.md](decisions/stalls.md) | Where a write's time goes, beside the floor; the descriptor table's stall; clients take sources in turn; the final comparison with Valkey | |
| [fan-out.md](decisions/fan-out.md) | A key with thousands of watchers yields to other keys | |
| [many-clients.md](decisions/many-clients.md) | Timeouts, probes and hints at a node with 10,000 clients | |
| [saturation.md](decisions/saturation.md) | The work for a write on a saturated core | Its figures, by [cpu-per-write.md](decisions/cpu-per-write.md) |
| [cpu-per-write.md](decisions/cpu-per-write.md) | Why an overloaded node stays overloaded: garbage, moves of views, windows | |
| [transport.md](decisions/transport.md) | Sockets and the event loop | |
| [router.md](decisions/router.md) | One rule for the voter of a write, a read and a stream, and the client's feedback loops | |
| [client-racks.md](decisions/client-racks.md) | Clients that prefer their rack, and a rack in another region | |
| [tick-mode.md](decisions/tick-mode.md) | A client that sends and receives once in a tick | |
| [client-wake-ups.md](decisions/client-wake-ups.md) | The client's CPU time | |
| [deltas.md](decisions/deltas.md) | Deltas against an anchor, from the writer to the log and to views | |
| [relays.md](decisions/relays.md) | Relays, and how a client chooses one, their failovers, and remote sites | |
| [relay-rack-loss.md](decisions/relay-rack-loss.md) | A client whose relays are lost with their rack | |
| [shared-watermark.md](decisions/shared-watermark.md) | One watermark for a relay's unchanged streams | |
| [compression.md](decisions/compression.md) | Compressing values in the client | |
| [varying-latency.md](decisions/varying-latency.md) | The admission limit beside machines that stall | |
| [overload.md](decisions/overload.md) | Admission and windows | Its probes and slow-disk modes, by its own "Measuring the disk instead of guessing" |
| [paused-clients.md](decisions/paused-clients.md) | Windows of zero, and turns for thousands of waiting clients | |
| [slow-parts.md](decisions/slow-parts.md) | Slow disks, slow links and large values | The rule of the bulk window, by [lag.md](decisions/lag.md#the-bulk-window) |
| [cleaner-pace.md](decisions/cleaner-pace.md) | The cleaner's pace, the scrub's period, and work on the loop that grew with the data | |

## Storage

| file | subject | superseded |
|---|---|---|
| [storage-engine.md](decisions/storage-engine.md) | A log with an index in memory | Its removal of prewriting, by [commit-path.md](decisions/commit-path.md) |
| [commit-path.md](decisions/commit-path.md) | Prewritten files and io_uring | Its overlapping commits, by its own "Later" |
| [log-tail.md](decisions/log-tail.md) | The end of the log in memory | |
| [ordered-sets.md](decisions/ordered-sets.md) | B-trees with leaves that are sorted on demand | |
| [exhaustion.md](decisions/exhaustion.md) | A full disk, a full index and too few file descriptors | |
| [memory-limit.md](decisions/memory-limit.md) | One memory limit for a node | |
| [format-conversion.md](decisions/format-conversion.md) | When a data directory is converted | |
| [confirmed-opens.md](decisions/confirmed-opens.md) | Why a failed open cannot change the state of its name | |
| [writer-watches.md](decisions/writer-watches.md) | Watches, leases and snapshots of 200,000 writer names | |
| [previous-release-only.md](decisions/previous-release-only.md) | Which releases a live cluster upgrades from | |

## Membership and recovery

| file | subject | superseded |
|---|---|---|
| [prior-art.md](decisions/prior-art.md) | Handoff, truncation and tombstones in other stores | |
| [controller.md](decisions/controller.md) | A deterministic Raft group | Its check of a rolled-back replica, by [old-disks.md](decisions/old-disks.md) |
| [controller-modules.md](decisions/controller-modules.md) | The controller's packages, the layers that the linter enforces, and what could not be deleted | |
| [placement.md](decisions/placement.md) | Arcs, racks and balance | Its steps of a planned move, by [planned-moves.md](decisions/planned-moves.md) |
| [planned-moves.md](decisions/planned-moves.md) | Swaps that keep a quorum | |
| [incarnations.md](decisions/incarnations.md) | A recovery ends every writer, and the operator names the lost disks | |
| [recovery-sources.md](decisions/recovery-sources.md) | One source for each recovered range, and the keys that it withholds | |
| [old-disks.md](decisions/old-disks.md) | Witnesses of a rolled-back disk | Its substitutes for an absent node, by [old-disk-votes.md](bugs/replication/old-disk-votes.md) and [refused-connection.md](bugs/controller/refused-connection.md) |
| [identity.md](decisions/identity.md) | Node IDs and changing addresses | |
| [impaired-voters.md](decisions/impaired-voters.md) | Demoting a voter with a hung disk or a cut link | |
| [drain.md](decisions/drain.md) | A graceful shutdown | |
| [catch-up.md](decisions/catch-up.md) | Transfers and their pacing | |
| [secondary-paths.md](decisions/secondary-paths.md) | Restart, cleaning and the first range copy | Its range copy and pacing, by [catch-up.md](decisions/catch-up.md) |
| [lagging-voters.md](decisions/lagging-voters.md) | Demoting a voter that cannot keep up | |
| [repair-floor.md](decisions/repair-floor.md) | A floor for repair | |
| [changes-at-peak.md](decisions/changes-at-peak.md) | Resizes and second failures at peak: the queue of a copy, the history for views, an early spare, the pacing of exports | |
| [splits-at-peak.md](decisions/splits-at-peak.md) | Streams and subscriptions that outlast a split, and the first second of a doubling | |
| [scale.md](decisions/scale.md) | What 60 and 1,000 nodes broke | |
| [thousand-machines.md](decisions/thousand-machines.md) | Formation, mass joins and a change of leader on 1,000 small machines | |

## Operations and other languages

| file | subject | superseded |
|---|---|---|
| [handshakes.md](decisions/handshakes.md) | Mass starts with TLS, and the dials of a client that is cut off | |
| [connection-storms.md](decisions/connection-storms.md) | Silent connections, accepts, a batch's time for clients, and memory for large messages | |
| [host-names.md](decisions/host-names.md) | Lookups beside dials, readiness and the Kubernetes manifest | |
| [health.md](decisions/health.md) | Whether a range can save a write | |
| [activity.md](decisions/activity.md) | Top keys, clients and the status page | |
| [backup-and-verify.md](decisions/backup-and-verify.md) | Verification, import and the first export | Its export, by [consistent-backup.md](decisions/consistent-backup.md) |
| [consistent-backup.md](decisions/consistent-backup.md) | Backups as a consistent cut | Its one snapshot and its digest of adoptions, by [long-copies.md](decisions/long-copies.md) |
| [archive-cuts.md](decisions/archive-cuts.md) | Cuts by markers, change sets, and the archive's workers | |
| [long-copies.md](decisions/long-copies.md) | First cuts, resyncs and exports in rounds, and the clock of archived TTLs | |
| [archive-storage.md](decisions/archive-storage.md) | The archive's objects, their merging and deletion, and restores | |
| [standby.md](decisions/standby.md) | The standby: its follower, its lag without tokens, and its promotion | |
| [agent.md](decisions/agent.md) | The agent's RESP server | |
| [agent-replies.md](decisions/agent-replies.md) | The agent's memory, speed and client-side caching | |
| [agent-core.md](decisions/agent-core.md) | The agent's four state machines | |
| [agent-commands.md](decisions/agent-commands.md) | The agent's cursors, updates and messages | |
| [agent-ownership.md](decisions/agent-ownership.md) | The agent's stored epoch | The order of the open and the store, by [writer-lifecycle.md](decisions/writer-lifecycle.md#a-failed-open) |
| [c-library.md](decisions/c-library.md) | The C library and its host process | |
| [windows.md](decisions/windows.md) | Windows for development, tasks in C#, and packages | |

## Checks and reviews

| file | subject | superseded |
|---|---|---|
| [limits.md](decisions/limits.md) | Which known issues no system can avoid, and the proof of each | |
| [caveats.md](decisions/caveats.md) | The manual's contradictions, and which of its caveats have a safe default | |
| [simulator.md](decisions/simulator.md) | The simulator's design and first findings | |
| [short-tests.md](decisions/short-tests.md) | What `-short` runs, and why compilation decides its time | |
| [long-simulation.md](measurements/long-simulation.md) | Runs of up to a million seeds | |
| [promise-check.md](measurements/promise-check.md) | Independent checks of the promises on real processes | |
| [assumptions.md](decisions/assumptions.md) | Assumptions about Raft, clocks, TCP, TLS and RESP | Its `maxslewrate` setting, by [clock.md](decisions/clock.md) |
| [defaults.md](decisions/defaults.md) | A review of the manual's caveats | |
| [design-review.md](decisions/design-review.md) | A review of the code's structure | |
| [feedback-loops.md](decisions/feedback-loops.md) | The feedback loops of each version, and the effect of disabling each | |

## Measurements

| file | subject | superseded |
|---|---|---|
| [full-target.md](measurements/full-target.md) | A quarter and all of the target, after the fixes of the collapses | |
| [two-terabytes.md](measurements/two-terabytes.md) | 2 TB on 216 nodes, and a replacement beside a second failure | |
| [game-of-recipes.md](measurements/game-of-recipes.md) | One game with messages, the archive, a standby and the manual's recipes, on 0.5 and 0.6 | |
| [benchmark.md](measurements/benchmark.md) | The benchmark's method | |
| [one-harness.md](measurements/one-harness.md) | promisecheck and the catch-up timer on the benchmark's processes and faults | |
| [baseline.md](measurements/baseline.md) | The first passing run | |
| [first-comparison.md](measurements/first-comparison.md) | The first comparison with other stores | **Withdrawn**: [peers.md](measurements/peers.md) says why |
| [peers.md](measurements/peers.md) | Drivers and layouts of Valkey, etcd and NATS | |
| [final-comparison.md](measurements/final-comparison.md) | The second release beside the first and Valkey | |
| [cost-of-gains.md](measurements/cost-of-gains.md) | The second release with TLS, slow disks and other options | |
| [cost-of-fixes.md](measurements/cost-of-fixes.md) | The main job before and after the fixes since `544aa63` | |
| [cost-of-contracts.md](measurements/cost-of-contracts.md) | The main job before and after the new ownership and recovery rules | |
| [lines-of-the-redesigns.md](measurements/lines-of-the-redesigns.md) | The product lines that the ownership and recovery redesigns added and removed | |
| [last-hop.md](measurements/last-hop.md) | Why large values seemed to slow deliveries: the benchmark's generator | |
| [secondary-runs.md](measurements/secondary-runs.md) | Reads, copies, cleaning and restarts up to `64074c6`, with their targets | |
| [test-review.md](measurements/test-review.md) | Whether each test that changed in 0.5 is as strict as before | |
| [ownership-check.md](measurements/ownership-check.md) | The ownership contract of 0.5, its recipes and the upgrade, on real processes | |
| [table-at-peak.md](measurements/table-at-peak.md) | Failures and changes at peak on an idle machine, and the cause of each miss | |
| [real-bytes.md](measurements/real-bytes.md) | Nodes of 2.5 to 10 GB: cleaning, a restart and a replacement | |
| [interfaces.md](measurements/interfaces.md) | Bulk calls through each interface, and what limits `import` | |
| [scale-runs.md](measurements/scale-runs.md) | The first release on 60 to 1,000 nodes | |
| [many-machines.md](measurements/many-machines.md) | A comparison with Valkey on separate machines | |
| [full-size.md](measurements/full-size.md) | 200 million keys, and 1,000 machines | |
| [ten-thousand-clients.md](measurements/ten-thousand-clients.md) | Two slices of 240 nodes and 10,000 clients, with and without relays | |
| [where-the-time-goes.md](measurements/where-the-time-goes.md) | The main job at full size, phase by phase, beside the limits of its machines | |
| [recovery-check.md](measurements/recovery-check.md) | `recover`, `resume` and `import` under load, against their contract | |
| [archive-check.md](measurements/archive-check.md) | Consumers, cuts under partitions, the runbooks and the loss of the primary, against the manual | |
| [standby-check.md](measurements/standby-check.md) | A standby's lag, commits and promotion under faults, against the manual | |
| [relay-check.md](measurements/relay-check.md) | Relays under faults, a lossy recovery and credentials, against the manual | |
| [inbox-check.md](measurements/inbox-check.md) | Gifts, trades, names, counters and pages under faults, against the manual | |
| [game-check.md](measurements/game-check.md) | Deltas in commits, and the inbox's acceptance tests, under faults and partitions | |
| [findings-scripts.md](measurements/findings-scripts.md) | The reproductions of earlier faults, run on 0.6, and their adapted copies | |
| [findings-scripts-0.5.md](measurements/findings-scripts-0.5.md) | The reproductions of earlier faults, the upgrade and the stored data, run on 0.5 | |
| [main-path-check.md](measurements/main-path-check.md) | Deltas, racks and tick mode under faults and in an upgrade, against the manual | |
| [feed-check.md](measurements/feed-check.md) | Parts, whole slots, the shared watermark and C views under faults, against the manual | |
