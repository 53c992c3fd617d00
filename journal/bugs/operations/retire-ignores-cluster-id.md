# `writer retire` ignored `--cluster-id`

**Found by** the operator tools' tester, a model.

**How it showed.** With addresses of two clusters in its list, `retire` could open the name in the cluster that `--cluster-id` did not name.

**Cause.** Its writer has a session of its own, which got the addresses and no cluster ID.

**Fix.** That session gets the ID of the ring that the command has accepted.

**Cost.** None.

**Test.** `TestRetireTouchesOnlyTheClusterOfItsID`.
