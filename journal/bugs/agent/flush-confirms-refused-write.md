# A flush confirmed a refused asynchronous write

**Found by** the agent's second tester, a model.

**How it showed.** `RKV.SETASYNC` got `NOTOWNER`, and the `RKV.FLUSH` behind it `OK`. A client that reads only the flush's reply lost the write.

**Cause.** Only a queued write entered the name's log of failures.

**Fix.** Every error reply to `RKV.SETASYNC` enters it, at the one point where errors become replies.

**Cost.** A malformed or denied `RKV.SETASYNC` also fails the flushes of the name's other connections, until they take a new mark.

**Test.** `TestPoolRestoresAnEarlierValueOnlyAfterARefusalAndAnAcquisition`.
