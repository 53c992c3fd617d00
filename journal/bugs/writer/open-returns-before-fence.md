# `OpenWriter` succeeded while its predecessor could still save

**Found by** the history tester, a model.

**How it showed.** A zone was cut off with 2 of 5 nodes, and its name was opened on the other side. 10 s later the first process still saved 40 of 100 keys.

**Cause.** The open gave up on its fences after 1 s and reported success, so that an unavailable range would not block it.

**Fix.** It waits for a quorum of every range. After 1 s it also asks the controller, which keeps one flag for each name: every ended epoch has stopped or is fenced.

| the name's last writer | with a range unavailable |
|---|---|
| None, or evicted | Opens |
| Closed itself | Opens. It sends nothing more, and its own open had fenced the earlier ones |
| Ended, with a fence that was confirmed before the outage | Opens |
| Crashed, lapsed, or closed by an operator since | Waits, and then fails with the slots that lack the fence |

The last row has no safe alternative. A crashed zone beside two dead voters looks exactly like a running zone that is cut off with them, and those voters work without the controller by design.
One fenced voter of two would block the range, but not after a third has joined from the other, so I did not count it.

**Cost.** That wait. Until the controller has format 4, it has no flag, and every open waits for every range.

**Test.** `TestOpenWaitsOnlyForAPredecessorThatCanSave`.

**Regression.** The ownership tester, a model, found that a writer without a lease sent its close once. If a paused node got it, the name counted as crashed, and its next open waited.
The close is now repeated until the controller has it, for which `Client.Close` waits up to 1 s. `TestNameWhoseFirstCloseIsLostOpensBesideAnUnavailableRange` shows it.
