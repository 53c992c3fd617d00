# Grants expired while their answers waited in the sockets

**Found by** a model, when a longer heartbeat changed the schedule of `TestBulkLoadOfManyClientsKeepsTheRateOfAFew`.

**How it showed.** Of 16 world seeds, 5 sent over 3.5 messages for a key, and in 2 of those the quiet writer waited for 5 s or saved nothing. The load saved 2,700 to 3,900 keys a second. Before that heartbeat, 3 or 4 of 16 failed too.

**Cause.** Two rules took a silence of 1 s for a client's own, although the node needed longer to read all sockets. A grant expired and was replaced, so a node granted more turns than it served,
and its unread sockets rose to over 800. And a backlog counted as idle at each read, which restarted its turn.

**Attempts.** Correcting only the idle rule left 4 of 16 seeds at or past a limit. Correcting only the grants left a quiet writer's wait of 4.98 s in one.
A timeout in proportion to the count of unread sockets passed all 16. But readers fill sockets too, and stopped clients would then hold their grants for 10 s.

**Fix.** While 32 sockets are unread, both rules allow twice the delay of the last answered grant, within 1 to 10 s.
24 seeds save 3,500 to 4,700 keys a second, with at most 2.5 messages for a key and a wait of at most 1.9 s. All figures are simulated; real processes were not run.

**Cost.** After one late answer, stopped clients can hold their grants for up to 10 s instead of 1 s, until the next answer. Grants for large values keep their timeout of 1 s.

**Tests.** That one, and `TestDelayInSocketsNeitherExpiresGrantsNorRestartsTurns`.
