# A half-closed pipeline waits, and is then refused

**Found by** the tester of the agent's incomplete writes, a model, on real processes.

**How it shows.** One half-closed client reads slowly while open connections write 60,000 distinct keys a second. Another half-closed client's 100 `SET`s of new keys take 5 s, and 84 get `ERR other connections wrote too many keys`. `544aa63` saved all within 0.11 s.

**Cause.** After 16 keys, `waitForEarlierHangups` [waits for the earlier connection](agent-large-half-closed-loaders.md), although open connections filled the table. They overflow it during the wait.

**Fix.** Half-closed connections wait only once their own keys take a quarter of the table. On real processes, 58 such pipelines were saved within 0.17 s each, and 32 large half-closed loaders still had no refusal.

**Cost.** They can now overflow a table of which open connections have filled over half. That refuses the slow client, which is then past the documented 131,072 keys.

**Test.** `TestWritesOfOpenConnectionsDelayNoHalfClosedPipeline`.
