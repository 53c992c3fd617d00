# C# saved a reused buffer, and a poll lost an event

**Found by** the studio tester and the clients' tester, both models.

| how it showed | cause | fix | test |
|---|---|---|---|
| `Batch.Put` saved the buffer's later contents | It kept the array until `Commit` | It copies the array | `CheckReusedBuffer` in `Runtime.cs` |
| A poll of writers missed a lapse | An earlier poll, freed after a timeout, still took the event | Polls share one future until a caller has seen its outcome | `test_abandoned_poll` in `calls.c` |
| A TTL of `long.MaxValue` ms was accepted | The conversion clamped it below the maximum | It clamps just above, so the client refuses it | `test_longest_ttl` in `calls.c` |
| The reader's calls crashed on the `NULL` of a failed open | Only the other calls checked their handle | They return `RINGKV_INVALID` | `test_null_handles` in `calls.c` |
