# The healthy tail, step by step

This replaces the batch interval of [utilization.md](utilization.md). Its own delay of clients was [later deleted](feedback-loops.md#the-client-delay).

## Problem

`helmsgate-small` had a visible p99 of 4.5 ms at 15,300 writes/s (**low**) and 10.8 ms at 76,600 (**high**). The **floor**, a program that only sends the same messages and
syncs the same bytes on the same disk, has 1.8 and 2.4 ms. The last trace had blamed that disk, which cannot be the whole cause.

## Method

Every process stamped the steps of sampled writes, each batch with its thread's CPU time, and each sync and background request. Six nodes had 2 CPUs each, and the 40 clients 20, on an idle 32-vCPU AMD EPYC virtual machine. Times are in ms, and each figure is of one run unless it says otherwise.

A run takes 20 s with its set-up, and the host's noise changes faster than that. So later runs switched variants every 0.4 s, in all processes by the monotonic clock.

## The steps

Mean of the price deliveries near the quantile, before any change. "Sync" is that of the second copy, until its loop has noticed it.

| step | low p50 | low p99 | high p50 | high p99 |
|---|---|---|---|---|
| The generator is late | 0.07 | 0.26 | 0.10 | 0.26 |
| In the writer, mostly behind the key's earlier write | 0.03 | 0.30 | 0.23 | 0.75 |
| To the origin's append | 0.13 | 0.32 | **1.19** | **2.54** |
| To the voter's append | 0.10 | 0.13 | 0.56 | 0.87 |
| Behind the previous sync | 0.22 | 0.39 | 0.58 | 1.12 |
| Sync | 0.48 | 0.64 | 0.98 | 1.42 |
| Until the source knows | 0.13 | 0.19 | 0.39 | 1.67 |
| To the view | 0.40 | **1.15** | 0.66 | 1.69 |
| The run's p50 / p99; the floor's in the same minute | 1.6 / 4.1 | 1.05 / 1.8 | 4.9 / 10.9 | 1.5 / 2.4 |

So the disk is a quarter of the tail at either rate.

## Each suspect by itself, at the high rate

| change | p50 / p99 | server CPU, µs | finding |
|---|---|---|---|
| None | 4.9 / 10.9 | 74 | |
| No collections in the nodes | 4.7 / 9.1 | 74 | With them, half of the slowest deliveries fell into 3 to 14 intervals of 20 ms. A collection runs three threads beside the loop, on 2 CPUs |
| No collections in the clients either | 4.7 / 9.8 | 73 | The clients had none in any slow delivery |
| No cleaner | 4.1 / 8.1 | 75 | Its requests were in flight for 44% of the slowest syncs, and 14% of the median ones |
| No batch interval | 3.2 / 20.6 | 80 | The tail is a few collections' stalls |
| Two syncs in flight | 4.2 / 15.3 | 77 | The same. At the low rate the wait fell by 0.10 and the sync rose by 0.10 |
| Data in a tmpfs | 3.1 / 11.4 | 81 | **The tail needs no disk** |
| No collections, cleaner or interval | 3.4 / 6.5 | 80 | |

The write path now leaves no garbage (`43e6d54a`), and a small store cleans later (`757ddc2f`). The interval is the subject of this entry.

## The batch interval

The interval held a loop at 85% by delaying its clients. But the neighbors' messages alone filled most of that, so it rose to over 2 ms, and then released its requests as one long batch that delayed every other step.
One run of 27 s, whose tail was the host's (6% of steal time), so only medians count. CPU includes the tracer.

| rule | p50 | a node's CPU, % of a core |
|---|---|---|
| 85%, up to 3 ms | 4.06 | 94 |
| 95% | 3.62 | 97 |
| 85%, up to 0.6 ms | 3.30 | 98 |
| **None** | 2.94 | 102 |

No point on that line is a bargain, and latency is the main job. I first deleted the rule, since a saturated loop batches by itself.
That was wrong at the limit: three one-core nodes with 100,000 writes/s saved 1,013,000 records in 11 s with it, and 704,000 without (one run each).

So utilization is the wrong signal, because a loop is full long before its limit. The length of its batches is not: the one that runs at a random moment takes about 0.5 ms at the high rate, and several ms near the limit.
**Clients now wait for three times its excess over 1 ms, up to 3 ms.** The rule has no integrator, so nothing lingers after a burst.

## What gained nothing

In that run, against 2.94 ms and 102%:

| variant | p50 | CPU | why |
|---|---|---|---|
| A finished sync interrupts the writes to clients | 2.91 | 104 | A full loop can serve one step sooner only by serving another later |
| A second thread writes to the clients | 2.83 | 134 | Its own wake-up costs what the loop saves |
| Two syncs in flight | 3.19 | 103 | The disk serves them in turn |
| A scheduler slice of 0.1 ms for all threads (`sched_setattr`) | 3.00 | 103 | It halved the nodes' time in run queues, which was not on the path |

Unwritten blocks cost the floor 0.3 ms at p50 and nothing at p99 (1.80 / 2.71 against 1.50 / 2.66). ringkv's median sync likewise fell from 0.75 to 0.57 ms once it recycled files, after about 12 s.

More lanes in the generator took its lateness from 0.8 to 0.4 ms in the low rate's tail, and the last hop then rose from 1.0 to 1.4. So the clients' process stalls as a whole, about three times a second.
My guess is that a tick's thread delays the one that Go wakes to poll the network. Both tests of that were lost to 28 to 49% of steal time, as were those of holding output for 0.5 ms, of spinning, and of a hot key's earlier second record. None was adopted.

## What the new rule costs

On a busy Intel machine with 3 nodes, `31662634` against `f379674e`. Its latencies varied tenfold between runs, so they show nothing.

| | before | after |
|---|---|---|
| Largest node at 38,300 writes/s, MB | 303 | 304 |
| Idle after that load, % of a core | 2 | 1 |
| With TLS: server CPU, µs, two runs | 72, 63 | 51 (it fell behind), 80 |
| `peak-kill`: p99 in the fault, two runs | 13, 25 | 20, 30 |
| One core each, 84,000 writes/s: p99 | 954, 6.8, 12 | 12, 22, 3,555 |
| The same: server CPU, µs, in the runs that kept up | 29, 30 | 34, 33 |

So a node below its limit spends up to a seventh more CPU time. On one core that leaves less for its other threads, and may be why [84,000 writes/s](cpu-per-write.md) have a worse p99 than with 0.4. That was not separated.

## Against 0.4 and Valkey

Commit `32582e54`, with the builds and the command of `bench/compare.sh`, alternating on the idle machine. Each cell has every run's p50 / p99, and then their server CPU in µs.
A star marks 5% of steal time, for which the run was repeated. No run had a violation or a failed write.

| load | ringkv | `0b590d3` | Valkey, with 1, 2 and 2 primaries |
|---|---|---|---|
| Low | 1.66 / 4.89, 1.49 / 3.20, 1.51 / 3.66; 313, 315, 312 | 1.77 / 4.25, 1.77 / 3.92, 1.68 / 4.70; 296, 292, 289 | 3.39 / 6.72, 3.33 / 6.37, 3.25 / 5.66; 159, 154, 156 |
| High | 3.49 / 7.68, 3.26 / 6.69, 3.26 / 7.26; 77, 79, 79 | 6.91 / 14.1*, 6.43 / 12.1, 6.37 / 11.8, 6.33 / 12.3; 52, 50, 48, 48 | 7.68 / 16.8*, 6.69 / 26.5, 6.72 / 12.7, 6.37 / 11.8; 71, 72, 71, 71 |
| High, `edits.json` | 2.73 / 8.77, 2.72 / 10.8, 2.81 / 10.2; 80, 79, 79 | Not run | 6.85 / 11.6, 6.88 / 12.7, 6.88 / 13.3; 71, 70, 71 |

An earlier series lost up to 49% of its time to the host, and is not reported. It had the only two runs of Valkey with 3 primaries. Shared CPUs were not run. One second of the third high run had a p99 of 44 ms, for a reason that is not known.

**The aims are missed.** The median is half of Valkey's or less, but the p99 is 0.57 of it at both rates, not half, and 0.8 with `edits.json`, not a third. A write at the high rate costs 11% more CPU time than in Valkey.

| load | what remains |
|---|---|
| Low | About half of the tail passes in the clients' process, before the send and after the node's write |
| High | Every loop is over 90% busy, 40% of it in socket writes, so each of five steps waits for a batch. The clients take 14 of their 20 CPUs |
| `edits.json` | The generator is 4.1 to 4.7 ms late at p99, probably because `PutAsync` encodes the delta on its lane. Three times the lanes moved that wait into the clients, which then took 16.5 CPUs |

The next step is a process for each client, as in a deployment, for every store.

## Power loss

`faults/power-loss.json` cuts the power of one node, and twice of all. It ran on processes at load factors 1 and 3 and with TLS, and `peak-power-loss.json` ran once, all without a client delay.
No run had a violation or a failed write. They are the first with deliveries that any two voters release. The simulator's 600 seeds from 71,000,000 passed.
