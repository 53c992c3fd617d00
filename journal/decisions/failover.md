# What a failure costs the neighbors and the views

## Problem

On 60 machines, a silent death cost a node's keys 2.2 times their healthy p99. Later seconds had unexplained peaks: 332 ms when the controller removed the voter, and 861 ms
when a node returned with an empty disk. In the simulator, one fault beside 60 ms of jitter passed 1 s of lag. A slow or lossy node had never run on separate machines.

I traced 1 in 48 records through every stage on 18 storage and 24 load machines (`scale/steady-18.json`, at `46ee4b1`, one run). Figures are the visible p99 of the node's keys in each second, in ms.
The worst healthy second had 35 to 54.

| fault | during it | after it | highest lag |
|---|---|---|---|
| All packets dropped | 83, 45, 41, 38, 64, 38, 38 | 59, 64, 38, 41 | 178 |
| Kill, and a return with an empty disk after 1 s | 70 | 49, 54, 49, 91, 64, 54, 35 | 184 |
| Pause | 64, 64, 99, 117, 70, 32, 35 | 166, 54, 35, 35 | 340 |
| 10% of packets lost | 59 at worst | | 224 |
| 80 ms of delay | 152, then 70 at worst | | 538 |
| Disk at 50 operations a second | 76 at worst | | 195 |

I expected the detection of the failure to be the cost. It was only in the first second. The slow deliveries of all later seconds waited on the **neighbors**, 10 to 30 ms for each hop.
A node's loop was 50 to 70% busy before the fault, mostly with system calls, and the neighbors' rose to 90%.

## Broadcasts

Each neighbor sent its hint to all 400 clients five times a second for as long as the node was silent, and every node announced each of the eight ring versions of a return.
A broadcast was one batch of 400 socket writes, about 12 ms by the loop's cost for each, during which no proposal or vote moved.

| option | outcome |
|---|---|
| No hints | Rejected: a quiet view's heartbeat is 200 ms, and only a hint makes it leave sooner |
| A client probes the suspect, so that one hint suffices | Not needed. A client that uses the node probes it anyway, and a move to a dead voter keeps the old stream |
| Slices that only yield the loop | Rejected on paper: output to clients is held for half a batch interval, so the slices would leave together |
| **One hint for each silence; 32 clients a millisecond, from a random one** | Chosen |

On faster machines, one pause each gave 41, 32, 32, 35, 35, 70 and then 54 at `46ee4b1`, and 45, 32, 38, 27, 29, 45 and then 38 with this and the changes below. They were not measured one by one.

## The views' backoff

[sources.md](sources.md) multiplied a range's timeouts by 4 for each move past the first, up to 64. In every seed that I examined, false alarms at the start of the jitter had raised it to 16 or 64 before the real fault.
Simulated: `TestLagStaysUnderOneSecondOnUnevenMachines` with 60 ms of jitter in a third of the seeds, and the records of `TestViewsAddLittleTrafficToACongestedNetwork` in 12 seeds, whose limit is 100,800.

| rule | seeds with 1 s of lag | records, thousands |
|---|---|---|
| A factor of 4 for each move | 35 of 400 | |
| The timeout rises to 1.5 times the lateness of a false alarm | 4 of 200 | 85 to 103 |
| and probes never back off | 1 of 240 | 85 to 103 |
| In its place: for 4 s after a false alarm, only a probe moves the range | 2 of 240 | 85 to 95 |
| The same for 16 times the lateness | 4 of 240 | 90 to 108 |
| 3 times the lateness; probes start from the view's own lag; a probe must be faster than that lag | 3 of 400 | 84 to 100 |
| and no return to a source whose answer is stale | 1 of 400 | **97 to 122** |
| **4 times the lateness; after a stale answer the new source gets 400 ms** | 1 of 400 | 82 to 99 |

Later changes to pulls made it 5 of 400, with up to 1.8 s: a pull that [assumed proposals in flight](saturation.md) was wrong every other time under jitter, and was repeated.
Its runs now stay closed for 8 round trips after that (1 of 400). The last seed waited for a second probe although its source had reported its own disk, and such a source is now left at the first.
Those 400 seeds, on which I tuned, then passed. **2 of 600 new seeds did not**, with 1.05 and 1.07 s around a pause.

A move after a probe pays for two barriers, of up to 300 ms each under that jitter. The probe could be the new stream's own first barrier,
with the subscriptions sent after it. That changes the argument for absent keys, and was not built.

A large value, an absent key or a new watch still ends the overlap of two streams. The watermark then waits for one reconcile, as it does after any real failure, so I measured it instead of adding a rule.
`TestLagStaysUnderOneSecondWhenMovesCannotOverlap` has all three events, with up to 30 ms of jitter. With 60 ms, 11 of 240 seeds had 1.0 to 1.4 s: a simulated bulk stream has one fragment in flight,
so a watched large value alone made the healthy lag about 600 ms.

## Recoveries

Two seeds had 1.9 and 4.4 s of lag on the nodes themselves. The dead origin had left a large value pending, and its recovery takes three round trips, about as long as the recovery delay.

| rule | outcome |
|---|---|
| A voter yields to a recovery that it has promised, but not twice in sequence | The two voters preempted each other for 4 s |
| It always yields, and every failure backs off by the measured recovery delay | The writer's phase 1 and the recoveries preempted each other for 1.9 s |
| and it also yields to the owner's phase 1 | 2.1 s: the writer needs longer than the yield, to send the value and to stage it |
| A writer's phase 1 is refused while a recovery of the key runs | No such seed in 400, but 1.2 s in a directed test: the voter that lacked the record did not yield |
| **and that voter yields too** | Under 1 s in `TestRecoveriesOfALargeValueAndItsWriterDoNotPreemptEachOther` |

## On 60 machines

[many-machines.md](../measurements/many-machines.md#the-second-comparison) has the runs. The second in which the controller removes a voter no longer stands out, and a return with an empty disk cost 49 ms.
The peaks of 332 and 861 ms did not occur in the trace, so broadcasts and the backoff are their probable causes, not proven ones.
One of five kills cost 332 ms in its first second. A traced run of four kills did not repeat that, and its cause is unknown; the refusal of phase 1 during a recovery is a candidate.
