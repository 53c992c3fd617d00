# Overlapping failed opens hid a lapse

**Found by** the history tester, a model, from the code. The developer who fixed it showed it on real processes.

**How it showed.** A name's lease had lapsed. Two processes opened it without a lease, and both calls were cancelled. Watchers then saw the name alive for ever, so no rescuer would adopt its keys.
A name also stayed alive after one failed open, if its running writer without a lease closed afterwards.

**Cause.** An epoch remembered only its direct predecessor's state at the time of the open. The second open took the first for a running writer. The withdrawal or close of an earlier epoch changed nothing.

**Fix.** Each of the controller's recent opens names its predecessor, and is marked when it is withdrawn. A run of withdrawn opens and tools leaves the name in the state of the last real writer.
If the later open fails first, the name can be reported as closed and then as lapsed, which only a new client passes on.

**Failed attempt.** The first version passed its unit test and failed on real processes: an open that has received its epoch is withdrawn by that epoch, and not by its `OpenID`.

**Cost.** One more entry for such a withdrawal. The controller remembers 4,096 opens, and an older failed open counts as a writer. A lapse that watchers may have seen is not taken back.

**Tests.** `TestOverlappingFailedOpensLeaveTheStateOfTheLastWriter` and `TestOnlyAnExplicitLapseReplacesTheCloseOfItsEpoch`.
