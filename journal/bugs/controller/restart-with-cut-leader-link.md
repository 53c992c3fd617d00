# A range stalled after restarts while one link was down

**Found by** the simulator (seeds 20018511 and 20088279 of `544aa63`), and shown on real processes by the replication tester, a model.

**How it showed.** Both followers of 3 nodes restart just after one has become a voter, and that one cannot reach the leader. No write succeeded, although two voters reached each other.

**Cause.** The node that was cut off had no witness but its neighbor, so it served a restoring pull only from a stored cursor. The neighbor had stored none yet, and awaited it.

**Fix.** The neighbor [relays](../replication/old-disk-votes.md) the leader's witness, so the node passes its check without that link, and serves any restoring pull. A node also stores its cursors before it reports a range as caught up.

**Cost.** One metadata write for each change of a range.

**Test.** `TestRangeResumesAfterRestartsWhileALinkToTheLeaderIsDown`, the directed form of both seeds.
