# A partial outage blocked wide reads of cached keys

**Found by** the agent's tester, a model, on real processes. It was a regression of `a60b277`.

**How it showed.** With 2 of 7 nodes paused, such a read waited 13 s or got `OVERLOADED`.

**Cause.** Partly cached reads left the pool of cached reads only after a failed probe, which tests one range.

**Fix.** A load that takes over 1 s also indicates an outage.

**Cost.** A healthy cluster that is as slow can refuse a partly cached read with `OVERLOADED`.

**Test.** `TestStalledLoadIndicatesAnOutage`.
