# Each ring version ended the backoff of every waiting key

**Found by** a profile of a load process at 240 nodes, in which new rings took 21% of the CPU time. A design review by a model named the cause.

**Cause.** `Dispatcher.HandleRing` advanced every key without an outstanding request, whatever its range and its retry time. So each version made all clients repeat all refused writes at once.
The routes of waiting keys and the circuit breakers were dropped for all ranges too, and every silent node was dialed again.

**Fix.** `Ring.ListChangedRanges` names the ranges whose requests may get another answer, and only those restart. A key of another range costs one lookup.

**Test.** `TestRingVersionEndsOnlyTheBackoffsOfItsChangedRanges`.
