# `RKV.OWNED` ends before its wait for a silent voter (open)

**Found by** the tester of claims and delayed writes, a model.

**How it showed.** With one voter unreachable, `RKV.OWNED` ended with success after `--write-timeout`, 5 s, although a new writer's scan waits 8 s for that voter's list or removal.
If the removal takes longer than the timeout, a create that only that voter holds can appear after the scan. It was never acknowledged.

**Cause.** The command's deadline cancels the scan. A scan that has the keys of a quorum in every range then ends without an error.

**Rejected.** An error at the deadline: a zone's restart would fail whenever one node of three is down. A second scan under the same cursor: it lists every key twice, or needs a set of them.
The fix left to try is a cursor that goes on waiting between commands, but still reports a range without a quorum at the deadline.

**Test.** The second case of `TestAdoptionOmitsNoLateCreate`, which is expected to fail, ends the listing early in the simulator.
