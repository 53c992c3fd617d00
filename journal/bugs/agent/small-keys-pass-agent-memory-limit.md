# Reads of many small keys took the agent past `--max-bytes`

**Found by** the clients' tester, a model.

**How it showed.** `GET`s of distinct absent keys took an agent of 128 MiB to 230 MiB, for an allowed 159.

**Cause.** A heap profile showed three. The estimate for a cached key left the garbage collector no headroom once the view's table had doubled. The cache's copy of the key was not counted.
And a long list of keys grew its send buffer with `append`, so each request added a buffer to the pool that no later one took, up to the pool's limit: about 16 MB.

**Fix.** A key counts 512 bytes and two copies beyond its size in the view, and `Codec.String` grows its buffer through the pool. The same run peaks at 148 MiB.
An agent of 48 MiB peaks at 72 MiB for an allowed 79, also with keys of 900 bytes. The new estimate alone gave 82 and 88 MiB.

**Cost.** The cache holds a quarter fewer short keys with tiny values than with the estimate of 360 bytes, and 60% fewer of the longest keys.

**Tests.** `TestCacheCountsItsCopiesOfLongKeys` and `TestListOfKeysReusesPooledBuffers`.
