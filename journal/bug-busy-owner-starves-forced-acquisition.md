# A busy owner starved a forced acquisition

**Found by** the history tester, a model, on real processes with no fault. `544aa63` has it too.

**How it showed.** `ringkv put --take-ownership` over an 80 ms round trip failed after 10 s, against a zone that put the key every 50 ms.
With no delay, `Acquire(Force())` of a 4 MB value that was put every 20 ms was incomplete after 20 s.

**Cause.** The forced phase 1 preempted the owner, whose next write ran phase 1 again before the acquirer's phase 2 arrived.

**Failed attempt.** A promise that is `DisplacementGap` above the newest record shows an unfinished forced acquisition. Voters then refused the owner's phase 1 for 500 ms, and up to 8 s if that repeated.
The command took 1.4 s, and the large acquisition at most 170 ms. But acquisitions that never finished delayed the owner too, so that [renewed keys expired](bug-owner-delay-expires-renewed-keys.md). That is worse, and the delay was removed.

**Rejected on paper.** A wait in the owner's client: it postpones renewals as well, a cancelled call forgets it, and earlier clients would lack it.

**Still open.** An origin that ran both phases of a forced acquisition itself would need no round trip to the acquirer between them. That changes the protocol, and is untried.

**Tests.** `TestForcedAcquisitionPrevailsOverABusyOwner`, which is expected to fail, and `TestOwnerWritesAgainAfterAnAbandonedForcedAcquisition`.
