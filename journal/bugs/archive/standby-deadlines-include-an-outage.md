# A standby's deadlines included an outage of the primary

**Found by** the tester of the cuts' fixes, a model. Release 0.5 has it too.

**How it showed.** The primary's nodes and worker were stopped for 6 s. After one to eight such outages, the standby's deadlines were 6 s early, and a promotion deleted a key that the last cut had with 6 s left.

**Cause.** The nodes' TTLs and the archive's age both stood still, so the resync often found the archived TTL right, and stored nothing. A standby's deadlines run in real time, and only a new entry corrects them.

**Rejected.** Storing every TTL in every resync would rewrite all receipts after a mere overflow of the change sets. A jump of the age moves the window in which a TTL looks right, and does not close it.

**Fix.** A cut whose age is not measured by the nodes' clocks has `HasAgeGap`, and its resync stores every key with a TTL. The manifest of an incomplete cut passes that on, until no slot is stale.
A resync of everything now keeps the nodes' clocks if they are at most 500 ms ahead of the coordinator's, so it has no gap.

**Cost.** After a full stop, or an outage of the workers that outlasts all change sets, every key with a TTL is uploaded once more. A promotion before that resync has completed [needed its own fix](promotion-counts-the-outage.md).

**Test.** `TestResyncStoresEveryTTLAgainOnlyAfterAGapInTheAge`, in which the resync takes several cuts. Both cases with a gap fail without the fix. On real processes, 16 outages in a row left the standby's TTLs right.
