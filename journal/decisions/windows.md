# Windows for development, and packages

## Problem

Game developers work on Windows. At `0b590d3` only the Go client compiled for it, and that client could understate lag. The C# binding was a
file to copy, with blocking calls only, and it needed `LD_LIBRARY_PATH`. Nothing here has run on Windows itself: every result is from Wine 10.

## The clock

Go's monotonic time on Windows is the interrupt time, which advances every 0.5 to 15.6 ms. Lag allows a reading an error of 0.25 ms.

| option | result |
|---|---|
| Allow 16 ms of error on Windows | Every lag grows by 16 ms, and a node would have to know its peer's system |
| `timeBeginPeriod(1)` | Still 1 ms, and it changes the host process |
| `QueryPerformanceCounter` | Chosen, for Go and for the native table. Microsoft documents that it counts sleep, and that no time service adjusts it |

The first test compared the smallest of 100 steps with the allowance, and passed on the old clock: Wine updates the interrupt time far more
often than Windows. The median step fails on it (90 to 118 µs, against a limit of 25 µs), and passes on the counter.

## Which Wine

| option | result |
|---|---|
| Debian 12's Wine 8 | No Go program starts without a substitute for `bcryptprimitives.dll`, and `os.RemoveAll` fails. The tests would need patched binaries |
| conda-forge | Has no Wine |
| Debian 13's Wine 10, by `debootstrap` and `chroot` | 69 s and 1.4 GB in the prototype, and needs root for each run |
| The same packages, only extracted, and mounted over `/usr` by bubblewrap | Chosen: 15 s and 1 GB. The tests run the released files |

What cost time: the extraction omits the script that marks `zlib1.dll` as Wine's, without which `user32.dll` does not load. Debian's build aborts
if `TMPDIR` is set. Without a UTF-8 locale, `é` in an argument became `C)`. Wine's services keep a pipe open, so output goes to files.
Go's UDP sockets fail on an `ioctl`, so `ringkvtest` binds its reservation itself. A read after a reset is sometimes an end of stream.
An entry for the owner becomes mode 0770, not 0700, so the test checks only the bits of other users.

## The host process

An unpatched runtime sets the error mode to 0x8003, which turns off Windows Error Reporting. It also turns off priority boosts, sets the flag for
long paths, and adds handlers for exceptions and Ctrl+C. Restoring those after the load would leave a window, since the runtime starts on a thread of its own,
and a handler cannot be removed without its handle. So the build removes five lines from its copy of Go, as it does two for Linux.
Without the exception handler, a nil dereference in the library is a fault of the process, as on Linux. The DLL pins itself.
MinGW's thread library still adds one vectored handler, which takes only the exception that names a thread for a debugger.

## Files

Production needs a durable directory and direct I/O, and the port has neither. It opens files with `FILE_SHARE_DELETE`, and renames
them through `os.Root`, which asks for POSIX semantics. Its `Remove` did not free the name of a locked file under Wine, so `export` closes a foreign partial file before it creates its own. Each file gets its access list in `CreateFile`, so it is never open to others.
One `vfs.ReplaceFile` replaced `renameio`, which has no Windows build, and the copy of it in package `security`.

`syscall.ECONNREFUSED` and its like compile on Windows and never match. Package `oserror` has both sets, and the linter refuses the others.

`dev` stops its children with Ctrl+Break, and kills them after 8 s. Under Wine they did not stop on it, so only the kill and the job object are tested.

## Tasks

| option | result |
|---|---|
| `Task.Run` around `Wait` | One blocked thread for each pending call. A `Done` or a poll is pending for hours |
| A callback from the library | Runs managed code on a thread of Go, and dangles after a domain is unloaded |
| Polling every future on a timer | Adds the timer's period to each call |
| A completion queue in the library, and one managed thread | Chosen. The test has 2,000 pending tasks. The thread ends when idle, so an unloaded context can be collected |

Any call that returns a `Future` is awaitable, so a new call needs no second method.

`Dispose` threw a write's error again after `Wait` had thrown it. The cause was in the C library, whose flush skipped only the failures of an observed flush.
It now skips any whose future `ringkv_wait` has returned, as Go does. Catching it in C# alone would have hidden the next failure behind the first.
A task counts as such a wait, since .NET cannot tell in time whether anyone awaits it.

## Unloading a domain

The library outlives a managed domain, and renews its writers' leases forever. The binding registers its long-lived handles, and closes them in the
unload event. Readers wait for a finalizer, because the event comes while the game's threads still hold pointers into them. Futures are not
registered, which would put a lock on every write: one that the game never disposed leaks its memory.

## Packages

- The NuGet assembly is `RingKV.Client.dll`, since `RingKV.dll` and `ringkv.dll` are one name on Windows.
- It targets the SDK's own framework. `netstandard2.0` needs a reference package from NuGet, which the build does without. A package of source would force unsafe code on its users.
- Mono's compiler refuses `#nullable` even in a skipped section, so the binding disables those warnings by number.
- The manual of an archive links to 30 files outside it. Shipping them would bring the whole journal, so those links become paths.

## Checks

Each test failed with its mechanism removed: the error mode without the runtime's patch, the file modes without the access list, and the unload without
its hook (on .NET the writer stayed alive, and on Mono the test hung).

Once, outside CI, larger suites ran under Wine. The client's passed. Of the agent's, transport's and backup's, those failed that need Unix sockets, symbolic links,
file modes or the removal of a file that the test holds open. So did `TestConnectionLimit`: Wine reports the reset of a refused connection before its reason.
`dev --listen 0.0.0.0` served the command, a Redis client and its status page through a port forwarder between two network namespaces. Docker was not available.

`TestRelease` took 63 s on 32 shared cores with most packages compiled. On 2 of them it took 75 s with a warm build cache, and 271 s with a cold one beside a load average of up to 190.
Wine and MinGW install in about 30 s. The vet for macOS took 38 s, which were 224 s of CPU.
