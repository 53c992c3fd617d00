# One expiring key ended a restart's scan

**Found by** the writer's tester, a model.

**How it showed.** At 5,000 expiries a second, 9 of 218 scans ended with `ErrOutcomeUnknown` in a healthy cluster.

**Cause.** The expiry preempted the scan's acquisition after it was sent, and every such refusal became an unknown outcome, which a scan does not skip.

**Fix.** A resumption changes neither value nor name, so it does not matter whether it preceded the loss. It fails with `ErrNotOwner`, and the scan goes on. Afterwards 0 of 279 scans failed.

**Test.** `TestResumptionOfAKeyThatIsDeletedMeanwhileIsRefused`.
