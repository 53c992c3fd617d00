# A slow clock hid restore points

**Found by** the tester of the archive, a model.

**How it showed.** A worker whose clock was an hour behind published two cuts. Every time of the previous hour then selected one of those, with the writes that the restore was to undo.

**Cause.** The search took the newest interval of a rising clock that had any cut up to the time. That is right only if the earlier clock was the wrong one.

**Fix.** Each interval gives a candidate, and the one closest to the time wins. `Cut.Age` tells a clock that ran past the time from one that jumped over it. If another candidate's clock ran past it too, the search fails and names both cuts.
It also fails if the next manifest is damaged, since that cut may be the right one.

**Attempt.** Always taking the earlier candidate never restores a later write, but after a clock that was ahead it silently goes back too far.

**Cost.** One binary search for each interval, also when the newest has the answer. A time that two clocks have shown needs `restore --cut`.

**Test.** `TestWrongClockGivesTheRightCutOrAnError`.
