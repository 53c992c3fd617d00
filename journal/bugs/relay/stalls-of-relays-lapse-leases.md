# After stalls of relays, a silent relay cost leases beside a healthy standby

**Found by** the clients' tester, a model. Two relays stalled in turn for 0.7, 3 and 6 s, and 1 to 4 of 10 live writers with leases of 2 s were fenced.

**Cause.** The first stalls raised the client's timeout for a relay to 3.8 s. The renewal link left its silent node in time, but dialed the next one through the relay in use, which was the silent one.

**Fix.** While the relay in use is late by over the minimum timeout, a renewal link dials through an equally healthy relay that is less late. A cap of the timeout by the shortest lease was rejected: that timeout keeps clients from reloading their keys at one overloaded relay after another, and a renewal link loads nothing.

**Cost.** A renewal link can stay at a standby, also of another rack, until it next moves.

**Test.** `TestLeasesOutlastAlternatingStallsOfRelays`.
