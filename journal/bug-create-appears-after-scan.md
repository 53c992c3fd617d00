# A predecessor's create appeared after `Writer.Scan` (partly open)

**Found by** the project, which had recorded it as a limit. The tester of known answers, a model, showed it on real processes.

**How it showed.** A machine with a zone and a node was cut off. The zone restarted elsewhere and scanned. When the machine returned, the name owned 26 to 43 keys that the scan had omitted. None had been acknowledged.

**Cause.** The creates were pending at the one voter outside the scan's quorum, and a recovery saved them.

**Fix.** A voter that the controller has removed returns as a learner, and drops such records: with the scan 0.4 s after the cut 37 keys appeared, and with 9 s none did.
So in the first 8 s of a writer, a scan needs the list of every voter, which a removal also satisfies. After that time the controller is not going to remove the voter, and a quorum has to do, or one cut link would block every restart.

My first version held back all keys of such a range, so that an `RKV.OWNED` that timed out returned none. Now the quorum's keys come after at most 1 s, and only the end of the scan waits, at most until its context ends.

**Cost.** A restart within about 3 s of a node's failure ends with that node's removal. If only the client cannot reach a voter, it takes 8 s. In a healthy cluster a scan follows the slowest of three voters.

**What remains.** `Adopt` does not wait, since that would delay the takeover of a failed machine past its target. A voter that stays, but is silent or cannot reach the others, can still hold such a create.
The complete fix is a mark at the scan's quorum that makes recoveries, pulls and phase 1 discard the record. I did not build it: a wrong discard loses a saved write, where this bug only shows an unacknowledged one.

**Tests.** `TestScanWaitsForTheRemovalOfASilentVoter`. `TestAdoptionOmitsNoLateCreate` is expected to fail.
