# Closing or reopening a large writer stalled its client

**Found by** the tester of claims, a model, on real processes. It is a regression of [keeping more claims of closed writers](expiry-checks-displace-claims.md).

**How it showed.** 16 writers with 160,000 keys each closed at once, and blocked the client's loop for 1.1 to 1.8 s. A reopening blocked it for up to 270 ms. Another writer's short lease could lapse.

**Cause.** The loop copied every claim into a snapshot, and out of it again.

**Fix.** A stopped writer hands its maps over whole (`freezeClaims`), and a worker copies them if they hold over 4,096 claims. An open waits for that copy.
The predecessor keeps its claims until the successor has installed them, so an open that is cancelled meanwhile loses none.

**Result.** The 16 closes take 15 to 45 ms. The slowest `Get` during a close or a reopening took 27 ms.

**Cost.** Such a reopening takes up to 100 ms longer, since it polls. The first open after a `recover` still widens the inherited claims on the loop.

**Tests.** `TestCloseCopiesItsClaimsOverSeveralTurnsOfTheLoop`, `TestManyClaimsOutlastTheirCopyOutsideTheLoop` and `TestCloseReturnsOnceManyInheritedClaimsAreStored`.
