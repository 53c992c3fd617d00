# Three reads of the connectors miss the promises for local reads (a limit)

What this file calls open is now a stated limit. [limits.md](../../decisions/limits.md) has the proof and today's tests.

**Found by** the review of tests, a model, by reading the manual. The tests below show each.

| case | why it is not fixed | test, expected to fail |
|---|---|---|
| The agent's `GET`, `MGET` and `EXISTS` report no lag | RESP2 has no room for it. RESP3 has attributes, but a mock server showed that node-redis 6.4 drops them, and redis-py's Python parser, by its source, raises a protocol error. So an attribute would tell one client nothing, and break another | `TestGetReportsItsLag` |
| The agent's read of an evicted key fails without the cluster | The agent no longer has the value. Never evicting would refuse the first read of every later key instead, or pass `--max-bytes` | `TestEvictedKeyIsServedWithoutTheCluster` |
| A C reader that never ends its tick is refused | Every item that it has read must stay valid. Serving on would take memory without bound, and freeing an item would leave a dangling pointer | `TestReaderThatNeverEndsItsTickIsServed` |
