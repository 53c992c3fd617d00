# Markers stalled connections, and outlived their names

**Found by** the agent's second tester, a model. All came with the [markers](state-directory-hides-blocked-keys.md).

| how it showed | cause | fix |
|---|---|---|
| 1,000 pipelined first trades took 6 s, and each in an unavailable range held its connection for 5 s | The connection saved a key's marker before its commit | The commit has the marker, as it has the guard of a message |
| 200 deleted players left 200 markers | Only a later writer of the name deleted them | That marker expires with the guard, after which a repeated transaction is not recognized either |
| One unavailable range failed every `RKV.RECEIVE` | A reply needed the markers of all its addresses | It omits the addresses without one. Their markers are saved in the background, and their messages then get new positions |
| 100 `RKV.SETASYNC` took 17 s after a restart in an outage | Each tag of an unavailable range waited for its markers in turn | A range that has failed refuses at once, until a read in the background succeeds. They take 5.6 s |
| An address that had moved to another name blocked every acknowledgement of its tag | Each delivery forgot the tag's acquisitions | An acquisition counts for the deliveries before it |
| After a lossy recovery and a clean restart, a blocked `SET` succeeded | The reopened writer blocked the keys, and did not save their markers again | It saves those of addresses. The others are saved or lost with their commits |

**Attempt.** One marker for all keys of a commit would have no bound: a busy key with changing companions keeps each of them needed. So keys share markers only in a commit that has no room for one each.

**Cost.** Each commit with mail writes one more record for each key with a recent plain write. One of exactly 256 keys no longer fits. The first `RKV.RECEIVE` with a new address in an unavailable range still waits for `--write-timeout`.

**Left.** The marker of an address has no deadline, so a name that crashes and is never opened again leaves those of its recent deliveries. That is a known issue. A recovery can lose one while no writer of the name runs.

**Tests.** `TestMarkerOfATransactionExpiresWithItsMessageID`, `TestKeysOfALargeTransactionShareMarkers`, `TestMessageWithoutAMarkerIsDeliveredOnceAfterTheOutage`, `TestAddressOfAnotherNameBlocksNoKeyThatWasAcquiredSince` and `TestAgentSavesAMarkerAgainThatARecoveryHasLost`.
The times were checked only with the tester's scripts. `TestAcknowledgedAddressesLeaveABoundedNumberOfMarkers` passed with one deletion, and now allows 520 of 1,300 markers unless a compaction times out.
