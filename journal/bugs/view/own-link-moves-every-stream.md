# A client whose own link was slow moved every stream

**Found by** the [run with two terabytes](../../measurements/two-terabytes.md): 100,000 changes of source for 86,400 streams in its first second.

**Cause.** A range of up to 256 keys left a late source without asking the next voter, whose delay it took from before. If the client's link delayed all sources, each range tried all of its voters.
The simulator shows the same: 24 ranges made 72 and 78 moves within 2 s of a rise of that link's delay.

**Fix.** Unless a node has reported the source, the next voter must answer a probe, and the source must be clearly later than that round trip. The same cases make 0 and 1 moves. The run has not been repeated.

**Rejected.** Excusing a source because others are late too: they may all be in one rack that has failed.

**Cost.** One probe of the next voter for a late batch. It overlaps the timeout. If that voter is silent too, the move to the third waits until it is suspected, 200 ms later, as that of a larger range does.

**Test.** `TestViewKeepsItsSourcesWhenItsOwnLinkDelaysThemAll`.
