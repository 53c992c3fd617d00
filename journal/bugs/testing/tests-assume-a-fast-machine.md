# Tests that assumed a fast machine

**Found by** a run of `.ci/run` on an overloaded machine, and by a developer, a model, with patched builds that delay event loops, disk work or one link, or that recover pending records early.
One failure was a [bug of the product](../writer/closed-writer-stays-connected.md). The others were assumptions of the tests.

| test | it assumed that | it now |
|---|---|---|
| Callers of `requireConvergence` | A healthy node completes a barrier within 1 s | Repeats a `verify` whose only findings are timeouts or demotions. A difference still fails at once |
| `TestRestoredDirectoryFormsNoQuorumWithAStaleNode` | The stale node is not demoted before the others stop, and the first node answers `status` | Accepts a restart of the range from the witness only if a log or the newest ring shows the demotion, and repeats `status` |
| `TestSmallMessageOvertakesBulkButNotConversely`, `TestFanOutKeepsEachConnectionsOrderAndClosesAfterItsQueue` | A closed connection sends its queue within 5 s | Stops that timer |
| Tests of the agent with a raw connection | All replies of a connection arrive within 30 s | Has that timeout for each read |
| `TestDelayedPipelineLosesOnlyItsContendedWrite` | 20,000 writes take under 30 s | Sends them in ten pipelines |
| Tests with bulk writes or a short `Config.Timeout` | The set-up fits in that timeout, or in the default | Has a longer timeout for the set-up |
| `TestClosedConnectionsKeepNoClientOutInAnOutage` | A connection's slot is free once its socket is closed | Waits for `connected_clients` |
| `TestDeniedTakeoverHasNoEffect`, `TestCachedWideTransactionRunsBesideALargePrefix` | A read has another client's last write | Reads with a new client, or waits for the value |
| `TestWriter/values_round_trip`, `TestCallbacks/blocked` | No recovery raises the version of a large value | Accepts a higher generation with the same value. The first has a minute for each value, since recoveries preempted its 1 MiB for 10 s at a load average of 130 |
| Checks of a view's allocations | No node allocates during the measurement | Takes the lowest of ten |
| `TestClientsPastTheDescriptorLimitAreRefused` | An open takes under 2 s | Repeats one that only times out |
| `TestPausedQuorumRefusesWritesAndViewsReportLag` | Its nodes get the CPU beside 31 other clusters | Runs alone, with the same limit |
| `TestExportIsAConsistentCutUnderWritesAndFailures` | Every voter joins a cut within its hold of about 40 ms | Repeats an export that logs the loss of its cut, and still requires a resumed one |
| `TestLibrary` | Parallel subtests draw different ports, a view lags by under 0.5 s, and a close is fenced within 1 s | Reserves the ports, has phases of 2 s, and waits for the fence |

`TestCommandsWaitForRunningWritersAfterAFullRestart` failed because the nodes started seconds apart, and `writer list` waited only if most had just restarted. It now waits if any has.
