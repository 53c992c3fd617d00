# A busy owner starved a forced acquisition

**Found by** the history tester, a model, on real processes with no fault. `544aa63` has it too.

**How it showed.** `ringkv put --take-ownership` over an 80 ms round trip failed after 10 s, against a zone that put the key every 50 ms.
With no delay, `Acquire(Force())` of a 4 MB value that was put every 20 ms was incomplete after 20 s.

**Cause.** The forced phase 1 preempted the owner, whose next write ran phase 1 again before the acquirer's phase 2 arrived.

**Fix.** A promise that is `DisplacementGap` above the newest record shows an unfinished forced acquisition. A voter then answers the owner's phase 1 with `StatusPreempted` for 500 ms.
The delay applies once for each generation in which the owner has written. It doubles, up to 8 s, while forced phases follow each other, so the voter need not know the acquirer's latency.
Paxos allows a voter to refuse any promise, so safety is unchanged. The delays are in memory only.

**Rejected on paper.** A wait in the owner's client: a cancelled call forgets it, and earlier clients would lack it.
Forgetting a delay once it has ended: an owner whose calls time out within it would be delayed again and again.

**Result.** The command takes 1.4 s, as against an idle owner, and the large acquisition at most 170 ms, in 3 runs each.

**Cost.** A forced acquisition that is abandoned between its phases delays the owner's next write of that key by 500 ms and one backoff. Repeated ones delay it by up to 8 s each.
A node delays the owners of at most 32,768 keys at once; further keys wait for room.

**Tests.** `TestForcedAcquisitionPrevailsOverABusyOwner`, `TestOwnerWritesAgainAfterAnAbandonedForcedAcquisition`, and `owner_delay_test.go`.
