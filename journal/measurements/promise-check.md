# Checking the promises from outside

The simulator and the benchmark were written with knowledge of the protocol. [promisecheck](../../bench/cmd/promisecheck/README.md) was designed
from the requirements and the manual alone. The implementation was read only to diagnose a violation.

## Runs

Each run had 3 to 24 initial nodes and 60 s of faults (25 or 45 s in seven runs). Four ran at once, at times more, on 8 cores of a
shared machine whose load average was 40 to 60 when sampled. About a quarter used the disk, and the rest tmpfs. `ringkv` was built
from a clean export of each commit.

| commit | runs | saved writes | reads checked | runs that failed |
|---|---|---|---|---|
| `3390641` | 2 | 96,219 | 919,505 | seed 2: finding 1. Seeds 1 and 2: checker error 1 |
| `9eb7e0b` | 19 | 987,913 | 12,169,802 | seeds 4, 200, 202, 301, 401, 402: finding 1. Seed 402: finding 2 |
| `9cb38f4`, which fixes finding 1 | 8 | 274,878 | 4,144,705 | seed 800: checker error 2 |
| `b03ba77`, with all seeds of finding 1 | 9 | 440,845 | 5,463,782 | seed 301: checker error 3 |
| `6fe38f1` | 8 | 406,287 | 5,144,015 | none |
| `bf72a87` | 12 | 622,263 | 7,994,294 | none |

The 58 runs also recorded 393,974 refused calls and 306,586 with an unknown outcome; the load provokes both. Their faults were 706
kills (176 of all nodes that no other fault held), 503 pauses, 170 SIGTERMs, 533 stalls or resets, 82 restored directories, 36 wiped
ones, 28 corruptions, 59 joins, 30 leaves and 42 replacements. The longest convergence took 4.9 s.

## Findings

**1. Coalesced writes were acknowledged with inverted versions.** It appeared in 7 of 21 runs before the fix, and in 0 of 37 after it.
Two `PutAsync` calls, A and then B, were sent as one record. A view showed B at version 2.1. The writer then prepared again, and
acknowledged A as 3.1 and B as 3.2, so the older write had a higher version than one at which the newer was read. No data was lost and
no reader went back. The histories of seeds 2 and 4 were read; the other five runs failed the same two checks. `9cb38f4` keeps the
first versions when phase 1 finds the batch's own contents. The first proposal, to keep them always, would have inverted them with
a rewrite of the preceding value.

**2. Demotion can take much longer than 3 s.** After a full restart, or when over 40% of the nodes become suspect, the controller
demotes no node for 15 s, and each such event starts that period again. The manual gave only the 3 s. In seed 402 a dead node stayed a
member for 73 s, and left 15 s after the last restart. The delay is deliberate and gave no wrong answer.

## Errors of the checker

1. Its shell exited while a node was paused, so the kernel sent SIGHUP to the orphaned process group. Nodes now have their own sessions.
2. It required `leave` to succeed during faults, even with every node killed, which nothing promises. A failed `leave` is now repeated
   once faults have healed, and must succeed within 30 s. The failure of seed 402 is no violation under this rule.
3. It required `leave` to succeed for a node that was killed 10 ms after its start and had never joined. That refusal is now accepted.

## Second check

Another model that wrote none of the system listed the promises again and extended the checker. The
[README](../../bench/cmd/promisecheck/README.md) has the results.

| gap | added | deliberate bug that it caught |
|---|---|---|
| No application was ever paused or killed | Child processes, which report each write before they send it | Lag capped at 2 s: 382 stale reads in a run with no node paused; those printed were a resumed process's |
| P1 was checked only with processes dead | Symmetric partitions. A proxy finds the dialing process with `sock_diag` | An origin that acknowledges alone: 24 `quorum` violations in one run, and none in another, which other checks failed |
| Backups | Export and import, each killed and resumed | An export that omits some keys: 28 stale reads |
| Racing owners used only blocking calls | Coalesced bursts | Not tried. Added after the simulator had found such a fault, which this checker had missed |
| Lag under 1 s was checked only before the first fault | A healthy interval after each recovery | Not tried |
| TLS, a full disk, maintenance, agent evictions | A flag or a fault for each | Not tried |

**Bounding the history.** I rejected pruning: a paused view may rightly return a value of any age, so every horizon either weakens a
check or gives false alarms. The history goes to 64 compressed files by key, at about 16 MB a minute, and the unchanged checks run on one file at
a time. The cost is that most violations appear only at the end.

**Growth that I took for leaks.**

- The clients' goroutines and files rose by about 60 in the first soak. The checker kept the proxy of each of 76 departed nodes. It now closes them.
- A node's key count and checkpoint files seemed to rise. Sampled every 5 s, the count swung between 3,000 and 41,000: faults suspend purges. The files keep their largest size.
- The agent's RSS rises by about 4 MiB an hour. In heap profiles the largest part of the growth is the writer's record of failed writes, which holds at most 4,096, without values.
- A trial soak of 65 s failed `resource-growth` on the nodes' RSS, which takes about 20 minutes to level off. The limit was not changed.
- By reading only: a client keeps about 100 bytes for every node that it ever wrote to (`origins` in `internal/writer`). Not fixed.

**Backlog.** At `ebb2694` and a load average near 100, 300,000 keys of 300 bytes took 8.4 s, and 100,000 of 3,000 bytes 7.3 s. The README's
figures are about 4 to 6 times better, after the work on the copy path and at half that load; I did not separate the two. A full `verify` after the first three of
those runs passed, and took far longer than the copy, so the measurement now compares digests only.

### Review of relaxed checks

| check | as strict as the promise needs? | outcome |
|---|---|---|
| `hasExhaustedReserve` in the simulator | It weakened none of P1 to P8, but accepted a lack of space for any new file, even with spare files left or the disk not full. Two mutations of the start path never reached it in 12,000 and 1,500 seeds; a storage test caught one | It now requires a full disk and no spare file |
| The simulated operator repeated `maintenance stop` | No. It also hid a stop that was acknowledged and lost | Removed, with the fault fixed, in `17f9520` |
| The same repeat, only after `recover` restarted the controller (`fc19599`) | Yes. The controller's majority lost its disks | Kept |
| The simulator skips a loss of quorum that would leave no disk with a ring | Yes. Nothing promises to recover from the loss of every disk | Kept |
| `removeNode` here (`bf72a87`) | No. It accepted "no node advertises" for any node, although a repeated `leave` succeeds, and never checked that the node was gone | Accepted only for a node that `status` never listed in a healthy cluster. A departed node must not be listed |

## Third check: commits, takeover, expiry and the C library

A third model that wrote none of the system listed the promises of the new features from the requirements and the manual. It read the
implementation only to diagnose a report, and to plant bugs. The final runs are [below](#results-of-the-third-check).

**One workload for three interfaces.** A second Go runtime cannot be loaded into the checker safely, and three workloads would drift apart. So a small
C++ program serves the agent's commands from the C library, and one driver speaks to both. The cost is that the library's write versions are not checked.

**No new model for each feature.** A commit is one write for each key, with a shared ID. An expiry is a delete of unknown outcome that starts at its earliest
legal time and ends with its write. The existing checks of each key then apply unchanged. A consistent cut is a read that starts when the last write in the backup began.

| planted bug, one run of 30 s | reported as |
|---|---|
| A TTL is 10% short | 20 `lost-value`, 6 `stale-read` |
| An expiry is 3 s late | 46 `late-expiry` |
| A replica saves a commit's keys one by one | 4,519 `partial-commit`, and six other checks |
| A lapse fences nothing | 23 `late-expiry`, 1 `lease-fencing` |
| Adopting a winner does not yield what it had not yet acquired | Missed at first: an adoption takes milliseconds, so hardly a winner died inside one. With a third of the Go adoptions abandoned within 15 ms: 104 `orphan` |

**3. Two names won one epoch.** After W had adopted X, and V had adopted W, V's `Adopt` of X succeeded instead of failing with `ErrFenced`. It appeared in every
run that was read before the fix. No key was lost, since V owned them. `8e123a9` refuses it.

**4. A cluster of four nodes stopped until an operator acted**, in seeds 411 and 456, the second after one death, one restart and one pause. One controller
replica was dead, and another restarted and waited for it as a witness of its disk. No leader was elected, `leave` failed, and `verify` could not check 4 of 5 ranges.
This is the documented price of distrusting every disk, but the manual did not say that a pause has that effect too, nor recommend five nodes. It now does both.
That the paused node of seed 456 was the third replica is inferred, not logged.

The rule that `leave` succeeds within 30 s was therefore stricter than the manual. The checker now does what `status` advises, and then applies that rule.
Another model reviewed this, and found that it would also have hidden a wait with every node running. It now requires at most four nodes, a dead one, and advice that names it.

**5. A writer that was reported dead went on saving** (seed 1105, `7602bcc`, open). A partition isolated two nodes with the Go clients at 21.23 s. The lease lapsed on the
other side, where a watcher saw it at 21.61 s. The writer resumed from a pause, and saved 11 key writes at about 22.7 s, presumably on the two isolated nodes. No adoption missed
a write. The manual said that a lapse fences the writer, and now states this limit; `lease-fencing` is unchanged, and will report it again. A fix would withhold the event
until the nodes have the fence. The same gap could let an ephemeral key expire while its writer still saves elsewhere, which no run showed.

**6. A view caught up 0.15 s too late** (the same run, open). After a restart of all nodes, a partition and a stall of 4.7 s, one view's lag on one key stayed near 3.8 s for about
1.2 s after the stall ended. The lag was never understated. The cause was not traced.

In seed 1035 the export's deadline passed during finding 4, 25 s before the checker applied the override. That deadline counts from the end of `-duration`, not from the recovery.

Before the final runs, 31 runs at `8e123a9` failed only in seeds 411, 413 and 456, and 47 on commits between that and `7602bcc` did not fail.

Errors of the checker:

- go-redis sends a pipeline on another connection, which had no writer, so the first runs saved nothing through the agent or the library and did not say so. `coverage` now fails such a run.
- Two runs before `8e123a9` also reported `unacquired-owner`, `adoption-keys` or `ownership`. I attribute that to finding 3, which misleads the checker about the winner, and did not read their histories.
- A server adopted one epoch twice at once, alive and then dead. The two calls divided the keys, which looked like `adoption-keys`.
- In seed 413 two library hosts died of SIGBUS and SIGSEGV, in the second in which a script overwrote the loaded `libringkv.so`.

## Results of the third check

These runs used `ringkv` and the C library of `7602bcc`, on 8-vCPU virtual machines. The short ones had 1 minute of faults and began with 3 to 9 nodes.
Together they used every profile and fault flag. On one machine, `date` also moved the wall clock by 1 or 2 hours every 3 s for 6 minutes.

| runs | saved writes | reads checked | adoptions | failed checks |
|---|---|---|---|---|
| 38 short runs, seeds 1000 to 1060 in part, 411, 456, 533 and 544 | 10,229,780 | 45,835,833 | 977 | `backup` in seed 1035 |
| 6 minutes, seed 1202, `-nodes 5 -overload -slow-link -slow-disk` | 4,134,690 | 5,787,207 | 114 | none |
| 7 minutes, seed 1105, `-nodes 6 -network` | 655,311 | 6,882,954 | 133 | `lease-fencing`, `healthy-lag` |

No run lost a saved write, returned a wrong value or showed part of a commit. The three failures:

- **`lease-fencing`.** A writer saved 11 key writes about 1.1 s after a watcher had seen it dead. A partition had left it with two nodes on the side without the controller's leader. Fixed: that report now waits for every range.
- **`healthy-lag`.** A view reported a true lag of 3.8 s until about 1.2 s after a stalled connection resumed. The check allows 1 s after `status` is healthy.
- **`backup`.** An export did not finish in time, while four nodes [waited for a dead one](../../docs/guarantees.md#old-disks).

## A soak of 61 minutes

These are the medians of `-soak -network -nodes 6 -duration 61m -seed 2001` at `cd95f25`, which had no servers yet, during about 4,600 faults. It broke no promise. The nodes had a 4 MiB cache, and a few thousand live keys each.

| sixth of the run | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Node 1, RSS in MiB | 98 | 161 | 173 | 187 | 163 | 182 |
| Node 2, RSS in MiB | 138 | 167 | 176 | 178 | 166 | 181 |
| Highest disk use of a node, MiB | 171 | 173 | 173 | 173 | 173 | 174 |
| Most open files of a node | 58 | 59 | 60 | 59 | 60 | 59 |
| Clients and checker, RSS in MiB | 371 | 380 | 381 | 409 | 430 | 384 |
| Clients and checker, open files | 401 | 386 | 393 | 367 | 372 | 391 |
| Agent, RSS in MiB | 25 | 26 | 27 | 28 | 29 | 29 |
| Agent, open files | 23 | 23 | 23 | 23 | 23 | 23 |

The agent's memory had not leveled off: its live heap grew from 2.3 to 4.7 MB. Three quarters of that are the writer's record of failed
writes, which the code limits to 4,096.

## Fourth check

A model that wrote none of the system added checks for `State`, `Done`, releases with a TTL and sole owners, and a load of hot keys with several
writes in flight. Each new check fails in `go test ./promisecheck`, and each caught a deliberate bug on real processes:

| deliberate bug | violations |
|---|---|
| An idle writer never checks its epoch | 5 `late-done` |
| An idle writer reports a fence that has not happened | 10 `early-done` |
| Closed and lapsed are exchanged | 64 `event-state` |
| A release without a value drops the TTL of its commit | 9 `late-expiry` |
| An ephemeral key can be released | 25 `ephemeral-release` |
| A writer's claim outlasts the expiry of its key | 639 `sole-owner`. A milder form of the bug was missed |
| An earlier record of a hot key acknowledges the later ones | 62 `resurrection`, 17 `stale-read` |
| The new client renews no lease | The upgrade check fails |
| The controller ignores the guard of an open | **Missed** in 2 runs. It needs a delayed request, which only the simulator arranges |

### Findings before the last fixes

| finding | seen | outcome |
|---|---|---|
| A client or agent panicked when a write timed out while its range had no voter | Seeds 3003 and 3004, in 4 processes, at `35c7115` | Fixed, with a directed test |
| Saved writes were lost when a voter returned with an old disk during the removal of the other holder | Simulator seed 1202538 at `b219891` | Fixed in `0a8dbfb` |
| A commit never completed on a tombstone that only its origin had purged | Simulator seed 1213009 | Fixed in `96ecbbe` |
| The simulator did not count a destroyed voter | Simulator seed 1214709 | Its check was corrected |
| A quiet writer waited 7.5 and 2.3 s in an overload, against a limit of 2 s | `-overload` seeds 1018 and 1052, of 1001 to 1200 at `65d3542`. `64074c6` fails only seed 1191 | Open |
| A node's RSS did not level off | Soaks of 12 and 24 minutes: from 183 to 261 MiB, and from 217 to 279, between the third and the last sixth | Open. See below |
| With nodes of both releases, a closed writer is reported as lapsed | Seed 3020: 32 `event-state` | By design, since the old nodes give no reason |
| Lag reached 1.6 s just after a recovery | Seed 3028, with the race detector, large values and a log of 1 MiB, so that all nodes resynchronized | Not traced. No race was reported |

Those three simulator seeds were the only failures among 50,150 on four commits. In the longer soak a node's live heap rose from 72 to about 110 MB.
The log's images took 8, 8, 10, 17, 28, 29, 22 and 23 MB of it at intervals of 3 minutes, while the cache reported 3.5 MB. So something keeps released
images reachable; stale slices in reused objects are the guess. The index rose from 4 to 13 MB with the servers' keys.

Errors of the checker, each now corrected:

- `scan-order` failed seeds 3001 and 3002, because a writer's scan now yields a late range last. It allows that after 1 s, and still no key twice.
- It required a release without a value to change the value, and took the close of its own clients, and a host's close for an exited server, for events without a cause.
- `ownership` failed seeds 3021 and 3024, where an acquired key expired whose put had taken longer than its TTL.
- `late-done` failed seed 3102, whose server had exited by itself 0.5 s after the fence.

Seed 3011, which had a deliberate bug, also repeated the `backup` failure of seed 1035. That deadline is unchanged.
The history of the 24-minute soak was never checked: one search took quadratic time on the agent's hot key, and was stopped after 18 minutes. It is now linear there.

### Results at `a268d0b`

The machine had 32 shared cores, and a load average of 50 to 100.

| runs | saved writes | reads checked | adoptions | failed checks |
|---|---|---|---|---|
| 7 runs of 1 minute, seeds 3101 to 3107, on 3 to 9 nodes, with every profile and fault flag | 3,198,528 | 10,046,740 | 195 | `late-done` in seed 3102, the checker's error above |
| Seed 3100, `-soak -network -nodes 6 -duration 12m` | 2,772,126 | 13,425,661 | 223 | `resource-growth`: one node's RSS from 204 to 281 MiB, and the heap and RSS of the checker's process |
| Seed 3108: the checker and clients of `64074c6`, while 6 nodes pass from both releases to the new one | 139,251 | 1,507,145 | 41 | none |

No run lost a saved write, returned a wrong value or showed part of a commit.

The simulator ran 78,806 seeds with invariants, short of the target of 100,000 because the machine was busy: 40,910 from 2000001, 25,889 from 3000001
and 12,007 from 4000001. **Seeds 2032438 and 3025358 failed.** In both a view gets an update on a stream whose range has no source, which violates
the invariant in `partition.handleUpdate`. Without invariants both keep every promise. `b721465` fixes that: at `e872100` both pass, as do 5,745 seeds from 5000001 and 22,000 from 6000001.

At `1171d6c`, after `9512ade` had dropped references to log images, one run of 35 s (seed 3109, `-nodes 5 -network -overload`) saved 1,383,623 writes and failed no check.
No soak has measured that change.

| compatibility | result |
|---|---|
| `upgrade/run.sh 64074c6`, with 5 nodes and SIGTERM, and with 3 and SIGKILL | No call failed. The slowest write or commit step took 473 ms |
| Killed clusters of 5 nodes and 17,095 keys, made by `deff221` and by `64074c6` | The same keys, values, owners and versions after the upgrade. Their backups import whole. No disk or backup format changed |
| The C++, C# and hiredis examples of `64074c6` | They pass, the C++ and C# ones also as built against the old header and binding |
| Its `examples/zones` | It passes `Batch.Release` as a function value, so it compiles only after the step in the changelog. It then passes |
| Its tests of the Go API | They pass, except one that compares a whole `WriterEvent`, which now has `State` |
| Its flags | Only `--trust-copied-directory` is gone |

## The soak's memory

A soak of 26 minutes at `31cfe1d` had heap profiles every 2 minutes. The log's images stayed at 1 to 5 MB, so `9512ade` had removed that retention. The rest of a node's heap was level,
but for its index: the servers created permanent keys without end. The checker's own heap rose from 172 to 402 MiB, with those keys in its views and every recorded call.
The agent's heap grew by its log of failed writes, which holds at most 4,096 and no values.

So the load had no steady state. The calls now go to disk, and after the first third of a soak the servers create almost no permanent keys. The limit of the check is unchanged.
Seed 4100, 30 minutes at `e9ccd90`, then had no violation in 5.5 million saved writes. The medians of its sixths, in MiB:

| series | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| The checker's live heap | 163 | 182 | 186 | 193 | 189 | 194 |
| The agent's RSS | 29 | 30 | 31 | 32 | 32 | 33 |
| The largest node's RSS | 173 | 195 | 216 | 227 | 252 | 260 |

The last row passes, but still rises. The two nodes' live heaps were 79 and 98 MB after 22 minutes, as they were after 12 in the earlier soak. Our guess is that huge pages keep the heap's highest extent resident.

## Fifth check

A model that wrote none of the system ran the unchanged checker, always with `-library-host`. The machine had 32 shared cores, and a load average of 35 to 134.
Runs had 6 nodes and 60 s of faults unless their flags say otherwise. No seed was repeated.

| commit | seed | flags | saved writes | unknown outcomes | reads checked | adoptions | violations |
|---|---|---|---|---|---|---|---|
| `7f205ca` | 95101 | `-soak -network -duration 15m` | 3,024,684 | 128,481 | 16,205,793 | 318 | **10 `healthy-lag`** |
| `7f205ca` | 95102 | `-network -slow-disk` | 122,030 | 8,241 | 991,438 | 25 | none |
| `7f205ca` | 95103 | `-profile deletes -corruption -tls`, which drew no corruption | 388,820 | 8,850 | 2,058,102 | 28 | none |
| `7f205ca` | 95104 | `-profile hot -slow-link -nodes 3` | 258,104 | 11,097 | 1,421,148 | 26 | none |
| `7f205ca` | 95105 | `-profile large -overload -full-disk -duration 45s` | 552,261 | 6,996 | 1,090,860 | 19 | none |
| `eb9da11` | 95106 | `-profile deletes -corruption -tls -fault-gap 1s -duration 90s`, with 6 corruptions | 706,005 | 13,426 | 2,865,853 | 41 | none |
| `eb9da11` | 95107 | `-profile large -overload -slow-disk -corruption -nodes 5` | 562,102 | 7,899 | 1,137,923 | 34 | none |

No run lost a saved write, returned a wrong value or showed part of a commit. At `7f205ca`, `upgrade/run.sh 64074c6` had no failed call, its slowest step took 340 ms,
and the compatibility tests passed. The soak passed `resource-growth`, although one node's RSS still rose: 120, 145, 157, 165, 165 and 183 MiB.

**The soak missed P5's bound of 1 s (open).** A partition healed at 79.9 s, after four nodes had exchanged addresses, and `status` was healthy at 80.4 s. From 80.9 to 81.9 s one view
received new versions of a key, but reported a lag of 0.94 to 1.06 s, and then 16 ms. Three reads of 1.014 to 1.019 s fell in the healthy interval. The load average was 85.
No lag was understated. The cause was not traced, and the steady value suggests that load alone does not explain it. The checker printed only those three violations
and kept only that key's history, so the size and time of the other seven are unknown.

These promises have no check here, in addition to the README's [list](../../bench/cmd/promisecheck/README.md#not-covered):

- A key that another writer took and deleted stays lost past its deadline. `ErrNotOwner` is checked only for keys with no rival, so the 4 s and 10 s exceptions are unchecked too.
- `WriterLeaseLapsed` outlasts a later tool or a failed `OpenWriter`: no fault aims at that order.
- The limits of 60,000 open writers and 10,000 adoptions, and fencing and `IfEpoch` after 330,000 names.
- A million keys that expire at once delay no ephemeral key, and time does not count toward a TTL while all replicas are down.
- P6 after a ten-minute pause or with 10 million keys on a node, and a handoff of 35 GB with a second failure.
- A `GetMany` of more than 256 keys or 4 MiB, a slow view's effect on other processes, and the refusal of writes after two lost disks.

## Sixth check

A model that wrote none of the system checked 0.5 twice. The **first pass** used commits from `4922ed75` to `b269dccd`, and the **final pass** the last product commit, `c03fa2e5`.
The machine had 32 shared cores, and a load average of 35 to 225. No seed was repeated.

promisecheck was unchanged, and had `-library-host`. Each pass used every profile and every fault flag, and `-tls`, `-racks` and `-relays`, on 3 to 9 nodes.

A second program, which is not in the repository, ran 4 to 9 nodes in 3 racks, 3 relays, 3 archive workers with `--interval 100ms`, and 4 zones, for 60 to 120 s of faults.
Each kind of process was killed, stopped and paused independently of the others. Meanwhile nodes joined and left, a rack failed, all processes restarted, or all nodes lost power and one its disk.
Zones traded gold between 64 players of 41 keys, took players by force, and adopted each other. Each commit also created a key with its nonce and its messages, so every state contains its own history.

Each cell of runs and operations has the first pass, and then the final one.

| promise | check | runs | operations | result | not covered |
|---|---|---|---|---|---|
| P1 to P8, commits, takeover and expiry, also through relays, the agent and C | [promisecheck](../../bench/cmd/promisecheck/README.md#promises) | 16; 6 | 4.6 and 2.1 million saved writes; 21.5 and 8.6 million reads | Held | Its [list](../../bench/cmd/promisecheck/README.md#not-covered) |
| Their time limits | The same runs | 16; 6 | Convergence took at most 2.9 and 1.5 s | **7 `healthy-lag`** in seed 61002, below. None in the final pass | Latency |
| A saved commit stays, and a refused one never applies | The zones' records against the final keys | 10; 3 | 332,505 and 101,819 saved commits | Held | Network partitions, TLS and the agent, in this and all later rows |
| A message is applied exactly once, and gold is conserved | In every cut and at the end, each transfer is applied once, or is in one inbox or outbox. Half of the gifts are sent twice | 10; 3 | 395,009 and 114,387 messages | Held | `Call`, and messages with a TTL |
| Reads show whole commits, never go back, and understate no lag | Views of a prefix of 2,624 keys and of single keys, `Changes` and `GetMany`, direct and through relays | 10; 3 | 2.9 and 0.8 million reads of a player; 418 and 115 changes of relay | Held | A relay's memory limit |
| Every cut is consistent, and the change stream has no gap | A consumer restarts from its cursor, also within batches. Each cut has every commit that was saved before the previous cut's time, and the last equals the cluster | 10; 3 | 2,807 and 768 cuts; 2.7 and 0.8 million changes | Held. Faults left up to 18 s between two cuts, apart from seed 11, below | Buckets, thinning, partitions of the stream |
| A restore equals its point, and keeps messages exact | In place or into a new cluster, beside a node's kill. Zones then deliver the pending messages | 10; 3 | 224,492 and 65,987 keys | Held for keys with a value. **One known issue**, below | `--prefix` |
| S1 to S3, S5 | Reads of a standby whose nodes and followers fail too, and then `promote` | 3; 1 | 155,906 and 45,123 promoted keys | Held, within the limit of S3 | S4, and a promotion after a loss of the primary |
| An open resumes its name's outbox | Processes of 30 names are killed or paused while they send. Each name is opened once more, and nobody adopts it. Each saved commit must have one message | 3; 1 | 19,350 and 5,430 names; 379,703 and 34,635 messages | Held | |
| O1 through an adoption and a restart | A name adopts the name that took its keys and gave them TTLs. A new client's put must succeed for a yielded key, and fail for an omitted one | 10; 3 | 8,056 and 1,600 keys | Held | 7,418 and 1,496 further keys, whose adoption had an unknown outcome, which allows either result |
| A failed open has no effect, unless its outcome is unknown, and fences no later writer | A client closes within 30 ms of the start of `OpenWriter` | 10; 3 | 5,640 and 1,372 opens | **Broken** in 3 earlier runs, and [fixed](../bugs/writer/close-hides-an-open.md) in `586b207a`. Held since | |
| D5 | The `recover --disks-not-restored` that `status` advises, within the runs above | | 29 and 11 recoveries | No write was lost | |
| R1, R5, R6, and the reload of views | Two voters are destroyed under load, while the third is paused. Three wrong `recover` commands must be refused first | 4; 2 | 1,600 and 800 keys | Held. 114 and 6 keys lost writes, all in ranges that lost two voters | R3, R4, R7 |

O3 to O7, conditional writes, credentials, the agent's own contracts and the sizes of the requirements had no check here beyond promisecheck's.

### Other results

- **A restore leaves the later owner of an absent key.** It finds surplus keys by a scan, which lists only keys with a value. So a restored zone could not acquire its player's group without `Force`.
  It is a [known issue](../../docs/known-issues.md), since a fix needs a new kind of listing. The program now forces such a group.
- **Seed 61002** (`-relays 3 -tls -profile edits -nodes 5`) had 7 reads with a lag of over 1 s, about 1.4 s after `status` was healthy, at a load average of 60 to 120. The 3 that were printed had 1.05 to 1.10 s.
  The cause was not traced. Those flags passed with another seed on 14 reserved cores.
- **A standby that catches up showed parts of commits.** A follower that is behind merges cuts, and a resync or delivered messages add many deleted keys, so a tag of 41 keys passed the 256 changes of S3.
  The manual now says so. In one run, all 60 such intervals had over 256 changed keys. An earlier run only required a lag of over 1 s of its 85 such reads.
- **A follower exits if no node of the standby runs at its start.** The manual promised a wait, and now says that this begins after the start.

### Planted defects

| defect | reported |
|---|---|
| A fence reports every outbox as empty | **Missed** by the trades, since any later adoption lists the outbox again. So the check of single opens was added: 10 missing messages |
| An outbox ignores its marker | 8 messages applied twice |
| A zone omits 1% of its acknowledgements | 83 messages applied twice |
| The archive trusts a new change set | 3,228 gaps, and seven other checks of cuts |
| A relay reports its own clock as the watermark | 60 understated lags |
| A follower's commits have 2 keys | 1,688 parts of commits |
| No record has a former owner | 43 lost keys written. **Missed** when only the client ignored them, since nodes refuse the put too |
| A relay does not mark a commit's keys; an adoption ends a loss without reporting it | **Missed** in one run of 30 s |

### Errors of the checker

The table omits the first three runs, which had the first three errors.

- A zone did not acquire the new key of a failed commit again, as the manual requires, so its later commits were refused.
- It took the delete of a failed commit's key for a change of the saved one. A batch may delete a key that the consumer never saw.
- It expected the old owner after a restore, where an adoption was under way at the cut. It now also accepts a name that had begun to adopt that owner.
- In seed 11, `status --timeout 3s` ended before its advice, which takes 4 s without a controller leader. The cluster waited for 3 minutes, until the advised command was run by hand, and then passed every check of its data.

### After the last change

`27ab7b34` reverts how clients choose their sources. Another model repeated the check on it, with no violation or missed time limit: 4 runs of promisecheck with 1.5 million saved writes and 5.1 million reads, one rolling upgrade from 0.4 with kills,
and 2 runs of the trades with 73,257 commits, 85,523 messages and 655 cuts. It left out corruption, full disks, overload, the profiles `hot` and `large`, and `recover`.
