# Open: one corrupt file stops its ranges after a full stop

**Found by** the tester of restarts, a model, on real processes.

**How it shows.** All nodes stop cleanly, and one bit flips in one node's checkpoint. After the start its ranges refuse writes until the override, although two intact replicas run. `544aa63` resumed.

**Cause.** The other two wait for it as a [holder](bug-old-disk-votes.md). At first that happened only if the damage hid the node's identity.

**Not fixed.** Going on without that holder [lost saved writes](bug-corrupt-holder-counts-as-lost.md), so the wait now follows any damage. A clean stop is no evidence, since a snapshot may be from an earlier one.
`status` now says that the directory may be corrupt, and that only an intact one ends the wait.

**Test.** `TestRangesResumeAfterAFullStopThatCorruptsOneDirectory`, expected to fail.
