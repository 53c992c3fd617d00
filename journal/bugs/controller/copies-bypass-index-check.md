# Spares, and a replacement during a restart, filled every index

**Found by** the testers of the controller and of restarts, both models, on real processes.

**How it showed.** Four nodes had used 80 to 90% of their indexes. One filled its disk, or one died and another was restarted. The others copied its ranges, and refused every new key.

**Cause.** A spare could go up to the limit for copies, past that for clients. The [check of a replacement](replacement-fills-every-index.md) took a node without a report as unlimited, and a range without one as empty.
A new leader continues the timer, so it decided before the reports had arrived.

**Fix.** Every spare must stay within the limit for clients, together with the copies that its own arc still lacks. A replacement waits until every planned node reports or is down, and every range with a live voter has a size.

**Cost.** A replacement can wait for a few more seconds. If no index has room, a range that has lost two voters gets no spare: it has one replica, and refuses writes, until a voter returns or a node joins.
Such a range is not exempt, because a restart of 5 s beside a dead node had left two indexes at 109%.

**Tests.** `TestNoSpareThatWouldFillAnIndex`, `TestRestartBesideDeadNodeFillsNoIndex`, `TestNoReplacementBeforeTheSizesAreReported`.
