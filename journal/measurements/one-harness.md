# One harness for real processes

promisecheck, `ringkv-catchup` and `ringkv-overload` each had code of their own beside `bench/internal/server`. A review estimated that merging them would remove 700 lines.
It removed about 130, of which 62 are build tags: most of what looked alike is load or checking that differs on purpose.

| part | lines, without tests | outcome |
|---|---|---|
| promisecheck on the benchmark's processes, packet filter and volumes | -122 | Done |
| `ringkv-catchup` as `ringkv-bench catchup`, on the benchmark's ringkv cluster | -10 | Done. It keeps its load, since its published figures depend on it, and Go's default GOGC |
| `ringkv-overload` as a subcommand | +34 | Written, and dropped. It attaches to a running cluster, so it has no cluster or fault code, and the runner has no closed loop and no quiet writer. The added lines were error returns |

## A second survey

A search for everything that starts nodes found the review's five on `internal/localcluster` already, and two newer copies.

| code | outcome |
|---|---|
| The tests of the C library and of the release each ran `ringkv dev` and parsed its output | Merged into `testutil.StartDevCluster` |
| promisecheck and the benchmark each ran operator commands and built their errors | Merged into `localcluster.RunCommand` |
| "Start each node, run `init`", in `ringkv dev`, the command's tests, promisecheck and the benchmark | Kept: about 6 lines each. The command's tests start `init` first, `ringkv dev` accepts a refusal and watches for exits, and promisecheck records outages at each start. One function would need a hook for each |
| `ringkvtest` | Kept. It is public, runs nodes in the caller's process, and releases its ports, which `AllocateAddresses` holds until the process ends |
| The fixtures of `internal/testing/compatibility`, and `upgrade/run.sh` | Kept. The first needs the fixed ports in its stored rings and concurrent starts, and the second runs the binaries of two releases |

## Network faults: a packet filter in place of proxies

The proxies needed no root, and released stalled data at the exact end of a fault. But they acknowledged what they held, and accepted connections to dead
nodes, so the nodes never met a lost SYN or TCP's backoff. They also needed a `sock_diag` lookup and a scan of `/proc` to learn who had dialed.

With the kernel's defaults, dropping packets lost the short stall, and prolonged the long one. One byte on a warm connection arrived after:

| stall | default | `tcp_rto_min_us=5000` |
|---|---|---|
| 5 ms | 208 ms | 39 ms |
| 30 ms | 208 ms | 57 ms |
| 500 ms | 833 ms | 843 ms |
| 3.5 s | 6.7 s | 6.5 s |

So the run's namespace sets that, and `tcp_rto_max_ms=1000`. Deleting a rule takes about 30 ms, which is now the shortest stall. A reset is `ss --kill` on the accepting side during a stall.
Faults last a little longer than before: two runs of 40 s saved 189,000 and 136,000 writes, and 218,000 and 206,000 through the proxies, on a machine that was busy with other jobs.

The benchmark's slow link had no delay, and this kernel has no netem. The TUN device of `--round-trip` takes packets at egress, ahead of HTB, so it excludes a rate limit.
Redirecting at ingress, by a DSCP that the slow link's rule sets, gives both.

Nodes no longer advertise another address than the one they listen on, which was a side effect of the proxies.

## Disk faults

The benchmark's slow disk delays only cache flushes. `fsfreeze` also blocks buffered writes, creates and renames, so it stayed, on the benchmark's volumes.
A full disk is an `fallocate` of the free space of the same volume, in place of a tmpfs. So the two now combine, and a full disk is that of a real file system.

## Each fault still has its effect

| flag | seen in a run of 25 to 40 s, which had no violation |
|---|---|
| `-network` | 9,331 and 8,211 retransmitted segments, against 474 to 719 without it |
| `-slow-link` | 83,754 packets through the TUN device, and 7,915 held by HTB |
| `-slow-disk` | 102 samples of a node's thread waiting for the freeze |
| `-full-disk` | A node logged that its disk was full, and later that it had space |
| `-corruption`, `-overload` | Their code is unchanged, and the fault log has both |

An origin that acknowledged with its own copy alone failed `quorum` 46 times, first during a partition of 26 ms, and four other checks. A planted panic failed `process-exit`.
The benchmark took over promisecheck's stricter rule that a node which leaves must exit with status 0.
