# Feedback loops

A review of `64074c6` counted sixteen loops that steer traffic, and did not list them. This list was made by reading both versions, so a small rule may be missing.

**Definition.** A loop is a rule that adapts a rate, a limit, a delay or a choice from measured times, rates, sizes or backlogs. A row is one adapted quantity, however many rules set it.
Not counted: backoff after a failure, fixed windows and timeouts, and work that is no traffic (cache sizes, cleaning, prewriting, checkpoints, sampling, placement).
That is finer than the review's count, so only the two columns compare.

**Result: 29 at `64074c6`, 32 today:** 4 were removed and 7 added. Several that stayed have simpler rules, but the total has grown.

| adapted quantity | at `64074c6`, from | today, from | code, under `internal` |
|---|---|---|---|
| Admission's limit | Throughput, latency, probes, three modes | Throughput, latency, disk latency | `replica/admission/limit.go` |
| A client's window | The limit and its peak cost | The same, and disk latency | `replica/admission/admission.go` |
| Timeout of a queued request | Target latency | - | |
| Admission's pause | A voter's used credit | The same | `replica/admission/pause.go` |
| A neighbor's credit | - | Disk latency | `replica/disk` |
| Request timeout and recovery delay | Peak sync and proposal times | The same | `replica/paxos/timeouts.go` |
| Wait for a large value's second voter | The first one's time | The same, and sync time | `replica/paxos/staging.go` |
| Suspicion of a neighbor | Its mean wait | The same, and disk latency | `replica/peer/liveness.go` |
| Report of the node's own disk | The neighbors' sync time | The same | `replica/disk` |
| Rate of expiries | - | Open proposals, disk latency, round trip | `replica/paxos/expiry.go` |
| Expiry of other voters' keys | Their backlog | The same | `replica/paxos/expiry.go` |
| Rate of transfers | Clients' write latency | The same | `replica/antientropy/pacer.go` |
| Whether a transfer omits values | The share that was needed | The same | `replica/antientropy/transfer.go` |
| Whether a transfer has its own connection | - | Its rate | `replica/antientropy/transfer.go` |
| Size of a pull's reply | The puller's backlog | The same | `replica/antientropy/source.go` |
| Paced fetches in flight | Round trip | The same | `replica/antientropy/batch.go` |
| Size of a paced comparison | Round trip | - | |
| Overlap of commits | Commit latency with and without it | - | |
| Size of a frame | The age of the running write | Disk latency | `storage/wal/timing.go` |
| Batch interval, and today the cycle | Write rate, busy time, the nodes' round trip | Write rate, the clients' round trip | `transport/pacer.go` |
| Use of sender threads | Busy time and fan-out | - | |
| Whether a poller blocks | Its rate of waits | The same | `transport/poller_linux.go` |
| Bulk window | Round trip | Round trip and the path's rate | `transport/bulk_window.go` |
| Size of a load's slice | The time since the last | The same | `feed/load.go` |
| Lead of a delivery before a tick | Transit time | The same | `feed/pacing.go` |
| Delivery gap | - | Median queueing delay | `feed/pacing.go` |
| A write's origin | Health levels | Each node's latency | `writer/route.go` |
| A write's hedge delay | The 90th percentile | The same | `writer/hedge.go` |
| Whether to hedge a write | A budget, and false failovers | Each node's latency | `writer/hedge.go` |
| Interval of a hot key's records | - | The 90th percentile | `writer/extension.go` |
| A scan's window | - | Value sizes | `writer/scan_window.go` |
| A read's hedge delay | Mean and deviation of reads | The same | `view/call.go` |
| Timeout of a silent source | Late batches | Each source's delay | `view/delay.go` |
| Timeout of a suspected or stale source | Mean age of watermarks | Each source's delay | `view/monitor.go` |
| Damping of a view's moves | The widened silence margin | The lateness of its last false alarm | `view/monitor.go` |
| Choice among sources that answer | - | Each source's delay | `view/monitor.go` |
