# Slow senders delayed every message of over 8 KiB

Found by the tester of leases, a model. It came with [the reservations](large-values-never-arrive.md), after 0.5.

**How it showed.** 60 clients put values of 3 MB over 100 Mbit/s to a relay of 1 GiB. Other clients' puts of 64 KB then took 10 to 17 s, and a client lost 400 leases, whose renewal had over 8 KiB.
At a node, a relay's connection waited in the same way, with the requests of all its clients.

**Cause.** All reservations had one queue, and a slow or dead sender holds its memory for seconds.

**Fix.** The memory has four pools with a queue each: for relays, for messages of up to 128 KiB, of up to 1 MiB, and of any size. A message may also take free space in a later pool, so none has less than before.
The longest put of 64 KB fell from 11,679 to 15 ms, and was 9 ms after the senders lost power.

**Rejected.** Granting the smallest message first starves large ones, and still waits for a holder to end. Exempting relays would leave their memory to shedding.

**Cost.** Partial messages may take three quarters of the connections' memory, instead of half. A relay of 0.5 does not identify itself, and counts as a client.

**Open.** A message still waits behind slow ones of its own pool: a server cannot tell a fast sender before it has read from it. `TestSlowSendersDelayNoMessageOfTheirSize` shows that.

**Test.** `TestSlowSendersDelayNoSmallerMessageAndNoRelay`.

**A regression of that fix.** The tester of the second fixes, a model, found that a waiting message stayed at its small pool, while new ones passed it in the large pool.
Freed space now goes to the oldest waiter that its pool accepts. `TestFreedPoolResumesAMessageThatWaitsAtASmallerOne` shows it.
We both took that for the cause of a halved rate and of timeouts with 80 senders of 1 MB. It was not: a bisection found [another change](../writer/turns-starve-some-clients.md#silent-clients).
