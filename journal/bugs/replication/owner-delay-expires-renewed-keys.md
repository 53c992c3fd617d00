# A forced acquisition that did not finish delayed the owner, whose renewed key expired

**Found by** the writer tester, a model, on real processes with no fault. The [fix of a starved acquisition](../writer/busy-owner-starves-forced-acquisition.md) caused it, and no release has it.

**How it showed.**

- A forced `AcquireGroup` over 4 MiB got `ErrTooLarge`, and was retried each second. The owner's puts took up to 8.1 s, and a key that it renewed every 200 ms with a TTL of 3 s expired.
- 15 s after one forced `AcquireGroup` got `ErrInvalid`, the owner's 40 sequential puts took 23 s.
- Two writers each owned one key, and both forced both keys at once. Repeated calls took 0.5, 1, 2, 4 and then 8 s.

**Cause.** After a forced promise, voters refused the owner's phase 1 for 0.5 to 8 s, for each key. A voter cannot distinguish a slow acquirer from one that was refused, cancelled or blocked.

**Fix.** The delay is removed.

| narrower rule, rejected on paper | what would remain |
|---|---|
| Check the size and ephemeral members before phase 1 | A cancelled call leaves the same promises |
| Exempt keys with a TTL, and forced requests | A commit, or an owner that writes in sequence, waits for another key before the renewal |
| Count the delay from the promise, without doubling | Each repeated call starts another delay, which can exceed a short TTL |

**Result.** All three cases pass on real processes.

**Cost.** A busy owner can starve a forced acquisition again, as in `544aa63`. That call fails with a timeout, and no data is lost.

**Tests.** `TestUnfinishedForcedAcquisitionsLetNoRenewedKeyExpire` and `TestCrossedForcedAcquisitionsDoNotWaitForEachOther`.
