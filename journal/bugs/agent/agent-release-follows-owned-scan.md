# A timed-out release followed a later `RKV.OWNED`

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** A pipeline with `RKV.RELEASE` timed out, and its client closed. `RKV.OWNED` on a new connection listed the keys, and the old commands then released 100 of 200.

**Cause.** The agent orders writes by their keys, which `RKV.OWNED` and `RKV.ADOPT` do not name.

**Fix.** Under `--writer`, both first wait for the writes of the connections that have hung up.

**Rejected.** Refusing the closed connections' writes under the prefix: a scan of all keys would drop the writes of unrelated half-closed clients.

**Cost.** Both answer `UNAVAILABLE` while an earlier half-closed pipeline writes for longer than `--write-timeout`.

**Test.** `TestScanOfOwnedKeysFollowsTheWritesOfEarlierHangups`.

**Regression.** The wait also covered [connections that only read](half-closed-reader-blocks-owned-scan.md).
