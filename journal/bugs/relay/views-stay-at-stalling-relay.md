# Views stayed at a relay that kept stalling

**Found by** the tester of admission, a model, before the release of 0.6. [Waiting out a stall](../../decisions/view-moves.md#between-relays) had caused it.

**How it showed.** One of two relays was paused for 300 ms of every 600. Its views of 10,000 keys had a lag of over 300 ms in each second of the 25.

**Cause.** Only the present stall was compared with the time of a reload. The first stall also raises the timeout, so the next ones were not even overdue.

**Fix.** Once the requests have left a relay, the client sums each delay of over 60 ms that its answers show. The views follow when that sum, less twice that of the other relay, reaches the time of a reload.
The sum falls by 1% of the elapsed time. The lag now passes 300 ms in two seconds, and is then under 40.

**Cost.** Two stalls of 250 ms within 10 s move the views, which loads the other relay. A relay that reports itself busy with loads keeps them.

**Test.** `TestViewsLeaveARelayWhoseStallsAddUpToTheirReload`.
