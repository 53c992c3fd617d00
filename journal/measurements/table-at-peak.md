# Traces of the table at peak

The [first table](../decisions/changes-at-peak.md#three-runs-of-each-row) missed its goal in seven rows, with suspected causes. Each second of a benchmark's timeline now has the machine's CPU use, its steal,
the clients' garbage collection and the disk's latency. A temporary patch also logged each node's counters five times a second.

## Two neighbors return: 6,160 ms

That run had 16 CPUs, beside another run. Its writes from second 25 on were all saved in second 31, while views lagged by 0.25 s. On 14 free CPUs the row gave 32 ms, on 8 it gave 326,
and **6 repeated the pattern**: the writes of seconds 25 to 34 had a p99 of 9.6, 9.0, 8.1 s and so on, with a lag of 0.3 to 1 s.

| 6 CPUs, of which 5.5 to 5.9 were busy | records saved each second | cores of nodes 0 and 1 | cores of the clients | copied, MiB/s |
|---|---|---|---|---|
| Seconds 5 to 9, without node 0 | 48,400 | 0.4 | 3.8 | 0 |
| 25 to 27, while both open their stores | 33,300 | 0.85 | 3.2 | 28 |
| 27 to 30, while they copy | 31,600 | 0.8 | 3.0 | 229 |
| 30 to 35, when they vote | 40,500 | 0.65 | 3.4 | 9 |

**It is an overload.** The two processes take their CPU time from the other nodes and the clients, on the same machine, and the cluster then saves two thirds of the load.
Admission gives each client an equal share, so the 40 zones are nearly served and the deficit falls on the market's one writer, which offers 12,000 writes/s. Its p99 was 9.0 s, against 3.0 for the players and 1.4 for the orders.
Its keys then wait until the overload ends, which gives the falling staircase. They are most of the run's samples, since every client watches them.
That is the [intended rule](../decisions/overload.md), and it was not changed. The first run has no trace, so only its pattern shows that it had the same cause.

| guess | result |
|---|---|
| A returning node gets votes or clients too early | No. It saves nothing until it has caught up. On 8 CPUs it then carried its share within a second, with a lag under 100 ms |
| A ring change leaves waiting keys in routes that no reply resumes | No. `HandleRing` moves each of them |
| The copy starves the writes | In part. The rate was as low before the copy began. On 8 CPUs the worst second was the start of the processes, and the copy's seconds had 65 to 107 ms |
| The pacer does not see an overload | True: admission bounds the latency that it reads. But its floor for three ranges is about its first rate, by computation, so it could not yield anyway |

The same runs found [a repair that stayed at 10 MB/s](../decisions/repair-floor.md#saturated-sources), which was fixed.
In one run on 14 busy CPUs the cluster was overloaded, so a node with slow flushes was not demoted. Its neighbor's death then stopped two ranges until the flushes were fast again, and the copies of the spares had not ended by then.

## The rolling restart's 428 ms, and the rack's 459

Both came late in their runs, after the last node had returned, with a generator that was 236 and 255 ms late. **The benchmark's own garbage collection has that pattern.** Its 40 clients and its checker share one heap of over 10 GB, which is collected once, after 25 to 30 s.
On 8 CPUs that took 2.0 s of CPU time in 0.6 s, made the generator 78 ms late, and raised the p99 from 65 to 259 ms, while no node's lag passed 90 ms. On 32 CPUs it was the worst second of both rows, with 25 and 31 ms.
The two old runs have no such sample. The workloads of those two rows now end before that collection.

## The shared disk

Is the disk slow by itself, or because of a burst of ringkv's? Each row is the worst second of a run that missed on disk, from `/proc/diskstats`. The load alone writes 330 to 550 MiB/s, at 0.2 to 0.3 ms a write.

| row | p99, ms | read + written, MiB/s | a write, ms | cores that the host took | what else ran |
|---|---|---|---|---|---|
| `backup` | 1,999 | 58 + 127 | 17 | 0.2 | The export, which read 33 MiB/s |
| `backup` | 856 | 62 + 277 | 5.4 | 11.9 | The export |
| `double` | 1,278 | 47 + 263 | 3.3 | 12.1 | No copy: the moves had ended 8 s before |
| `halve` | 412 | 132 + 329 | 3.5 | 3.9 | The moves |

**The device was slow while it had less to do than without the event.** It carried up to 1,460 MiB/s at 1 to 2 ms a write in the same runs, or in others that met the goal. In a tmpfs the three rows gave 17, 55 and 117 ms.
So there is no burst to pace. The export does raise a write's time from 0.2 to 1 or 2 ms while it runs, and the p99 to 30 to 60 ms. Both exports of one day were slowest from their 13th second on, which may be chance, or a cache of the host.
What the host did in those seconds cannot be seen from the virtual machine.

## Slow flushes, and then a kill

This row puts every node's ext4 on a loop device and FUSE, inside the benchmark's process. A healthy node's sync then takes 4 ms, so its disk is busy for most of the time under the load alone.

| run | steal | before the kill, ms | after it | after the return | trace |
|---|---|---|---|---|---|
| 1 | 2% | 63 | 117 | 758 | None by node. The p99 of a commit was 29 ms, against 3 in a tmpfs, and half of the CPUs were idle |
| 2 | 38% | 13,435 | 12,583 | 9,503 | From second 8 the five healthy disks took 15 to 200 ms for a sync, and wrote 9 to 48 MiB/s |
| 3 | 17% | 152 | 4,456 | 2,540 | Below |

In the third, the spares' copies ran from second 8 at 20 to 70 MiB/s. Their disks moved up to 150 MiB/s, and a sync took 10 to 15 ms, which is where the [window of a copy](../decisions/changes-at-peak.md#a-copys-queue-in-the-log) closes.
So the copies of 290 MiB had not ended at the kill, and two ranges waited for them until second 16. That is the price of the window, which kept the p99 under 100 ms meanwhile.

## Other rows

- **3 million keys:** the 330 to 492 ms were on 16 CPUs. On 32, the first second is still the worst, at 121 and 199.7 ms with lags of 390 and 610 ms, so the goal has no margin. Half of the CPUs were idle then, which refutes the lack of CPU time as the whole cause. That second was not profiled.
  A third run was ended by the script's limit of 110 s, where the others took about 85. Its log is lost, so a hang is not excluded.
  Three more runs of `b5feec72` ended after 105, 82 and 87 s, with 381, 140 and 155 ms at 24, 4 and 1% steal. So steal alone can take a run to that limit.
- **The reload:** [load-progress.md](../decisions/load-progress.md#the-failed-watches) traces the failed watches and the time. Once clients took their sources in turn, the idle machine gave 24.3 s, and 14 CPUs of a busy one 22.7.
  In the latter the mean link carried 21.3 s of bytes, the least loaded 20.1 and the last 22.6. The miss has no row in the known issues, since the simulator does not show it: without TCP, 60 and 400 clients take 1.17 and 1.15 times the values' time.
- **Repair:** the nodes have 4 CPUs. The copy raised the p99 from 31 to 197 ms in the run with 2% steal, and from 25 to 70 in that with none. An earlier run of 25 s gave 61 ms, before the benchmark measured the rate.

## The runs

[The manual](../../docs/performance.md#failures-and-changes-at-peak) lists every run on the idle machine. They are of builds from `4a8fea09` to `c03fa2e5` or just before it, on a fresh virtual machine for each 6 to 10 runs.
One of those lost 17 to 38% of its CPU time to its host throughout. Two seconds of busy loops before the runs do not predict that: they showed no steal on a machine whose runs then had up to 17%.

To fit the time, the rows with a neighbor start their first fault at second 2 instead of 5, and end 6 s after the return instead of 10. The outages are as long as before.
The first runs of `rolling-restart`, `rack-loss` and `repair` were longer than those workloads are now.
