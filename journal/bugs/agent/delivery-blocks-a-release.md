# An unacknowledged delivery refused a release for ever

**Found by** promisecheck's game, with seed 3.

**How it showed.** A zone had dropped a player, and ignored a message for it. It then repeated `RKV.MACQUIRE` and `RKV.RELEASE` for three minutes, and each release got `NOTOWNER`.

**Cause.** A pending delivery refused every write of its tag, until an acknowledgement or a change of the subscription. A release without a value saves nothing, and a Go program needs neither.

**Fix.** Such a release is allowed if the key was acquired since the delivery. It must not be earlier: it ends the subscription, and so the protection of the tag's other keys. `RKV.UNSUBSCRIBE` has the same condition.
The first attempt covered only the single command, and the game stalled again, since it releases in `MULTI`.

**Test.** `TestAcquiredAddressIsReleasedDespiteADelivery`.
