# A node that gained a range lagged by its uptime

**Found by** a run on 216 nodes.

**How it showed.** `status` once said that a node lags by 13m3s, while it gained a range after a leave. The cause was found by reading, and reproduced in the test.

**Cause.** A voter has no barrier in a range that it has just gained, and its lag then counted from the start of the process.

**Fix.** It counts from one second before the node gained the slots, and continues through later epochs. That second keeps the controller from calling a voter current that serves no reads yet.

**Cost.** None.

**Test.** `TestLagOfAVoterWithoutABarrierCountsFromItsFirstVote`.
