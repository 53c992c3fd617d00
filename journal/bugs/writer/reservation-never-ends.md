# Conditional calls that wrote nothing stalled other clients

**Found by** the writer tester and the connectors tester, both models, on real processes with no fault.

**How it showed.** Beside 8 rivals that failed to take a lock, its holder needed up to 1.1 s for a renewal, and lost a lock of 700 ms.
Beside refused updates of 100 keys, an unrelated `Writer.Scan` had a median of 2 s, and sometimes timed out.

**Causes.**
1. The `Prepare` that announces or ends a reservation had no `Mode`. Nodes reject that for the nameless writer, and nothing read the reply, so each reservation lasted its whole second.
2. Every call but `Create` ran phase 1 before it decided. Its promise preempted the writers of the key, and stayed open, so listings waited for it. With only the first cause fixed, the tester measured a median of 435 ms.

**Fix.** The message has a mode. A round starts with `AcquireAbsent`, which a node answers with a read if the key has a value, and runs phase 1 once a call decides to write.
That decision stands if phase 1 finds the same version, so an uncontended `compute` still runs once. A client remembers up to 4,096 absent keys whose last round wrote nothing, and reads those first too.

**Rejected on paper.** A read before every round would add a round trip to each creation. So a client's first refused call of an absent key still takes one promise.

**Result.** The slowest renewal took 8 ms, and the scan's median was 5 ms.

**Cost.** An update of a key that has a value takes a read, with its barrier, before its two phases. On a shared machine, in three alternating runs, one client made
673 to 778 updates/s before and 635 to 723 after. Eight clients of one key made 764 to 1,000 and 718 to 859.

**Tests.** `TestUpdateThatWritesNothingTakesNoPromise` and `TestUpdateWithPriorityThatWritesNothingEndsItsReservation`.
With `-tags invariants`, a session now panics when a node rejects its request as invalid. `TestNodeRefusesAValueThatDoesNotDecompress` provokes that on purpose, and so checks the status on the wire.
