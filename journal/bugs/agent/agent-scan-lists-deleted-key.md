# `SCAN` listed a key that its connection had read as absent

**Found by** the clients' tester, a model.

**How it showed.** After `DEL` and `EXISTS`, the next `SCAN` of an open cursor listed 50 of 50 deleted keys.

**Cause.** A cursor holds pages between calls.

**Fix.** A reply omits the keys that the view has as absent. The view is never behind a page that the agent has read.

**Left.** A key that is deleted during a scan and is not in the view can still be listed, which Redis's contract for `SCAN` allows. Reading each page's keys again would transfer their values.

**Cost.** One lookup in memory for each key.

**Test.** `TestReadsOfOneConnection/SCAN_after_a_read`.
