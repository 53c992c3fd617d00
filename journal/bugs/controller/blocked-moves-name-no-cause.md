# A blocked `leave` or join named no cause

**Found by** the tester of the operator's tools, a model, on real processes.

**How it showed.** `leave` waited beside a running node in maintenance, and printed only a count of slots. A join onto a small disk stalled, and `status` said that ranges were being moved.

**Cause.** The messages knew only one reason for which a planned voter cannot join: that it is down.

**Fix.** `leave` also names a node that is in maintenance or full. The placement returns the nodes to which it refused a copy, and `status` names them. The waits are unchanged.

**Cost.** None.

**Tests.** `TestLeaveNamesTheNodeThatItWaitsFor` and `TestStatusNamesAJoinedNodeWithoutRoomForItsShare`.
