# The simulated operator ignored a refused `resume`

**Found by** a model, in a run of 1,000 seeds. Seed 577 failed with a draft of the commit that flags overdue values, and takes another path with the final one.

**How it showed.** `no progress without faults`, 30 s after a recovery with data loss.

**Cause.** n2 ran on a restored directory with a new disk ID, so `recover` gave up its admitted disk. `resume` was then refused with `stop it first`, as designed. The simulated operator neither stopped n2 nor repeated the command, and the cluster stayed held. Expiry played no part.

**Fix.** The operator restarts the nodes that the refusal names with empty directories, and repeats `resume`. The run fails if a named node has an admitted disk. The product is unchanged.

**Test.** `TestOperatorStopsALostNodeThatDelaysTheResumption`. Seed 577 of that draft passes with the fix.
