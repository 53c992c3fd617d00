# A polled client queued the commits of a key without a bound

**Found by** the studio tester, a model, with the manual's tick loop on real processes.

**How it showed.** A player had one commit in each tick, and 33 gifts a second. After 20 s a commit took 11 s to be saved, and a crash would have lost that much.

**Cause.** A parked client reads replies only in `Poll`, so it makes one round trip in a tick. Commits of a key run in turn. The same held for any calls of a key that
do not coalesce, such as acquisitions and releases, and for keys that wait for a node's window, which advanced by one window in a tick.

**Fix.** The client does not park while an operation is queued behind one that it cannot replace, or while keys wait for a window. Both are waiters of the `TickSchedule`, as a blocking call is.
The same run now has 65 ms, and 33 ms with a second `Poll` in each tick. Merging queued commits would have needed no wake-up, but would tie their outcomes together.

**Cost.** Such a tick pays for the wake-ups of its further round trips. During an outage the client runs as if it were not polled. Puts of a hot key still coalesce, and leave it parked.

**Test.** `TestPolledClientKeepsUpWithItsWrites`.
