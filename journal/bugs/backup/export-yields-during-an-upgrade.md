# One upgraded node made an export fail

**Found by** the tester of the cuts' fixes, a model. It came with the [rounds](../../decisions/long-copies.md), and is in no release.

**How it showed.** With one node of 0.6 and two of 0.5, an export of 40 MB to a slow pipe failed after 75 MB and blamed its destination. The export of 0.5 succeeded.

**Cause.** The new node asked for a new cut at a quarter of its limit. No second voter kept changed keys, so each new cut made every slot stale.

**Fix.** A node asks only once its ring has format version 6.

**Cost.** During the upgrade an export must fit in one snapshot, as in 0.5.

**Test.** `TestNodesAskForNoNewCutWhileOneMayKeepNoChanges` fails without the fix. The export on real processes took 17 s.
The simulator's exporter had accepted any read that omitted pages since it learned rounds. It now fails unless a page asked for a new cut.
