# One late round lengthened archived TTLs by seconds

**Found by** the tester of the cuts' fixes, a model. Release 0.5 has it too.

**How it showed.** Two of eight nodes were paused for 13 s. The archived TTLs of the keys that other ranges saved meanwhile were 3 to 5 s too long.

**Cause.** A stored TTL gains the time to its round's last answer. The round that spanned the end of the pause had all keys of the pause.

**Fix.** `MarkCut` takes another cut if the answers took over 300 ms, unless those of the cut before did too. Repeating until a round is fast would leave a slow cluster without an archive, which is worse than a TTL that is too long.

**Cost.** One more claim when a cluster turns slow. Two late rounds in a row, and a late cut of an export, still lengthen TTLs: `TestConsecutiveLateRoundsLengthenNoArchivedTTL` is a known issue.

**Test.** `TestOneLateRoundLengthensNoArchivedTTL` fails on every seed without the fix. On real processes the largest excess was 0.31 s.
