# The C library

## The problem

Only Go programs had local reads. A tick of 2,000 reads of 3 KB took about 0.1 ms in Go and 8 to 17 ms through the agent, and most
zone servers are C++ or C#. The aim was a tick within twice Go's, with no system call, and the protocol written once.

## Two prototypes

Commit 88db9af has both, in `libringkv/prototype`: a view that another process publishes in shared memory, and the Go client built as a
shared library and called through cgo. Each reads 2,000 keys of 3 KB every 5 ms, under about 1,000 updates/s, and touches each value.
Six runs on an idle 32-vCPU machine. The system calls are those of the reading thread in 300 ticks, from one run under strace on a busy
machine, which stretches a tick and so raises the counts.

| reader | p50, ms | p99, ms | system calls |
|---|---|---|---|
| Go's `View.Get` | 0.31-0.56 | 1.0-1.4 | |
| cgo, one call for each key | 0.54-0.89 | 1.1-1.7 | 894 `futex`, 3,762 `clock_gettime`, 91 signals |
| cgo, one call for the tick | 0.14-0.20 | 0.43-0.51 | 263 `futex`, 726 `clock_gettime`, 67 signals |
| Shared memory, copied out under a sequence lock | 0.53-0.73 | 1.2-1.4 | none |
| Shared memory, read in place | 0.12-0.33 | 0.59-0.79 | none |

The guess was that cgo's fixed cost would rule it out. It did not: about 0.1 µs for each call, and nothing in a batch. What rules it
out is the last column. A thread that enters Go needs a processor from Go's scheduler, and stops for Go's collector. The cgo figures are
also too good, since they do not pin the values that they return.

Shared memory is fast only without a copy, and a pointer into it needs the publisher to know when the reader is done. A reader may be
paused or dead, so that takes a segment for each client, with an allocator that stops publishing when it is full. Writes would need a
second protocol, and the C side would need its own reconnection, replay of watches, and a rule for when a restarted agent has caught up.
That is a second client, in C.

## What was shipped

A third design takes the read path of one and the rest of the other. The Go client runs in the process. At the end of each batch of
its loop, it copies the changed entries into a hash table in C memory. Reads are plain C++ on that table. A paused process pauses its own
publisher, and there is no agent to die.

It costs a second copy of each value. Pinning Go's entries would avoid that, for one more cache miss in each read and a
`runtime.Pinner` for each key; it was not built. It also puts the Go runtime into the host, which turned out to be the hard part.

## The Go runtime in another program

The cgo prototype was run from C# with three threads that call it, allocate and catch null dereferences, while a fourth forces collections.

| host | result |
|---|---|
| .NET 10 | of 3 runs, one hung and one crashed with SIGSEGV |
| Mono 6.8 | of 3 runs, one hung |
| C, blocking SIGTERM for `sigwait` | killed by SIGTERM, which went to one of Go's threads |

The first guess was that a collector suspends a thread while it is on a Go stack. So no host thread enters Go: every call but a read
becomes a request in a queue, which one goroutine executes. That also moves compression off the game's thread. **It was not enough.**
With the queue alone, .NET still failed 6 runs of 6 (4 crashes, 2 hangs), and `sigwait` 6 of 6.

When it is loaded, Go replaces the fault handlers and sets `SA_ONSTACK` on all others, which moves .NET's suspension handler to a small
alternate stack. `signals.cc` brackets Go's constructor with two of its own. They block all signals, so that Go's threads inherit
that mask, and then put the host's handlers back. With them, 6 runs of 6 passed on .NET, Mono and `sigwait`. Which of the two changes to
the handlers breaks .NET was not isolated, nor whether the guard would have been enough without the queue.

That was not enough either. Each Go thread unblocks `SIGCHLD`, `SIGPROF`, `SIGURG` and signal 34 with a raw system call, whatever mask it
inherits. .NET's `SIGCHLD` handler then ran on a goroutine's stack, so a server that started child processes crashed, and a host that took
`SIGRTMIN` with `sigwait` was killed. Go's start-up also raised `RLIMIT_NOFILE` from 1,024 to the hard limit.

| option | outcome |
|---|---|
| Block the signals again once a thread runs | Not built. A pending `SIGRTMIN` kills the process in the interval, however short |
| Clear the flags in the runtime's signal table | Not built. The table is private and has no symbol for C, and a new Go could move it silently. `SIGURG` and the limit would remain |
| Build with a patched runtime | Not built. Every user would need the patch for their version of Go |
| Run Go in a helper process | Not built. It is the shared-memory design above, and a child process is a change to the host too |
| **A seccomp filter on Go's threads, and `--wrap`** (chosen) | The .NET program ran 60 s and 75,768 child processes. The handlers, the mask and the limit are equal before and after `dlopen` |

`isolation.cc` replaces `signals.cc`. The linker sends Go's `sigaction` to a wrapper that installs nothing, and its first `pthread_create` to one that blocks every
signal but the faults, and installs a filter under which `rt_sigprocmask` and `prlimit64` succeed with no effect. Nothing is changed and then restored, so another
thread of the host never sees a wrong state. It depends on the kernel's interface, and on no internals of Go.

It has costs. Go loses asynchronous preemption, which only delays a collection during a loop with no calls. A fault in Go code reaches the host's
crash handler, without Go's traceback. The host cannot install a filter with `TSYNC` afterwards. An emulator that refuses filters got Go's usual behavior.

Those last two were caveats in the manual, so the rejected patched runtime was built after all. The objection had been that every user needs the patch, but the build script can apply it:
`blockableSig` returns true, and the `init` of `syscall/rlimit.go` is renamed. The script fails if either line has changed, and the host test checks the effect. It patches a copy of `GOROOT`, which takes 2.6 s,
because `-overlay` refuses files of a toolchain that Go has downloaded into the module cache. The shipped library then has no filter at all.

Nothing in a source tree can make a plain `go build` patch the runtime: `--wrap` does not reach calls within Go's own object, and both system calls precede any package's `init`. The released manual
documents that build, so it keeps the filter. Where the filter is refused, Go is now never started and `ringkv_connect` names the script, instead of running unconfined.

## Fork

About 2% of forked children hung in their first read. The fork had copied an odd sequence lock, since a commit was published over many calls from Go, or a held
mutex. A group is now staged, and published in one call under the table's mutex, and a `pthread_atfork` handler takes the mutexes of every table. Holding a mutex
from the first call to the last would not work: the goroutine can move to another thread between them. Afterwards 0 of 14,141 children hung.

## C# lifetimes

`using var future = writer.Acquire(key); return future.Wait()[0];` read freed memory. So could an item after `EndTick`, a key after its `KeyList` was disposed,
and any call that raced with `Dispose`. A future's result is now copied. A reader's items are not, because the copy would cost more than the read; each carries
the number of its tick, and an access after it throws. A finalizer that frees the future was rejected: a span made from `Data` does not keep its owner alive.

## Packaging

cgo refuses `-Wl,-soname` in a `#cgo` line, so a plain `go build` cannot set a SONAME, and a script passes it to the linker. The static link hung because no symbol of
the native half referred to Go, so the linker left the runtime out of the program. The static library is now one object, linked with `ld -r`, which also keeps
`--wrap` away from the program's own calls. Localizing its C++ symbols too left `STB_GNU_UNIQUE` ones global, so those stay in their section groups.
The arm64 archive crashed binutils 2.40 in its scan for a Cortex-A53 erratum, because Go's code has no mapping symbols. Keeping the `.text` sections apart avoids that.

## Freeing values

| option | why not |
|---|---|
| Copy each value out | 0.53 to 0.73 ms above, against 0.12 to 0.33 |
| A reference count for each value | An atomic write to a shared cache line in each read, and a release call for each item |
| Epochs | One paused reader keeps every later version, without bound |
| **Intervals of eras** (chosen) | A reader reserves the eras from its first read to its last. A paused one keeps one version of each key |

A reader that never ends its tick still keeps everything. It is refused once it keeps more than the view's limit, with an error that names the call.

## Lag

The view's watermarks belong to partitions, which change with the ring, and to a clock that takes system calls to correct. The table
has 256 fixed buckets instead, each with the oldest watermark of its partitions, so a ring change moves nothing in C. Its clock is
`CLOCK_BOOTTIME` times 9/8: that counts suspend, needs no system call, and covers the 10% by which NTP can slow it. The factor applies
only to the time since the last update.

## Result

[The manual](../measurements/secondary-runs.md#a-tick-through-each-interface) has the figures. A batch from C takes 0.6 of Go's time, and a read of one
key about the same as Go's. A single read is three times dearer than one in a batch, because its cache misses do not overlap.

The first latency probe spun on the view, and measured a p99 of 6.8 to 7.9 ms from C and 7.1 to 7.7 ms from Go, while a reader that blocked in the
agent saw 2.1 to 5.8 ms. The spinning thread delayed the ones that woke on its core. With a short sleep between polls, C's p99 differed from Go's by +0.03, +0.82 and
-0.29 ms in three runs, so the aim of 0.5 ms held in two. The p50 is 0.04 to 0.18 ms higher, probably the wake-up of the thread that executes the queue.
At commit 98f826a, with commits in the table and a faster data path, the p99 differed by +0.06, +0.27 and +0.05 ms, and the tick had not slowed.

## Commits

A batch of reads must not show part of a commit. One sequence lock over the table would make a tick of 0.2 ms start again for any of
thousands of commits in a second. So the changes of one slot are published as a group that stamps its bucket, and a reader repeats only the
keys of stamped buckets, and then checks only those again. C cannot compute the slot of a key that the table lacks, so such keys share one more stamp,
which insertions and removals set. The first version set it only inside a group. That left a torn read, found by reasoning and not by a test:
a reader misses a key, a plain put creates it, and a commit changes it with a sibling that the reader then sees.

## Taking changes

Timing each call against commit 64074c6 showed that `ringkv_take_changes` cost the game thread 25 times as much for each key as `ringkv_get_many`. Each changed key was
a node in a hash table, which the reader moved to a second one and freed in the next tick, and the lookups did not overlap. A record now holds the number of the batch
that lists it, so the keys are appended to one buffer, and are read as `ringkv_get_many` reads them. A record grows by 8 bytes.

Milliseconds in three alternating runs on a busy 32-vCPU machine, with 100,000 keys of 300 bytes in the view:

| changes | before | after |
|---|---|---|
| 10, after the first call below | 0.16, 0.15, 0.13 | 0.005, 0.008, 0.011 |
| 2,000 | 2.06, 2.02, 1.84 | 0.59, 0.58, 0.54 |
| 100,000, in the first call | 295, 212, 175 | 26, 25, 27 |
| None, in the call after that | 34, 27, 23 | 0.006 |

The remaining 0.3 µs for each key is probably cache misses on records that another core has just written. The same runs show no cost of the seccomp filter above their noise:
100,000 puts took 1.1 to 1.3 s of CPU, against 1.0 to 1.4. The C# checks add 0.2 to 0.4 µs to a tick, and copying a future's 2,000 items takes 0.4 to 0.6 ms instead of 0.15.

## Each interface against Go

One program for each of Go, C++, C# and the agent ran the same steps on 50,000 keys of 300 bytes and on 24 of 2 MB, and checked the values that it read. On a busy machine, most steps took 0.7 to 1.5 times Go's time.

| finding | cause | outcome |
|---|---|---|
| 25,000 concurrent watches of one key each failed with `ErrUnavailable`, in Go, C and C#. 20,000 took 30 s | Each call polled every watch that was loading | A watch is woken by its own key or prefix: 25,000 take 0.5 s |
| An acquisition from C took twice Go's CPU: 3.8, 4.2 and 4.3 s | A goroutine for each | A callback, as for writes: 2.7, 3.0 and 2.5 s |
| `ringkv scan` of 90 MB of text took 2.7, 2.7 and 2.6 s | Each character was decoded and tested twice | Runs of ASCII are skipped: 1.1, 0.9 and 1.1 s. Binary values still cost what `strconv.Quote` does, about 50 MB/s of output |
| `ringkv_load_own_keys` broke its promise of key order | A late range is yielded last | The result is sorted |
| In C#, two strings with different unpaired surrogates named one key | `Encoding.UTF8` substitutes U+FFFD | They throw |

One watch of 25,000 keys still takes two to three times Go's time from C, probably for the second copy of each entry.

## One copy of each value

A C process held each value in the table and in the Go view, and Go's collector let the garbage grow to the size of that view.

| option | outcome |
|---|---|
| The Go view drops a value once the table has it | Not built. It needs the value as the anchor of the next delta, so every change would have cost a reload |
| The table points into pinned Go memory | Not built, for the reasons above. The collector's share would stay |
| The view decodes straight into the table's memory | Not built. It saves a copy too, but staged groups, hidden entries and background decodes would each need to free C memory |
| **After each publication, the Go entry is replaced by one that points into the table** | Chosen. Only the loop reads such an entry, and only the loop frees a record, after the entry's replacement. The table and the view close in one batch |

Resident MiB of a C++ process that watches a prefix, in three alternating runs on a busy machine:

| keys | | before | after |
|---|---|---|---|
| 50,000 of 10 KB, 477 MiB | Loaded | 1,002, 1,004, 1,005 | 524, 522, 527 |
| | Peak, after each is rewritten | 1,395, 1,489, 1,513 | 786, 762, 636 |
| 200,000 of 300 B, 57 MiB | Loaded | 220, 218, 217 | 165, 179, 170 |
| | Peak | 311, 302, 322 | 261, 220, 230 |

The second allocation and lookup cost 3 to 18% more CPU time for the load and the rewrite. Values under 128 bytes stay in both, and that limit is an estimate.
