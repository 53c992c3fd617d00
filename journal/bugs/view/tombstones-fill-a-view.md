# Tombstones refused watches, and evicted a prefix

**Found by** the clients' tester, a model.

**How it showed.** A view of 1 MB had 280 KB of short-lived keys. At 1,000 deletes a second, most new watches failed with `ErrViewFull`. A pause of 5 s evicted the prefix, and its next watch was refused.

**Cause.** Tombstones expired early only down to `MaxBytes`, and not before a watch was judged. Those of a reconcile or a first listing cannot expire until it ends, and it names every key that came and went.

**Fix.** A view expires tombstones before it judges a watch. The tombstone of a key that it does not have counts as an absence, as after a purge, if the view is past `MaxBytes`, or is past a sixteenth of it and could not expire that tombstone.

**Cost.** Such a key reads as version 0.0, and `Changes` omits it. Up to a sixteenth of `MaxBytes` can still be tombstones during a first listing, and those of a range that is verifying keys expire only afterwards.

**Tests.** `TestTombstonesTakeNoRoomFromANewWatch`, `TestTombstonesOfTheNodesTakeNoRoomFromAFirstListing`, `TestTombstonesOfAnOutageEvictNoWatch`.

## Tombstones still filled the view

**Found by** a tester of that fix, a model.

**How it showed.** A view of 4 MiB had 400 live keys, and commits deleted 4,000 a second. A restart of its relay evicted the prefix, or every watch failed and restarted the reconcile, so that the lag grew without a bound. One `Scan` also evicted such a prefix.

**Cause.** Tombstones stayed until the view was at `MaxBytes`. A reconcile can expire none, and stages a copy of each that a commit wrote. A plain read stored every tombstone that it returned.

**Fix.** Tombstones have a quarter of the bytes that the other entries leave free. Past that, a plain read stores none for an unknown key.

**Cost.** Deleted keys read as version 0.0 sooner. Past that share, a plain read of such a key waits for the watermark of an ordered view, as it does after a commit.

**Tests.** `TestTombstonesOfCommitsLeaveRoomForAReconcile`, `TestTombstonesOfAScanEvictNoWatch`.

## A client's own writes kept every tombstone

**Found by** the core tester, a model. 0.5 has it too.

**How it showed.** A client with `SetTick` committed 900 deletes a second under a prefix of its own view, 80 ms from the nodes. The view had 30 KB of live keys, grew by 150 KiB a second, and evicted the prefix after 15 s.

**Cause.** A tombstone expired only while its range had no open verification. Own commits, and the expiry of own deletes, each start one, and those overlapped.

**Fix.** A tombstone waits for the reconcile, for the staged records, and for the refresh of its own key. A stream never sends an older record after a newer one, so only a tombstone from outside the stream can be followed by its value, and that one gets a refresh.
The same view now stays at 311 KiB, and at 293 to 317 KiB with `Poll` or with plain deletes, in one run each.

**Cost.** While verifications are open, each expiry scans the stream's open requests.

**Test.** `TestOwnDeletesExpireBesideOverlappingRefreshesAndNoValueReturns`. It also fails, with a returned value, if the expiry ignores the key's refresh.
