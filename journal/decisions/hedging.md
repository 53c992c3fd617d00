# Hedging writes

## Problem

A write goes to one voter, its origin. A killed origin resets its connections, but a paused, powered-off or cut-off one says
nothing. The goal is that such a node fails no write and delays none by more than 20 ms, without multiplying the load on a
cluster that is merely slow. A retry keeps its version, so any number of voters may get the same write.

## Design

- **Delay.** Twice a running estimate of the 90th percentile of write latency, at least 2 ms, plus 10 ns for each byte. The
  estimate moves up by 1/8 or down by 1/80 for each sample. TCP's mean plus four deviations was rejected without a
  measurement: by its formula, one 50 ms fsync sets the delay above 50 ms for the next writes.
- **Steering.** A node whose oldest request is older than the delay gets no new writes while another voter is better. The state
  clears itself when the node answers.
- **Budget.** 20 first attempts earn one hedge, with a burst of 32. A hedge from a silent node to one that answers is free,
  because it moves load and adds none.
- A disconnect or a neighbor's hint hedges at once.

## Each part by itself (simulated)

The scenarios of `internal/writer/hedge_test.go`: 3 scripted nodes that answer in 0.5 ms, and 1,000 writes, either one every
millisecond or all at once, as from one tick. Each cell has the longest latency and the number of hedges. The last column is
the requests for 4,000 writes after all nodes slow down to 40 ms.

| variant | pause, steady | pause, burst | one disk at 100 ms, steady | requests when all are slow |
|---|---|---|---|---|
| chosen | 3 ms, 1 | 3 ms, 336 | 3 ms, 12 | 4,083 |
| no hedges | 5,097 ms | 5,098 ms | 100 ms | 4,000 |
| no steering by latency | 3 ms, 110 | 3 ms, 336 | 93 ms, 336 | 4,797 |
| every hedge charged to the budget | 3 ms, 1 | 5,098 ms, 32 | 3 ms, 12 | 4,069 |
| no budget | 3 ms, 1 | 3 ms, 336 | 3 ms, 12 | 4,833 |

A plain retry budget fails in the case that matters most here: a tick sends hundreds of writes to a paused node before any is
late. The 5 s figures are the session's probe timeout.

## Real processes

6 nodes and one throwaway load generator on a shared 32-core machine; 5,000 writes/s of 1 KB on Zipf keys; the fault lasts for the last second of
3. The figure is the longest save latency in milliseconds, from 50 ms before the fault on. No write failed in any run.

| load average | variant | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| about 20 | no fault | 23.6 | 12.7 | 7.4 |
| | SIGSTOP | 16.9 | 9.7 | 6.6 |
| | SIGKILL | 13.9 | 13.6 | 10.2 |
| 33 to 42 | SIGSTOP | 28.8 | 51.9 | 13.5 |
| | SIGSTOP, no hedges | 1,012 | 1,015 | 1,024 |
| | SIGSTOP, no steering by latency | 15.4 | 18.0 | 10.7 |
| | SIGSTOP, every hedge charged | 16.8 | 40.8 | 20.8 |

With hedges, the fault cannot be told from the machine's noise: the healthy part of the 28.8 ms run reached 52 ms. These runs
therefore do not separate the last two variants from the chosen one. Healthy runs hedged 0.4-0.9% of their writes, and a run at
100,000 writes/s hedged 1.9%.

## Open: a hedged create can end as outcome unknown

A hedged phase 1 preempts its own write. If that write creates the key, may have been appended, and the next phase 1 finds the key
absent, the writer cannot tell "never saved" from "saved, deleted and purged". It repeats the write only if the new generation is too
close to the old one for a purge, and otherwise repeats phase 1 with backoff in case the record turns up. The first version had no
backoff, and failed creates on 60 nodes. If the origin died with the only copy, the write still ends as outcome unknown. Returning
both voters' slot floors from phase 1 would prove that nothing was purged; that is not built.
