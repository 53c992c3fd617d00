# The waiters of a lock kept its holder from deleting it

**Found by** the fourth tester of the clients, a model. 0.5 has it too.

**How it showed.** 400 connections of one agent, 20 ms from the cluster, polled `SET lock token NX`. The holder's delete timed out, and the lock changed hands once in 30 s.

**Cause.** Each put with `IfAbsent` had a phase 1 of its own, and the delete waited behind all of them in the key's queue.

**Fix.** One read of a value refuses all the consecutive such puts that were submitted before it began. The same script has 79 handovers and no error.

**Test.** `TestOneReadRefusesTheCreatesThatPrecededIt`, which fails without the fix.
