# A half-closed pipeline waits, and is then refused (open)

**Found by** the tester of the agent's incomplete writes, a model, on real processes.

**How it shows.** One half-closed client reads slowly while open connections write 60,000 distinct keys a second. Another half-closed client's 100 `SET`s of new keys take 5 s, and 84 get `ERR other connections wrote too many keys`. `544aa63` saved all within 0.11 s.

**Cause.** After 16 keys, `waitForEarlierHangups` [waits for the earlier connection](bug-agent-large-half-closed-loaders.md), although open connections filled the table. They overflow it during the wait.

**Not fixed.** It could wait only if half-closed connections filled the table. That needs a count of their entries, and lets them overflow a table that is nearly full. It was not tried.

**Test.** `TestWritesOfOpenConnectionsDelayNoHalfClosedPipeline`, expected to fail.
