# A time that a clock had jumped over selected an old cut

**Found by** the tester of the archive's fixes, a model.

**How it showed.** A worker whose clock was an hour ahead became the coordinator. A restore to a true time after that exited with 0, and wrote the last cut before the takeover.

**Cause.** The search knew that no clock had run past the time, and refused only if a second cut was a candidate. [The first fix](slow-clock-hides-points.md) had proposed the rest as a limit, since a jump looked like an hour without workers. The reviewer rejected that: a cut's age now follows the nodes' clocks, and an error is always possible.

**Fix.** A time between two cuts that their ages do not cover is refused, with both numbers for `--cut`.

**Cost.** A time in an outage of all nodes, or in an outage of the workers of 0.5, needs `--cut` too. Where points are thinned, that holds for as much of their interval as the outage took.

**Test.** `TestTimeThatAClockHasJumpedOverIsRefused`. `TestTimeSelectsTheNewestCutUpToIt` expected the old cut for such a time, and now expects the error.
