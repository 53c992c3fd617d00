# A late create stalled views while one link was down

**Found by** the tester of discards and sold keys, a model, on real processes. It is a regression of the [discard of late creates](create-appears-after-scan.md).

**How it showed.** A cut-off node held a fenced writer's create, and one of its links returned 2 s after the other. A view of other keys lagged by 1.7 to 2.2 s in 7 of 13 rounds, and the create was kept.

**Cause.** The voter with both links refused each recovery until its deadline. Its own discard always failed, since the third voter suspected the holder and so answered with its pulled copy.
The same stall followed if the third voter had accepted the create, or had no mark.

**Fix.** A voter omits a marked copy also while it suspects another. The argument for the discard does not depend on suspicion: a pulled copy is no acceptance.
And a voter ends its mark once both others have answered its discard with a record. That only keeps the value.

**Cost.** None.

**Test.** `TestLateCreateIsSettledWhileALinkOfItsHolderIsDown` fails without either rule. With a marked third voter the record settled after 1.75 s of simulated time in 16 of 20 runs, and now within 0.35 s in all.
