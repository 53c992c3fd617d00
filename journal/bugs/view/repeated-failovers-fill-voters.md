# Repeated failovers fill the other voters' subscriptions

**Found by** a tester, a model, as a suspicion. A developer, also a model, reproduced it in the model cluster. It was not staged on real processes.

**How it shows.** A node admits a view with its whole limit of watched keys, and crashes. It restarts, admits another, and so on. After the fifth crash, one view gets no updates. Its lag is truthful.

**Cause.** A node admits watches by its own count, and keeps room for one failed node. It does not know that its earlier views are still at its neighbors.
No node passes `MaxSubscriptions` by more than one request: it ends the stream instead. Views return to a preferred voter within seconds, so the new watches must come before that.

**Fix.** Each node tells its neighbors how many further subscriptions it could hold, in steps of 1/64 of its limit. It admits keys only while all of its own would fit in each other voter of its ranges.
A lower limit would only have added a round.

**Cost.** That assumes the worst, that one neighbor gets all views. Equal nodes keep their limit, but a node beside one with under half of its memory has a lower one.

**Also seen.** The first watch of a range [can be refused early](first-watch-counts-twice.md).

**Test.** `TestViewsOfRepeatedFailoversFitInTheOtherVoters` and `TestVotersLearnTheRoomOfTheirNeighborsForWatches`.

**Also found.** The new message shifted the simulator's timing, and showed that a relay checked its memory only at intervals. A watch of 16 MB loaded between two checks of a relay with 1 MiB, and was not refused. The relay now also checks before it passes a loaded watch on.
