# A cached transaction was refused beside a large prefix

**Found by** the agent's tester, a model, on real processes. It was a regression of `a60b277`.

**How it showed.** A `MULTI` that read 30,000 watched keys got `OVERLOADED`.

**Cause.** It needed memory beside the watched prefixes for a load that does not occur.

**Fix.** Its width is compared with half of `--max-bytes`, and only its reservation with the remaining memory.

**Test.** `TestCachedWideTransactionRunsBesideALargePrefix`.
