# A client kept the state of every node that it had ever used

Found by reading the code, in an earlier review.

**How it showed.** It was never measured. A client that outlives many replaced nodes keeps an entry for each, and visits all in its periodic check.

**Cause.** Nothing removed an entry of `Dispatcher.origins`.

**Fix.** Each new ring removes the nodes that have left it. One with an outstanding request goes at a later change.

**Test.** `TestNewRingPrunesIdleOriginsOfRemovedNodes`.
