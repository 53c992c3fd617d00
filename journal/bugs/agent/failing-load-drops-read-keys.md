# A failing load dropped keys that other clients had read

**Found by** the views' tester, a model, on real processes. `544aa63` has it too.

**How it showed.** One client's `MGET` waited for an unavailable range, and another client read its other keys meanwhile. In a later outage all 48 of them failed, with no eviction.

**Cause.** A read adds no entry for a key that the view has. Only the pending watch held these keys, and it released them at its timeout.

The same happens under an `RKV.WATCH` that fails. That was seen in a test, and not staged on real processes.

**Failed attempt.** In `dbda6e34`, a cancelled watch offered each loaded key to the cache, which took over the reference if the key was marked as used.
The cache's tester, a model, found that failed reads then evicted served keys in an outage. A read that fails marks its keys too, keys share marks, and the new entries ignored the eviction target.

| 80,000 cached keys, 2 clients with 30 failing `MGET`s each, real processes, one run each | with the attempt | without |
|---|---|---|
| Evicted keys | 73,858 | 0 |
| Failed reads of 1,000 earlier cached keys | 352 | 0 |

The attempt is undone. A patched build that adopted only below the eviction target also evicted no key in this case. It was not taken: keys that were never served could still fill the cache, and a full cache would keep the bug.
A fix needs an exact record of the keys that a reply has served.

**Tests.** `TestFailingReadsOfTheSameKeysAddNoEntry` fails with the attempt. `TestKeyThatIsReadDuringAFailingLoadStaysCached` and `TestKeyThatIsReadDuringAFailingPrefixWatchStaysCached` are expected to fail.

**Since fixed** by [the new core](../../decisions/agent-core.md), which replaced the mechanisms and some of the tests above.
