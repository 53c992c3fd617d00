# Names that were closed in a mass restart were reported as lapsed

**Found by** the engineer of the leases, a model, in the leader's log while 100,000 leased writers closed at once: over 2,000 leases lapsed. A takeover loop would have adopted their keys.

**Cause.** A client stopped its renewals when it sent the close, and the leader needed longer than the lease to apply them all.

**Fix.** The renewals go on until the close is answered. A lapse joins the same queue as the closes, so it passes none that has arrived. A close whose process exits before it reaches the leader still ends as a lapse.

**Test.** `TestRenewalsLastUntilTheCloseIsAnswered`. No lease lapsed in four further runs with 50,000 or 100,000 names.
