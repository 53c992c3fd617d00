# A standby deleted keys that its cut had

**Found by** a reading of the manual, a model's. The manual stated it as a limit.

**How it showed.** A key that the primary renewed shortly before its deadline vanished from the standby, and came back with the next cut. A promotion in between lost it.
While the primary was down its TTLs stood still, and the standby deleted every key whose TTL was shorter than the outage.

**Cause.** A standby's voters expired keys by their own deadlines, like any others. The simulator's check allowed an absent key if it had a short TTL.

**Fix.** A voter claims no due key while its ring says that the cluster follows. The primary's expiry is a delete in the next cut. Deadlines still run, so after a promotion a key ends when its TTL has passed in real time.

**Cost.** While no cut arrives, a standby serves keys past their deadline, with the lag that says so. The keys that are due at a promotion expire at once, at the rate of any backlog.

**Test.** `TestSeedsWithAStandbyKeepEveryPromiseAndReplayExactly` allows the absence only after the promotion. Its first seed fails without the fix.
