# A busy owner starved a forced acquisition

Version 0.5 closed the open part, by [an origin that runs both phases](../../decisions/forced-acquisition.md).

**Found by** the history tester, a model, on real processes with no fault. `544aa63` has it too.

**How it showed.** `ringkv put --take-ownership` over an 80 ms round trip failed after 10 s, against a zone that put the key every 50 ms.
With no delay, `Acquire(Force())` of a 4 MB value that was put every 20 ms was incomplete after 20 s.

**Cause.** The forced phase 1 preempted the owner, whose next write ran phase 1 again before the acquirer's phase 2 arrived.

**Failed attempt.** A promise that is `DisplacementGap` above the newest record shows an unfinished forced acquisition. Voters then refused the owner's phase 1 for 500 ms, and up to 8 s if that repeated.
The command took 1.4 s, and the large acquisition at most 170 ms. But acquisitions that never finished delayed the owner too, so that [renewed keys expired](../replication/owner-delay-expires-renewed-keys.md). That is worse, and the delay was removed.

**Rejected on paper.** A wait in the owner's client: it postpones renewals as well, a cancelled call forgets it, and earlier clients would lack it.
An origin that runs both phases itself: a cancelled call would take the key, and a group would need a second implementation of commits.

**Fix.** The [reservation](../replication/repeated-deletes-starve-slower-writer.md) of a writer that rivals have preempted twice now covers an owned key too, for the owner and an acquirer alike.
It only refuses promises, so safety is untouched. It differs from the failed delay in four ways:

| rule | what it prevents |
|---|---|
| A call earns it by two preemptions | A refused or quickly cancelled call delays nobody, and an owner that is not busy is never delayed |
| The client ends it when the call ends in any way (`EndsPriority`) | The owner waits for about one round trip of the acquirer |
| It lasts at most 1 s, and against the owner a third of the key's remaining TTL | A crashed acquirer lets the key expire |
| The next one needs a later record, or a pause of 1 s | Repeated requests keep the key reserved |

**Result.** On real processes the command took 1.6 s, and the large acquisition at most 340 ms. The three cases that undid the delay pass.

**Cost.** If an acquirer crashes or is cut off while it has a reservation, one write of the owner waits for up to 1 s and a retry delay. Other keys that the owner renews only after that write wait too.
Both the client and the nodes must be upgraded.

A client of `36fdf8d` reserves keys but ends no reservation. Its cancelled call therefore costs the owner what a crashed acquirer does, and no more, since the other three rules are the voter's.
`TestReservationsThatNoClientEndsLetNoRenewedKeyExpire` repeats such calls against an owner that renews a TTL of 500 ms.

**Still open.** An acquirer whose round trip, with the transfer of the value, outlasts the reservation. A longer one would delay the owner as the failed attempt did.
A second attempt let it last for the whole remaining TTL. The known-issue test passed, but an unreachable acquirer then delayed renewals past their TTL: up to 1.24 s for a TTL of 1 s, and 740 ms for 500 ms.

An acquirer rewrites the value that its phase 1 returned, so the owner can save nothing for one round trip of the acquirer. If that exceeds the TTL, no reservation serves both.
Only an origin that changes the owner itself avoids this. Its request must name the owner that it replaces, or a delayed copy could take the key from any later owner.
`Prepare` has no room for that, and a new kind needs format version 5, since `36fdf8d` refuses unknown kinds. That was not built. The call fails with a timeout, and loses nothing.

**Tests.** `TestForcedAcquisitionPrevailsOverABusyOwner`, `TestOwnerWritesAgainAfterAnAbandonedForcedAcquisition`, and `reservation_test.go` of the simulator and of `paxos`.
`TestForcedAcquisitionThatOutlastsItsReservationPrevails` is expected to fail.
