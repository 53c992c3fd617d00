# An outstanding hedge turned a refusal into an unknown outcome

**Found by** CI, on a loaded machine with a healthy cluster: the agent's `TestConditionalWrites` failed once.

**How it showed.** A former owner's `SET` got `UNKNOWN` instead of `NOTOWNER`.

**Cause.** A Write counted as possibly appended until its refusal arrived. The first refusal started phase 1, whose answer ended the call although the hedge had yet to be refused.
The same held for deletes, releases, commits, acquisitions, conditional writes and denials. A late success was ignored too, and a fenced writer waited only for 1 s, and only for the Writes of its last round.

**Fix.** While no Write of a call is lost or appended, its failure waits for the outstanding ones, and phase 1 then runs again. A late success completes the call. That replaces the fenced writer's own wait.
Waiting before phase 1 would be simpler, but would also delay the calls that succeed beside a dead node.

**Cost.** If such a Write is at a node that has stopped, the failure and the key's later calls wait until its connection closes or the request times out, after 10 s, which [is now 1 s](paused-node-stalls-refused-writes.md). Then the outcome is unknown, as before.

**Not covered.** A voter that has yet to learn of the takeover appends the Write. It cannot tell whether a phase 1 has returned that record, so the outcome is unknown.

**Tests.** `TestOutcomeOfAHedgedCallWaitsForItsLastReply` and the others in `late_replies_test.go`.

**Beside it,** several tests on real sockets required that a value keeps its version. A late hedge of phase 1 leaves an open promise, whose recovery saves the value again. Package `versiontest` accepts exactly that copy's version.
