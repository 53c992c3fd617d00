# A timed-out release followed a later `RKV.OWNED`

**Found by** the tester of clients and connectors, a model, on real processes.

**How it showed.** A pipeline with `RKV.RELEASE` timed out, and its client closed. `RKV.OWNED` on a new connection listed the keys, and the old commands then released 100 of 200.

**Cause.** The agent orders writes by their keys, which `RKV.OWNED` and `RKV.ADOPT` do not name.

**Fix.** Under `--writer`, both first wait for the connections that have hung up.

**Rejected.** Refusing the closed connections' writes under the prefix: a scan of all keys would drop the writes of unrelated half-closed clients.

**Cost.** Both answer `UNAVAILABLE` while an earlier half-closed pipeline runs for longer than `--write-timeout`.

**Test.** `TestScanOfOwnedKeysFollowsTheWritesOfEarlierHangups`.

**Open regression.** The agent tester, a model, found on real processes that a half-closed connection with only `GET`s, whose client reads slowly, causes that error too, in a healthy cluster. `544aa63` answers.
`waitBeforeAcquiringScan` waits for the end of each such connection, because it does not know whether the unparsed input has a write. No fix was tried. Without the wait, a zone would again lose keys that it had listed.
`TestHalfClosedReaderDoesNotFailScanOfOwnedKeys` is expected to fail.
