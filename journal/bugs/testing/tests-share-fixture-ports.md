# Test clusters took the ports of the compatibility fixtures

**Found by** a run of `.ci/run`: four tests of `cmd/ringkv` failed with `bind: address already in use`. The product was right.

**Cause.** The fixtures' rings name the ports 11900 to 11903. Those ended one of the 75 blocks that `localcluster` hands out, and the two packages run at once.

**Fix.** The blocks end at port 11839. No test has another fixed port among them.
