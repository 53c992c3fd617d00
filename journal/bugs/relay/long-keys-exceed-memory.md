# Long watched keys took nodes and relays past their memory

**Found by** the testers of relays and of limits, both models.

**How it showed.** With keys of 1 KiB and `--memory-bytes 256MiB`, a relay reached 315 MiB and a node 358 MiB.

**Cause.** The feed counted its subscriptions, unsent changes and recent changes as entries, whatever their keys. A relay did not count the copy of each key that it keeps in order for listings.

**Fix.** A subscription or an unsent change counts once for a name of up to 64 bytes, and once more for each further 160. The keys of the recent changes have a 32nd of the memory. A relay counts each key twice.

**Cost.** A node feeds fewer keys of over 64 bytes: half as many up to 224 bytes, and a seventh at 1 KiB. With keys of over 128 bytes, the history of a node of 256 MiB is shorter, so a failover compares keys sooner.

**Tests.** `TestLongKeysCountForTheirBytesAtANode`, `TestRelayCountsBothCopiesOfALongKey`, `TestHistoryOfLongKeysIsLimitedInBytes`.
