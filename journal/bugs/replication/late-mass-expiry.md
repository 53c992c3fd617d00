# Many keys with one deadline expire late (a stated limit)

**Found by** the review of tests, a model: the manual gave 10 s for a million keys beside a promise of 2 s.

**How it shows.** A million keys of one range took 8.7 to 10.4 s in earlier runs, and 19 s on a machine with a load average of over 140. In the simulator 200,000 take 1.9 s, and 300,000 take 2.8 s.

**Cause.** A voter starts 40,000 expiries a second beyond the rate of new TTLs. That pace is close to what its loop can do: each key changes the index of each node three times.

**Why it is not fixed.** 2 s would leave a node 2 µs for each key, where it needs about 8. [Earlier attempts](../../decisions/expiry.md) with a fixed rate near the limit raised the other keys' visible p99 to 3.2 s, which breaks the bound on lag.
A view cannot hide a key that is due instead: only phase 1 shows that no newer write has replaced the deadline. No new attempt was built.

**The promise was changed instead.** No rate covers every burst, so the manual now states the rate: 1 s, and another for each 100,000 keys of a range.

**Test.** `TestManyKeysWithOneDeadlineExpireInTime` checks that for 100,000 and 300,000 keys. It required 2 s for 300,000 before, as an expected failure.
