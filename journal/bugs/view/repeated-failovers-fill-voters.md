# Repeated failovers fill the other voters' subscriptions (open)

**Found by** a tester, a model, as a suspicion. A developer, also a model, reproduced it in the model cluster. It was not staged on real processes.

**How it shows.** A node admits a view with its whole limit of watched keys, and crashes. It restarts, admits another, and so on. After the fifth crash, one view gets no updates. Its lag is truthful.

**Cause.** A node admits watches by its own count, and keeps room for one failed node. It does not know that its earlier views are still at its neighbors.
No node passes `MaxSubscriptions` by more than one request: it ends the stream instead. Views return to a preferred voter within seconds, so the new watches must come before that.

**No fix was built.** Admission would need the neighbors' counts, which no message carries. A lower limit only adds a round.

**Also seen.** The first watch of a range [can be refused early](first-watch-counts-twice.md).

**Test.** `TestViewsOfRepeatedFailoversFitInTheOtherVoters` is expected to fail.
