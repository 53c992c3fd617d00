# A wide `DEL` delayed its connection's invalidations

**Found by** the agent's tester, a model. It was a regression of `a6ac7ae`.

**How it showed.** A tracking connection got no invalidation for 3 s, during its own `DEL` of 250,000 keys.

**Cause.** The wait for each batch sent no output.

**Fix.** It runs in `runBlockingCall`, as does the load of a wide read outside `MULTI`. The same invalidation takes 0.06 s.

**Test.** `TestWideDeleteSendsInvalidationsWhileItWaits`.
