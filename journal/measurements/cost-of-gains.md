# What the faster data path costs

## Problem

The data path was tuned on one workload, without TLS, on a fast disk and loopback, with many cores. A gain there can be a loss elsewhere.

## Method

Each case ran on its own 8-vCPU virtual machine: `ringkv-bench run --storage-nodes 3 --data-share 0.01 --duration 30 --no-faults`, which is
7,700 writes/s, with the clients on the same cores. Old is `deff221`. The versions alternated, three runs each. The hosts were shared and differ,
so only the two rows of one case compare. Latencies with more than 3% steal describe the host. All 138 runs had no violation and no failed write.

## Findings

- **Idle CPU had doubled**, from 1.0 to 1.2% of a core to 1.8 to 2.1%, in the 15 s after a run. A profile gave a quarter of it to Go's monitor thread. The clock that
  ignores NTP makes system calls at each wake-up, and an ordinary system call wakes that thread. Raw calls for the clock and the timer took an empty node from 0.91% to 0.50%
  (old: 0.53%), and one after a run from 1.67% to 1.40% (one run each). The status history also scanned every slot every 2 s, 6% of the profile, and now does so only after a change; that was not measured by itself.

  | busiest node, % of a core | old | new, with both changes |
  |---|---|---|
  | 40 s after 5 s of load | 1.00; 0.80; 1.13 | 0.78; 0.93; 0.95 |
  | 15 s after 30 s of load, which includes the purge of its tombstones | 1.20; 1.27; 1.40 | 1.93; 1.33; 1.27 |

- **Disk bytes grew** 1.8 times on a young log, and by 7% once segments are recycled. The cause is probably [the zeros](../decisions/commit-path.md#written-blocks) ahead of the log.
  With small values they tripled: one run of `small-shards` made 235,000 commits instead of 106,000, each of whole blocks. Not fixed; a longer `--batch-interval` should reduce it, and was not tried.
- **Memory grew.** In steady state the largest node had 773 MiB resident instead of 497. The cause was not looked for.
- **A 2 ms flush gains nothing at the full load**, where the emulated disk is saturated, and halves the median at a quarter of it.
- **On 2 cores** the CPU time of a write is unchanged, or up to 5% higher.
- In steady state the p99 is level within the noise.
- **`--round-trip 1ms` added about 9 ms** to the median. Each packet passed between two goroutines that competed with the clients for Go's processors. With one thread
  for each queue, and a processor for each, the old version's median fell from 12 to 8 ms (on different machines). That is still more than two round trips should add, so on 8 cores the option overstates a network.

The steady state exceeds the node's cache of 128 MiB, with 1.1 GiB stored, but not the kernel's page cache.

## Second round: new is `eaf1073`

| case | version | visible p50, ms | visible p99, ms | server CPU, µs | disk bytes for each byte | steal, % |
|---|---|---|---|---|---|---|
| none | old | 3.9; 4.6; 4.6 | 13.9; 15.4; 15.2 | 335; 331; 330 | 2.6; 2.6; 2.6 | 0; 2; 1 |
|  | new | 2.3; 3.0; 3.0 | 10.9; 10.9; 11.0 | 281; 276; 286 | 4.8; 4.7; 4.7 | 0; 1; 1 |
| TLS | old | 3.3; 3.4; 3.6 | 11.5; 11.4; 13.5 | 345; 342; 337 | 2.6; 2.6; 2.6 | 0; 0; 1 |
|  | new | 1.8; 2.4; 2.3 | 6.5; 9.1; 9.7 | 283; 292; 284 | 5.0; 4.7; 4.8 | 0; 0; 1 |
| incompressible | old | 3.6; 4.6; 6.4 | 15.4; 28.2; 60.4 | 353; 359; 353 | 4.2; 4.2; 4.2 | 0; 1; 1 |
|  | new | 2.5; 4.4; 4.7 | 11.3; 22.7; 29.7 | 311; 328; 320 | 5.0; 5.0; 4.9 | 0; 2; 1 |
| fsync 2 ms | old | 13.8; 16.8; 16.9 | 36.6; 47.6; 48.9 | 226; 230; 230 | 2.2; 2.2; 2.2 | 1; 11; 11 |
|  | new | 13.9; 18.6; 17.4 | 36.6; 46.6; 45.3 | 206; 207; 210 | 2.2; 2.1; 2.1 | 7; 18; 12 |
| fsync 2 ms, a quarter of the load | old | 10.8; 10.6; 11.4 | 23.7; 22.1; 23.6 | 530; 538; 555 | 2.2; 2.2; 2.2 | 1; 2; 5 |
|  | new | 5.7; 6.2; 5.9 | 15.7; 17.4; 16.2 | 450; 467; 459 | 4.6; 4.6; 4.6 | 2; 6; 4 |
| round trip 1 ms | old | 7.1; 8.1; 9.0 | 17.0; 26.4; 26.9 | 264; 264; 263 | 2.6; 2.6; 2.6 | 0; 0; 0 |
|  | new | 4.7; 6.8; 7.2 | 12.7; 18.4; 25.6 | 220; 232; 231 | 4.9; 4.5; 4.5 | 0; 0; 0 |
| round trip 1 ms, a quarter of the load | old | 5.3; 7.8; 6.0 | 12.7; 20.6; 15.7 | 988; 948; 994 | 3.7; 3.0; 3.5 | 1; 8; 1 |
|  | new | 7.1; 5.3; 4.4 | 14.8; 12.9; 9.7 | 775; 777; 764 | 7.7; 8.2; 8.8 | 6; 3; 0 |
| 2 cores | old | 3.9; 3.7; 3.1 | 17.7; 18.9; 34.8 | 203; 201; 206 | 2.6; 2.6; 2.6 | 6; 6; 2 |
|  | new | 1.7; 1.7; 2.6 | 7.0; 12.7; 14.6 | 212; 211; 206 | 5.0; 4.9; 4.6 | 2; 3; 12 |
| 2 cores | old | 5.0; 5.9; 5.4 | 167.9; 48.9; 63.2 | 219; 222; 221 | 2.5; 2.5; 2.5 | 1; 1; 2 |
|  | new | 2.9; 2.5; 3.4 | 45.3; 17.0; 75.8 | 225; 223; 219 | 4.5; 4.7; 4.5 | 1; 1; 3 |
| steady state | old | 2.4; 2.6; 2.5 | 8.0; 8.6; 10.2 | 327; 330; 328 | 3.1; 3.1; 3.1 | 1; 1; 1 |
|  | new | 2.1; 1.9; 1.9 | 9.9; 8.3; 7.5 | 256; 260; 263 | 3.3; 3.3; 3.3 | 5; 2; 1 |
| steady state | old | 3.5; 5.0; 5.6 | 11.4; 18.8; 17.5 | 329; 313; 309 | 2.9; 2.8; 2.8 | 1; 7; 10 |
|  | new | 2.7; 4.5; 3.8 | 11.9; 16.8; 15.5 | 267; 250; 254 | 3.1; 2.9; 2.9 | 3; 14; 14 |
| small-shards | old | 5.0; 3.1; 3.8 | 31.0; 17.3; 15.2 | 206; 226; 219 | 10.0; 11.4; 11.0 | 33; 21; 25 |
|  | new | 2.9; 2.5; 1.3 | 22.5; 12.7; 4.9 | 182; 187; 203 | 31.8; 33.2; 47.5 | 29; 23; 3 |
| new seed, 2.7 times the load | old | 6.9; 7.2; 4.8 | 49.9; 55.0; 29.8 | 125; 123; 123 | 2.6; 2.6; 2.6 | 3; 1; 1 |
|  | new | 6.1; 4.2; 6.6 | 27.9; 16.4; 27.5 | 100; 99; 103 | 3.0; 3.1; 3.1 | 3; 1; 3 |
| idle (5 s of load) | old | 3.2; 4.0; 3.0 | 13.9; 8.6; 7.8 | 333; 341; 330 | 2.3; 2.3; 2.3 | 0; 0; 1 |
|  | new | 1.0; 2.1; 3.1 | 5.7; 10.1; 10.3 | 246; 282; 268 | 6.6; 5.5; 5.1 | 0; 0; 7 |

## First round: new is `3c009c9`

Simulator runs on 22 other machines, perhaps of the same hosts, ran at the same time. The round trip used the first emulation.

| case | version | visible p50, ms | visible p99, ms | server CPU, µs | disk bytes for each byte | steal, % |
|---|---|---|---|---|---|---|
| none | old | 3.0; 2.6; 3.5 | 9.7; 8.9; 11.8 | 318; 315; 313 | 2.7; 2.7; 2.6 | 3; 2; 5 |
|  | new | 2.1; 1.8; 1.7 | 10.9; 7.7; 8.3 | 274; 284; 276 | 5.0; 5.0; 5.2 | 4; 2; 3 |
| TLS | old | 5.2; 3.6; 8.3 | 17.3; 13.1; 25.0 | 319; 325; 298 | 2.6; 2.6; 2.5 | 6; 1; 17 |
|  | new | 2.1; 3.1; 4.7 | 14.8; 12.5; 16.5 | 290; 294; 289 | 4.9; 4.7; 4.4 | 1; 3; 10 |
| incompressible | old | 2.9; 4.8; 4.6 | 11.0; 19.3; 21.6 | 355; 337; 332 | 4.3; 4.2; 4.2 | 1; 4; 7 |
|  | new | 3.5; 2.5; 3.6 | 17.0; 13.4; 15.0 | 315; 312; 319 | 5.0; 5.0; 5.0 | 7; 3; 3 |
| fsync 2 ms | old | 19.8; 14.8; 17.3 | 78.8; 59.1; 50.7 | 217; 214; 217 | 2.3; 2.2; 2.2 | 21; 12; 19 |
|  | new | 17.0; 15.8; 15.8 | 73.7; 74.2; 52.7 | 209; 207; 207 | 2.2; 2.2; 2.2 | 16; 16; 16 |
| round trip 1 ms | old | 12.5; 11.9; 12.1 | 33.5; 25.1; 31.0 | 290; 284; 286 | 2.6; 2.6; 2.6 | 0; 0; 0 |
|  | new | 11.3; 10.5; 11.3 | 29.8; 26.6; 32.6 | 260; 259; 260 | 4.5; 4.6; 4.5 | 0; 0; 0 |
| 2 cores | old | 8.0; 5.3; 7.0 | 71.2; 112.6; 46.3 | 199; 203; 202 | 2.4; 2.5; 2.4 | 22; 11; 18 |
|  | new | 4.2; 2.8; 2.1 | 41.2; 18.3; 19.6 | 205; 206; 210 | 4.4; 4.6; 4.9 | 16; 11; 5 |
| steady state | old | 2.5; 4.1; 3.0 | 8.8; 12.5; 12.5 | 325; 299; 315 | 3.2; 2.9; 3.0 | 1; 12; 5 |
|  | new | 1.9; 2.3; 2.5 | 9.9; 9.3; 12.4 | 275; 273; 282 | 3.4; 3.2; 3.2 | 3; 6; 8 |
| small-shards | old | 3.2; 2.9; 4.0 | 9.8; 10.2; 14.8 | 268; 263; 250 | 11.1; 11.7; 10.4 | 3; 3; 11 |
|  | new | 1.8; 2.8; 2.4 | 7.1; 12.7; 10.2 | 217; 212; 206 | 38.2; 30.0; 32.1 | 2; 11; 12 |
| new seed, 2.7 times the load | old | 4.9; 5.0; 6.0 | 20.7; 43.8; 31.9 | 124; 123; 121 | 2.6; 2.6; 2.6 | 0; 3; 1 |
|  | new | 3.8; 5.5; 4.1 | 16.6; 22.4; 14.1 | 100; 98; 99 | 3.2; 3.1; 3.1 | 0; 5; 0 |
