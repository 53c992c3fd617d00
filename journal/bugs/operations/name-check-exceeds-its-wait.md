# The name check waited over 3 s beside a paused node

**Found by** the tester of key floors and opens, a model, on real processes.

**How it showed.** `put --timeout 2s` under a crashed name took 6.1 s after a full restart, if one node had just been paused.

**Cause.** Each poll then takes its whole second. The wait began after the first poll, and its remainder was computed before each later one.

**Fix.** The wait counts from the start of the first poll, and the last poll starts exactly 3 s later. Only that one counts against `--timeout`. The command then took 4.3 s.

**Cost.** A writer that reconnects in the last 1.25 s is noticed only by the last poll.

**Test.** `TestLastPollStartsAtTheReconnectionTimeoutBesideASilentNode`.
