# Long watched keys took nodes and relays past their memory

**Found by** the testers of relays and of limits, both models.

**How it showed.** With keys of 1 KiB and `--memory-bytes 256MiB`, a relay reached 315 MiB and a node 358 MiB.

**Cause.** The feed counted its subscriptions, unsent changes and recent changes as entries, whatever their keys. A relay did not count the copy of each key that it keeps in order for listings.

**Fix.** A subscription or an unsent change counts once for a name of up to 64 bytes, and once more for each further 160. The keys of the recent changes have a 32nd of the memory. A relay counts each key twice.

**Cost.** A node feeds fewer keys of over 64 bytes: half as many up to 224 bytes, and a seventh at 1 KiB. With keys of over 128 bytes, the history of a node of 256 MiB is shorter, so a failover compares keys sooner.

**Tests.** `TestLongKeysCountForTheirBytesAtANode`, `TestRelayCountsBothCopiesOfALongKey`, `TestHistoryOfLongKeysIsLimitedInBytes`.

## The upgrade stopped views of long keys

**Found by** a tester of that fix, a model.

**How it showed.** Three nodes of 0.5 with 256 MiB fed 114,000 keys of 250 bytes. After the upgrade, 5 of 38 views never became current.

**Cause.** The limit at which a node ends streams counted a long key several times too, and a view cannot withdraw an accepted watch.

**Fix.** That limit counts each subscription once, as in 0.5. Only the refusal of new watches counts bytes.

**Left open.** Long keys that 0.5 has accepted take as much memory as they did there, which can be more than the node's budget.

**Tests.** `TestAcceptedWatchesOfLongKeysStayCurrent`. `TestAcceptedWatchesOfLongKeysFitInTheMemoryOfANode` is expected to fail.
