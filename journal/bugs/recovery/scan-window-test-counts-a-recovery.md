# The test of a scan's window counts a recovered write as acquired

**Found by** CI, under the race detector. `TestTakeover/scan_window` counted 257 keys instead of 256. The product was right.

**Cause.** The test took every changed version for an acquisition. On a slow machine its put of 1 MiB stays pending at a voter,
whose recovery stores the value again under a higher generation, as docs/guarantees.md allows. The extra key was always that one.

**Reproduction.** A patched build slept for up to 60 ms in each event loop, about every 10 ms. Under the race detector, 3 runs failed in this way.
Without the detector, 128 runs with delayed loops or disks all passed.

**Wrong guess.** The first read of the versions seemed to come from a lagging replica. With one client for all writers and reads, the test still counted 257.

**Fix.** The test scans adopted keys, and counts those whose owner has changed. It expects the same two exact counts.
It passed 85 of 85 runs, some with delayed loops, and fails if the window ignores the largest listed value.

That left the listing of a restarted writer's own keys untested, as a tester, a model, showed with a mutant.
`TestLargestOwnValueLimitsTheScanWindowOfARestartedWriter` checks that window's limit in the simulator, and fails with the mutant.
