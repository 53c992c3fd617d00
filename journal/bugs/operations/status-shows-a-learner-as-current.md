# The status showed a learner that was far behind as current

**Found by** the core tester, a model.

**How it showed.** Overwrites filled the links of three nodes, and one was paused for 10 s. It stayed a learner, and `status` showed it with a lag of `0s` and `0 B left`.

**Cause.** A node's lag is the highest of the ranges in which it votes, which was zero for none. The remaining bytes are a difference of stored bytes, which overwrites do not change.

**Fix.** The command and the page show `-` as the lag of a node with no vote, and "catching up" for a copy with no such difference. No node knows how many bytes of overwrites a learner lacks.

**Cost.** None. `--json` still has zeros there, which the manual explains.

**Tests.** `TestStatusShowsNoZeroForALearnerThatIsBehind`, `TestPageShowsNoZeroForALearnerThatIsBehind`.

**A remainder,** found by the tester of this fix, a model: with values of uneven size the difference is a few bytes, and `status` said "46 B left". It is a lower bound, so the command and the page now say "at least". The percentage on the page can still stay at 99.
