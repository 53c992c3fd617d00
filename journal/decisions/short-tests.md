# Short tests

## Problem

The README's test command ran every test. On 32 shared cores, `cmd/ringkv` alone took 372 s, the simulator 231 s and the controller 204 s.
The goal was under 5 minutes on 4 cores with an empty build cache, which is 1,200 CPU seconds at most.

## Measurements

Each row is one run on a machine with a load average of 40 to 100, with `GOFLAGS=-trimpath`. The modules were already downloaded.

| run | CPU seconds | elapsed seconds |
|---|---|---|
| Compilation, linking and vet alone (`-run '^$'`), empty cache, `GOMAXPROCS=4` | 585 | 157 |
| The same for `bench` afterwards, whose `TestMain` built `ringkv` without cgo | 388 | 96 |
| Short tests alone, with a tenth of the seeds | 301 | |
| With a twentieth and without the latency simulations, `-vet=off`, empty cache, pinned to 4 CPUs | 805 | 236 |
| The same for `bench` afterwards, without that build | 212 | 57 |
| The README's command with one standby test more, pinned to 4 CPUs, with only `go`, `sh` and `sleep` in `PATH` | 815 | 259 |

The first guess was that the seed loops were the problem. They were only a part: compilation takes half of the budget before any test runs,
and single tests took as long as whole loops (`TestNeighborOfASlowNodeCanDie` 134 s over its subtests, `TestCrashAtEachOperation` 121 s).

## Decision

- `testutil.GetSeedCount` and `testutil.SkipIfShort` are called in the shared helpers where one exists, and otherwise in the slow test. Cheap loops keep every seed.
- A test of coverage runs its reduced seeds and skips before its coverage assertion. A failing seed still fails it, and no threshold is lowered.
- The README's command leaves out `bench`. Both modules took 293 s, which leaves no margin, and the short tests of `bench` take 4 s of its 57.
- It has `-vet=off`, since `.ci/run` runs `go vet` separately. That gain was not measured by itself.
